# A ledger that reloaded filled its own disk, and never started

**Fixed.** With disks of 128 MiB and a nearly full catalog, two ledgers restarted on rotten stores or empty folders. Each ended with 59 MiB of log, where it had run with 11, and no byte free. Restarts did not help.

- **Found by:** an attack on [the fix for full disks](bug-small-ledgers-die-full.md).
- **Cause:** a start copied all of the archive's log since the checkpoint into the ledger's own, and applied and trimmed nothing meanwhile. That log may have half the store's size, but the ledger's room allows a sixteenth of its capacity.
- **Fix:** the replay adds an eighth of the log's size at a time. Whenever the log is over its size, it applies it, flushes the store and trims, as a running ledger does. It trims only entries that are in the archive. The last segment is kept whole, since it may not be safe yet. A ledger still keeps its own folder until the new one has loaded.
- **A second bug, which this would have made likelier:** the other ledgers merge short segments each minute, and delete them. A reload that took longer met a gap in its list of files, threw all its work away and began again, as long as writes went on. It now lists the files again and goes on, up to three times. It was found by reading, and shown only by its test.
- **Cost:** a long replay flushes the store once for each eighth of the log's size. A reload needs room for the new store at its full size before it gives up the old one, and else takes a second try.
- **Result:** the case holds with rotten stores and with empty folders. The logs end at 9 or 10 MiB. With all five rotten, [another bug](bug-damaged-ledgers-have-no-room-to-reload.md) is left.
- **Tests:** `TestAReplayNeedsNoMoreRoomThanRunningDoes` and `TestAReloadOutlastsTheMergingOfItsSegments` in `internal/ledger`. Both fail without the fix.
