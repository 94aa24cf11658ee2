# Empty ledgers believe two holders on old disks while the others are off

**Fixed.** Empty ledgers no longer open by themselves while any holder is away: see [absence is no proof](absence-is-no-proof.md). `TestTwoHoldersOnOldDisksDoNotEndTheLog` is now a simulation in test/sim/replay. The rest of this entry is from before the fix.

All ledgers lose their disks, and start while ten of a volume's twelve holders are off. If the other two are on old copies of their disks, the catalog opens without its last changes. With `msr` one such holder is enough. That is past the tolerances, but the answer should be 503.

- **Found by:** working out the limits of [the fix for one witness](bug-one-witness-ends-the-log.md). It was not run on a cluster.
- **Cause:** those two give the same lists as the sound survivors of any ten nodes, with which the catalog must open.
- **What to do:** start the nodes before the empty ledgers.
- **Test:** `TestTwoHoldersOnOldDisksDoNotEndTheLog` in internal/stripeio/census is marked. It judges only the lists, so a fix must also give it a way to say that a disk is old.
- **An attempt** asked for three witnesses while any holder is away. The marked test then passed. But in a simulation with sound disks, ten holders off and `dead_after` at an hour, empty ledgers stayed closed, where they now open in 4 s.
  That is within the tolerances, so it was undone. Two stories of `TestHowMuchAListOfFilesIsWorth` failed too.
- **Why no rule can do better:** a segment is written only to its twelve holders. With ten of them off, the nodes that answer are the same whether it was never written, or the other two went back. The first must open, and the second must not.
  More copies would only raise the number of old disks that it takes.
- **What a fix needs:** a sign of the log's end, or of each disk's age, that is kept outside those nodes and is written before each acknowledgement. That is a change of format, and was not tried.
