# An interrupted restore forgot the loss that it had accepted

**Fixed.** `restore --accept-loss` was broken off after it had stored its checkpoint, and run again. `--lost-objects` then gave 8 of 8 deleted objects their keys back.

- **Found by** a test of the new `--accept-loss` on real processes, with one Ctrl-C.
- **Cause:** that deletes may have been lost was written to the catalog at the end of the command, and only if that same run had had a doubt. A loss accepted for the map was forgotten in the same way, and also if no gateway answered.
- **Fix:** the step that makes a loss records it. The checkpoint has the date from which marks count. The transaction that opens a rebuilt map writes `m/loss`.
  Every restore that finds that record dates the catalog's marks and then removes it, and no search begins before that.
- **Test:** `TestAnInterruptedRestoreForgetsNoLoss` in test/sim/replay, for the log and for the map.
- **Cost:** one new key in the map, which 0.2.0 ignores.
- **Left:** a second run does not repeat the first one's warnings.

## If the map is lost again

The record went with the map. The healers had meanwhile handed out a roll from the rebuilt map, which no longer showed the missing disks, so the next restore had no doubt at all.
The roll now says that its map has a loss on record, and a restore carries that over. That needs no new call and no rule for forgetting: the roll that hides the disks is the one that has the loss, and the next roll after the catalog's record lacks it.
The test is `TestAnAcceptedLossOutlivesASecondLossOfTheMap`.

## The date of a loss

A command that heard no two gateways within three seconds dated the marks by its own clock. If that was slow, a search trusted the catalog about deletes that it had lost.
It now asks for a minute, and then refuses. That costs nothing, since storing the result needs the gateways anyway. The test is `TestALossIsNeverDatedByTheOperatorsClockAlone`.
