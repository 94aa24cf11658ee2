# A write-once object can lose all but its last stripe with no warning

**Fixed.** The certificate of a gateway, a member or an operator could move a write-once object's record and references to another key, and release all its stripes but the last. Of a multipart object
the last is only its trace, so all its bytes go. They are kept for the grace period, and `status --json` names the key, but no problem was listed. An object of one PUT and one stripe is safe.

- **Found by:** looking for ways round [the comparison of doomed bytes](bug-write-once-replaced-unwarned.md).
- **Cause:** an aborted upload and an interrupted PUT leave the same: pieces whose key is absent. Only the last stripe shows that the object was ever whole, and no piece leads to it.
- **By reading only:** a doomed trace is silent if its key's present one names the same MD5, which a thief can write. So the trace can be made to go first, and a restore could then not put the parts together.
- **Fix:** every such piece raises `conflicting-write-once`. The status is now silent only about bytes that the key still has.
- **Left out:** having the nodes list the uploads and blobs whose last stripe they were given. A trace has a blob of its own that no part leads to, so that would protect nothing that is already stored.
- **Cost:** in a write-once bucket, an upload that is aborted and not sent again warns for the grace period. A busy archive may always have one, and a theft then adds only a name. The alarm for a clear forgery, `erasing-write-once`, is a kind of its own for that reason.
- **Tests:** `TestAWriteOnceObjectThatLosesItsKeyAndOnlyItsPartsRaisesAWarning`. `TestOrdinaryGarbageInAWriteOnceBucketGoesWithNoWarning` demanded silence for an aborted upload, which cannot hold together with the promise of a warning.
  It now demands exactly this one warning, naming that key alone, and that it ends with the erasing.
