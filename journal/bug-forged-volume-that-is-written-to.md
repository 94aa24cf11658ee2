# A forged volume that is written to still misleads a restore

**Open.** A thief with a healer's certificate can forge which nodes hold a volume, keep repair from running until clients have written to those nodes, and then fence the catalog. A restore without `--group map` then drops the volume's earlier objects. Their stripes stay in quarantine for the grace period.

- **Found by:** the author, by reading, while narrowing [the fix for the plain case](bug-restore-believes-forged-volume.md).
- **Cause:** the named nodes hold later stripes, and other nodes hold earlier ones. Just so does an honest volume look whose holders were replaced and have come back, if its earlier objects have been deleted.
- **Failed attempt:** to stop the restore in both cases. Testers met that in honest clusters, and `--group map`, which it advised, then brought deleted objects back.
- **Fix to try:** in a group that has only been fenced, drop no record without a release or a verdict. But a thief's fence looks like a true one, after which that would keep the records of what was deleted with no verdict, and give 503 for them.
- **Until then:** after a theft, stop any nodes that were replaced, and restore with `--group map`.
- **Test:** `TestARestoreGivesUpNoObjectOfAForgedVolumeThatWasWrittenTo` in test/bug_forged_volume_that_is_written_to_test.go, marked as expected to fail.
