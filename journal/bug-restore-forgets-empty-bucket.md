# A restore forgets an empty bucket

**Open.** A restore does not bring back a bucket or a multipart upload that was made in the lost time and holds nothing yet. No object is lost, and clients get `NoSuchBucket` or `NoSuchUpload` until they make it again.

- **How it showed:** the outside check created four buckets ten seconds before all the metadata was lost, and they were gone after `restore --no-backup`.
- **Cause:** neither leaves anything on the nodes. A bucket survives only if a backup or another catalog group has it.
- **Fix to try:** store a verdict on each, and for a bucket store it again as for what is [set aside](bug-set-aside-version-returns.md). Nobody has tried it. Creating a bucket would then need three sites, an upload would take one more round trip,
  and a cluster with a bucket would no longer count as empty when its metadata is erased. That last rule is in the way: a new cluster starts only on nodes that hold nothing.
- **Test:** `TestARestoreGivesBackABucketAndAnUploadThatHoldNothing` in test/bug_restore_forgets_empty_bucket_test.go, marked as expected to fail.
