# An etcd member whose seat had been given away could panic

**Fixed.** A member that applied its own removal, and was asked for its status in the second before it stopped, panicked. No client saw anything wrong.

- **How it showed:** On real processes, 3 times of 12, in members that were frozen, seated elsewhere and thawed.
- **Found by:** the checker of the promises.
- **Cause:** etcd panics when it looks itself up in a membership that lacks it.
- **Fix:** The client port answers that one panic with "stopped". A look before the call would race with the removal.
- **Test:** `TestAMemberThatHasLostItsSeatSurvivesAProbe` in internal/meta/removed_test.go.
- **Cost:** None.
- **Tried to break it:** A second tester, on real processes, thawed four members that had been seated elsewhere, among them two leaders, while asking for the status. None panicked. That is one run.
- **A second crash of the kind:** a second after its removal etcd closes its database, while the client port is still open. A read that arrived then crashed the member, in one run of `TestALabGainsASiteAndRetiresItsFirst`.
  Closing now waits for the reads under way, and later ones are refused (`TestReadsAreAnsweredOrRefusedWhileEtcdClosesItsDatabase`). To fail the read inside the store would not do: etcd takes a comparison that it cannot read for false.
