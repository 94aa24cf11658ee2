# A loaded backup had an upload both open and completed

**Fixed.** A backup reads uploads before objects, so it can have one that was completed meanwhile as both. `migrate FILE` loaded both, and clients could complete or abort it again.

- **Found by** reading, in a test of the operator's tools. It was not run on real processes.
- **Fix:** the migration leaves out an upload whose id an object has.
- **Test:** `TestAnUploadThatWasCompletedDuringTheBackupIsNotOpen` in ops/migrate.
- **Cost:** parts that the completion did not choose wait out the grace period.
