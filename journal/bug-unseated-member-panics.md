# An etcd member whose seat had been given away could panic

**Fixed.** A member that applied its own removal, and was asked for its status in the second before it stopped, panicked. No client saw anything wrong.

- **How it showed:** On real processes, 3 times of 12, in members that were frozen, seated elsewhere and thawed.
- **Found by:** the checker of the promises.
- **Cause:** etcd panics when it looks itself up in a membership that lacks it.
- **Fix:** The client port answers that one panic with "stopped". A look before the call would race with the removal.
- **Test:** `TestAMemberThatHasLostItsSeatSurvivesAProbe` in internal/meta/removed_test.go.
- **Cost:** None.
- **Tried to break it:** A second tester, on real processes, thawed four members that had been seated elsewhere, among them two leaders, while asking for the status. None panicked. That is one run.
