# A full archive cannot get room back by packing

**Open.** Whole copies that were written shortly before the archive filled stay so until something else gives room. No data is lost, and no answer is wrong.

- **Found by** reading the code, and then this test.
- **Cause:** a pack is a write, and is refused like any other.
- **Test:** `TestPackingGivesAFullArchiveRoom` in test/sim/replay.
- **What a fix needs:** room that is kept for packs. To borrow the room for a rack's rebuild would break that promise until the copies are freed, which takes a week in a write-once bucket. No fix was built.
