# An event's sequencer went back when a backup was loaded twice

**Fixed.** A receiver that keeps each key's greatest sequencer would have dropped the later changes as stale.

- **How it showed:** On real processes: a backup, the loss of everything, a load, 30 PUTs, the same loss and the same load. The next PUT had 0x2000000036, after 0x2000000061.
- **Found by:** the outside check.
- **Cause:** A sequencer is the catalog's revision, and a load added a fixed leap to the backup's.
- **Fix:** The leap also goes at least as far as the cluster map's latest token says, which no clock puts back. That advances by 65,000 revisions a second or more.
- **What remains:** By reading, it takes three losses: a backup is loaded, then one that was taken after that, and within about twelve days an older one again. The second leap is ahead of the tokens for that long. A shorter leap would make every restore rest on the tokens alone.
- **Test:** `TestRevisionsRiseWhenOneBackupIsLoadedTwice`.
