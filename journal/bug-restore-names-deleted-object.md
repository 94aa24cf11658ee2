# The status called a deleted object lost

**Fixed.** After a restore, `unreferenced-objects` named a deleted multipart object, and advised another restore.

- **How it showed:** two sites had freed its parts, and the other two still had whole copies of its trace.
- **Cause:** the restore left the object out, and released nothing of it.
- **Fix:** what is left of an object that was freed is released, unless the restore had any doubt.
- **Test:** `TestAfterARestoreNoDeletedObjectIsCalledLost` in test/evidence_test.go.
- **Cost:** none.
- **Tried to break it:** a second engineer, who wrote none of it, read it, also for recoded traces, and found nothing. No attack was run on it alone.
