# Empty ledgers opened on an older catalog if the log's end had rotted

**Fixed.** An acknowledged object was 404 and a deleted one was back, with a healthy status. It took rot in every copy of the last segments, and the disks of all ledgers.

- **How it showed:** on real processes, within 7 s of the ledgers' start, with no command.
- **Found by:** an attack on recovery.
- **Cause:** a node drops a fragment that a read finds corrupt. So the first survey's failed read destroyed the evidence, and the next saw a log that merely ended earlier.
- **Fix:** a node first records the name of the latest segment that it has dropped in each slot, as an empty file, and gives it with its list. If holders in two sites have or had a segment that goes beyond the log's end, that is a gap. Empty ledgers then wait for others, or for `restore --accept-loss`.
- **Tests:** `TestEmptyLedgersStayClosedIfTheEndOfTheLogHasRotted` in `test/sim/replay`. `TestLedgersThatKeptTheirDisksPutARottenEndOfTheLogBack` and `TestOneSiteCannotMakeUpARottenSegment` hold the other side. On real processes the first case now stays closed, and names the segment.
- **Cost:** an empty file for each such slot, which stays. Three answers have one more field. 0.2.0 ignores all of these, and so has the bug while it runs.
- **Not covered:** rot that a node meets as it starts, which has since been [fixed](bug-rot-found-at-start-leaves-no-name.md).
