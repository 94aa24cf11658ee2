# A restore did not mend a large object's parts

**Fixed.** If the part records of an object of over 256 parts had been deleted, `restore --group` counted it as kept and left it unreadable.

- **How it showed:** a healer's certificate deleted them, and the write-once object gave 404 before and after the merge.
- **Cause:** the record was judged by its trace alone, which it claimed, so the trace was never read.
- **Fix:** a record that lacks parts claims nothing. Its stripes are read whether or not they were released, and it gets the parts that its trace names, if the trace has the record's hash.
  If that fails, the record stays and the report names it as damaged.
- **Test:** `TestAMergeMendsALargeObjectWhosePartRecordsWereDeleted` in test/sound_group_test.go.
- **Cost:** such a merge reads the whole object, and the released stripes of its group.
- **Tried to break it:** a second engineer, who wrote none of it, read the change and found nothing. No attack was run on it alone.
