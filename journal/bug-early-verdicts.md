# Verdicts are stored beside a leader of 0.1.0 that has just begun

**Fixed.** If a gateway of 0.1.1 takes a write within the first 10 s for which a site has ever had a leader, and that leader is of 0.1.0, it stores a verdict. If 0.1.0 still leads there after `abandon_after`, it quarantines that and may warn of unreferenced data. Nothing is lost.
It takes a cluster of 0.1.0 that is upgraded as soon as it is made, or as soon as its map is restored.

- **Found by:** Seen twice in trials of the upgrade.
- **Cause:** A site with no saved progress is taken for a new one, which knows verdicts. A leader of 0.1.0 saves its first progress after 10 s.
- **Why it stayed open in 0.1.1:** Until then the map does not say which release leads. To assume the older would leave the first writes of every new or restored cluster without verdicts, and a missing one can cost a delete.
  A fix needs the leader's release in its election record, which is a change of format.
- **Fix:** 0.2.0 [refuses the processes and commands of earlier releases](formats-that-grow.md), at its own ports and at its etcd members'.
- **Test:** `TestAReleaseBeforeFormatsIsRefusedInWordsThatItShows` in internal/rpc/wire, and `TestAMemberServesOnlyClientsOfItsFormats` in internal/meta. The marked test asked whether a leader knows verdicts, and went with the code that asked. Gateways now always store them, so a stolen healer can no longer turn them off either.
