# A full archive could not merge its log, so its deletes ended

**Fixed.** Each delete stores a segment in the room that full disks keep. Nothing gave that room back, so in the end every delete got 503, for good.

- **How it showed:** on real processes with nodes of 16 MiB, after 1,657 deletes of packed objects. Large disks would meet the [bound on files](bug-log-outgrows-its-list.md) first.
- **Found by:** reading, and a test of a full archive on real processes.
- **Cause:** gateways refused merged segments as they do checkpoints, although a merge frees more than it takes.
- **Fix:** a merged segment may use the last 1% of a disk, which other segments may not. There it may have half of that at most, so the ledger halves one that is refused. What each replaces is deleted before the next is stored.
- **Test:** `TestAFullArchiveGoesOnMergingItsLog` uses the room up first. On real processes all of 7,000 deletes succeeded.
- **Left:** checkpoints still waited for room, and merged segments were whole copies. That has since been [fixed](bug-log-fills-a-full-archive.md).
