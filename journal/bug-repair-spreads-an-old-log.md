# Repair spread the log from two old disks

**Fixed.** The ledgers were empty, two holders of the log were on old copies of their disks, and ten were off for longer than `dead_after`. The catalog opened by itself without a PUT and a delete, under a healthy status.

- **Found by:** a tester (a model), on real processes.
- **Cause:** any two witnesses with the same disk id passed for showing the whole log, and a copy of a disk has that id. Ten new holders then counted as clean witnesses.
- **Fix:** without a verified witness, or the lists of all holders, [the swap asks the ledgers](evidence-of-the-end.md#the-swap), and waits while they are closed.
- **Tests:** `TestTwoHoldersOnOldDisksDoNotEndTheLog` in test/sim/replay, and `model/swap.pml`.
- **Cost:** after a power cut that loses a holder and most ledgers, the catalog waits for `regrow restore`. `TestTheWorstTenNodesDoNotSurviveAPowerCut` now runs that for empty ledgers, since its two sound holders show what two old ones would.
