# Some fixes hold only once an upgrade is finished

**Fixed.** These bugs stayed until `regrow upgrade finish`, even if every process was already new.

| bug | its marked test, now deleted |
|---|---|
| [A bad stripe stops a move](bug-bad-stripe-stops-a-move.md) | `TestAVolumeWithABadStripeMovesDuringAnUpgrade` |
| [A healer stops writes](bug-healer-stops-writes.md) | `TestAHealerStopsNoWritesDuringAnUpgrade` |
| [A healer holds up other sites' repairs](bug-healer-voids-other-sites-repairs.md) | `TestAHealerHoldsUpNoOtherSitesRepairDuringAnUpgrade` |
| [A site's last holder is believed](bug-last-copy-in-a-site-is-believed.md) | `TestRepairBelievesNoJunkDuringAnUpgrade` |
| [Junk beside a gap is believed](bug-junk-beside-a-gap-is-believed.md) | `TestAMoveBelievesNoJunkBesideAGapDuringAnUpgrade` |
| [Planted junk is kept](bug-planted-junk-has-the-true-digest.md) | `TestAMoveKeepsNoPlantedJunkDuringAnUpgrade` |

- **Found by:** the fixes' own entries, which give it as a cost.
- **Cause:** each fix needs a call, a field or a rule that 0.2.0 does not know. Until the upgrade is finished, any process may still be 0.2.0, or go back to it.
- **Fix:** [no process serves below format 3](one-format.md) any more, and the branches that kept these bugs are deleted. The tests of the six bugs above now cover every cluster that serves.
- **The marked tests** ran the fixed bugs' steps with the simulator's `--unfinished-upgrade`, which was the code of 0.3.0 at the first format. No process in them was 0.2.0.
- **A test that passed at first:** the map lets a thief move once a second, and a voided repair keeps what it has rebuilt. So one whose listing takes under a second ends at either format. The marked test slows the repairing site's nodes by 1.2 s. `TestNorDoesItHoldUpARepairThatTakesSeconds` is the same after the upgrade.
