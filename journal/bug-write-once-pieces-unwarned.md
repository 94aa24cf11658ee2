# A write-once object can lose all but its last stripe with no warning

**Open.** The certificate of a gateway, a member or an operator can move a write-once object's record and references to another key, and release all its stripes but the last. Of a multipart object
the last is only its trace, so all its bytes go. They are kept for the grace period, and `status --json` names the key, but no problem is listed. An object of one PUT and one stripe is safe.

- **Found by:** looking for ways round [the comparison of doomed bytes](bug-write-once-replaced-unwarned.md).
- **Cause:** an aborted upload and an interrupted PUT leave the same: pieces whose key is absent. Only the last stripe shows that the object was ever whole, and no piece leads to it.
- **By reading only:** a doomed trace is silent if its key's present one names the same MD5, which a thief can write. So the trace can be made to go first, and a restore could then not put the parts together.
- **Fix to try:** have the nodes list the write-once uploads and blobs whose last stripe they were given, and warn of any piece of those. Warning of every piece would be simpler, but each aborted upload would then warn for a week.
- **Until then:** after such a theft, look at `check.erasing_write_once` in `regrow status --json` within the grace period.
- **Test:** `TestAWriteOnceObjectThatLosesItsKeyAndOnlyItsPartsRaisesAWarning` in test/sim/security, marked as expected to fail.
