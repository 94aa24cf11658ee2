# An event's sequencer went back when a backup was loaded twice

**Fixed.** A receiver that keeps each key's greatest sequencer would have dropped the later changes as stale.

- **How it showed:** On real processes: a backup, the loss of everything, a load, 30 PUTs, the same loss and the same load. The next PUT had 0x2000000036, after 0x2000000061.
- **Found by:** the outside check.
- **Cause:** A sequencer is the catalog's revision, and a load added a fixed leap to the backup's.
- **Fix:** The leap also goes at least as far as the cluster map's latest token says, which no clock puts back. That advances by 65,000 revisions a second or more.
- **Test:** `TestRevisionsRiseWhenOneBackupIsLoadedTwice`.

## After three losses

That fix kept the fixed leap as a floor, so the load of a backup that was itself from after a load ended twelve days ahead of the tokens, or 24 with its two leaps.
An older backup that was loaded meanwhile went only as far as the tokens. A simulation gave 0x486d438740001 after 0x486f438360007.

| option | |
|---|---|
| Keep the highest leap in the cluster map | It is a new stored row, and is lost if the map is. A rebuilt map takes only the tokens back from the nodes. |
| Go by the clock | One load with a clock that is ahead would set all later ones back. |
| Drop the fixed leap | A token was worth 131,072 changes. While the map is down none is made, and a busy catalog would overtake them. |
| **Make a token worth 134 million changes, and keep a restore's leaps shorter than one** | One token covers over three hours of 10,000 changes a second, and one is made every few seconds. Generations are ordered in the same way. |

The long leap stays for a store that is ahead of the tokens, which shows that they have gone back. A revision then takes nine bytes where it took eight, and only in a catalog that has suffered a loss.

The tests are `TestRevisionsRiseWhenAnOlderBackupFollowsANewer` and `TestALeapPassesWhatFollowedEveryEarlierOne`.
