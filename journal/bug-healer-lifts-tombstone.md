# A healer's certificate can spoil a write that is under way

**Open.** Whoever has one healer's certificate can have the stripes of an upload that is still under way freed in every site, and then let it be acknowledged, so that the object cannot be read.

- **How it showed:** By reading, and then in the catalog alone: a stripe is buried, the healer's certificate deletes or shortens the tombstone, and the commit succeeds. Stored objects are not affected.
- **Cause:** Only the tombstone keeps a buried stripe from being committed. Healers must write tombstones, and etcd's port cannot tell a put that adds to one from a put that takes from it.
- **Fix:** Not made. Give each buried stripe a key of its own that healers may write but not delete, which changes a format, or have gateways bury for healers.
- **Test:** `TestAHealerCannotUndoABurial` in test/bug_healer_lifts_tombstone_test.go.
- **Cost:** None so far.
