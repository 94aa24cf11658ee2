# A restore reopened an upload that had been completed

**Fixed.** An upload that was open in the backup, and whose object had since been completed, deleted and freed, was open again after a restore, and could be completed a second time.

- **How it showed:** after the restore it was listed, took a part, and its second completion replaced a newer object.
- **Found by:** a tester of the operator's tools.
- **Cause:** a completed upload was closed only by making its object, and so not if that had been freed. The verdict on the completion was read, and not used for this.
- **Fix:** no upload that a verdict has completed stays open.
- **Test:** `TestARestoreDoesNotReopenAnUploadThatWasCompleted` in test/replay_test.go.
- **Cost:** none.
- **Tried to break it:** a tester of restores, on real processes, compared listings before and after 13 restores, with 1,560 random steps on buckets and uploads, and found nothing.
