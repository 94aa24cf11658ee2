# A restore brings back what was deleted in the lost time

**Open.** An object whose delete was acknowledged after the backup, or after the copy that a group went back to, is current again after a restore unless its space had been freed.

- **How it showed:** delete an object, lose the catalog group within `reclaim_after`, and restore. A read gives the object, and not 404.
- **Cause:** a delete is recorded only in the catalog group. The nodes still hold the object's stripes, and nothing there says that it was deleted.
- **Fix to try:** store each delete on the nodes before it is acknowledged, and keep that until the key's older stripes are gone.
- **Test:** `TestARestoreKeepsDeletedWhatWasDeletedInTheLostTime` in test/bug_deletes_return_test.go, marked as expected to fail.
