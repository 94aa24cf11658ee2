# A merge with a backup set a recoded object aside

**Fixed.** A write-once object was recoded, and a merge set its old copy aside. If the group then went back to before the PUT, and was merged with a backup that had the new copy, the key gave `NoSuchKey`. The bytes were in `regrow-set-aside`.

- **Found by:** the author, who saw one such key in seed 3015 of the [random histories](random-histories.md), and worked this case out by reading. That run kept too little to prove that it was the same.
- **Cause:** a commit is overruled if every copy of its write has been set aside. Only the copies that the restore reads were counted, and it does not read one that the backup names. With no commit left to choose it, that record lost.
- **Fix:** the backup's records count as copies of the commits that made them.
- **Test:** `TestABackupsRecodedObjectStaysThoughItsOldCopyWasSetAside` in test/sim/restore.
- **Tried to break it:** a tester only read it, and found no harm to an honest cluster. The test gives `NoSuchKey` without the fix.
- **Cost:** none.
