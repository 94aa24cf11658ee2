# A restore forgot an empty bucket

**Fixed.** A restore did not bring back a bucket or a multipart upload that was made in the lost time and held nothing yet. No object was lost, and clients got `NoSuchBucket` or `NoSuchUpload` until they made it again.

- **How it showed:** four buckets were created ten seconds before all the metadata was lost, and they were gone after `restore --no-backup`.
- **Found by:** the outside check.
- **Cause:** neither left anything on the nodes. A bucket survived only if a backup or another catalog group had it.
- **Fix:** each gets a [verdict](verdicts.md) before its client hears of it. Gateways store it again once in `audit_every`, by the mechanism for what is [set aside](bug-set-aside-version-returns.md), so it lasts as long as the bucket or the upload.
  A restore makes what such a verdict names, unless the records know better, a verdict has ended it, or the nodes [have freed so far](bug-delete-outlasts-a-later-put.md) that one may have. A bucket keeps its date, and an upload its id, date, headers and owner.
- **The obstacle** was that a new cluster starts only on nodes that hold nothing. That rule stays. A cluster with a bucket has something to lose, so it is right that it now waits for a restore.
- **Test:** `TestARestoreGivesBackABucketAndAnUploadThatHoldNothing` and `TestBucketsAndUploadsThatHoldNothingAreAsClientsWereTold` in test/empty_test.go, and `TestABucketAndAnUploadHaveAVerdictUntilTheyAreGone` in internal/meta/catalog.
- **Cost:** making a bucket or beginning an upload takes one more round trip between sites, and needs three sites. Verdicts last up to one `audit_every` longer, and a cluster always has a few.
  Each group's open uploads are read once in `audit_every`. There are two more kinds of verdict.
- **Tried to break it:** a tester of restores, on real processes, compared listings around 13 restores, and upgraded from 0.1.0 and back. They did not try full disks. An upload that a gateway of 0.1.0 had aborted came back, although the group's old copy knew of that. A group now lacks only what was seen after its copy:
  `TestAGroupDoesNotLackAnUploadThatWasSeenBeforeItsCopy`. Their other finds are under [a backup that straddles](bug-backup-straddles-bucket.md) and [an old copy of a record](bug-stale-bucket-copy-opens-write-once.md).
  The outside check's six scenarios held on one new seed each, with clients that made and deleted buckets.
- **Changed test:** in test/verdict_freeing_test.go, three tests waited for a site to have no verdict at all. They now wait until no node has one from before that moment, which the same fault would prevent.
  `TestAVerdictOutlastsAnOlderOrphan` lists the key's own two verdicts, since the bucket's would make up the count.
  `TestARestoreKeepsAWriteWhoseVerdictWasFreedBeforeAnEarlierOne` frees the earlier verdict itself, since the audit now moves in steps that could pass both, and checks that just one is left.
  `TestWhatIsSetAsideHasAVerdictUntilItIsGone` leaves the verdicts on buckets out of its counts, and expects a time to be recorded even when nothing is set aside.
  `labtest` makes its bucket as an operator, which stores no verdict. So every test begins as it did, with nodes that hold nothing. The tests above and the outside check make theirs through gateways.
- **Changed check:** the outside check's clients now make and delete buckets in `restore`, `rollback`, `reform`, `blink`, `twice` and `ranges` too.
  That tester read the changed tests and the changed check, and found them as strict as before.
