# A deleted bucket's objects appeared in its successor

**Fixed.** After a restore, anyone could read the deleted objects of a private bucket whose name had gone to a public one.

- **How it showed:** a catalog group other than the first was lost before their space was freed.
- **Cause:** labels and records named a bucket only by its name.
- **Fix:** each write's label has the time at which its bucket was created, which rises from one bucket of a name to the next. The records of a backup or of a group go by that one's own
  buckets. What belongs to a bucket that is known to have been deleted is set aside. A bucket that a restore had to make is marked, since its objects are older than it.
  A PUT that was admitted to one bucket is not committed to the next: it gets 503.
- **Test:** `TestARestorePutsNoEarlierBucketsObjectsInAPublicOne` in test/sound_group_test.go, also after a rollback; `TestWhatABucketOutlives`; `TestAWriteDoesNotOutliveItsBucket`.
- **Cost:** ten more bytes in each label, and a field in the bucket's record. Labels of 0.1.0 lack it, so they go by their date, and pass if they are from the last 10 s before the new bucket.
- **Tried to break it:** a second engineer, who wrote none of it, made a public bucket again as a private one after the backup, and read the marks through a second loss. Nothing was exposed, and no live object was set aside.
