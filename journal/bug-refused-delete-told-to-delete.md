# A delete that found no room was told to delete objects

**Fixed.** If the nodes had no room for a delete's [verdict](verdicts.md), its 503 advised "delete objects, or add or replace nodes".

- **Found by:** a reader of the fix for [crowded disks](bug-crowded-disks-refuse-deletes.md).
- **Cause:** the error carried the text of a full archive, which is meant for writes.
- **Fix:** it says to clear other files from the disks, or to add or replace nodes.
- **Test:** `TestADeleteThatFindsNoRoomIsNotToldToDelete` in internal/meta/catalog.
- **Tried to break it:** a second tester read it, and saw the test fail without the fix.
- **Cost:** none.
