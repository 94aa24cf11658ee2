# A restore that was run again dropped acknowledged keys

**Fixed.** A restore that stops in a later group tells the operator to run it again. The second run dropped keys of the groups that the first had finished: 36 of 170 histories of a key, 24 of them with an acknowledged version. The bytes were in `regrow-set-aside`.

- **Found by:** looking for the cause of [a loss in a random history](random-histories.md), which had both a restore that was broken off and PUTs with no answer.
- **Cause:** the first run let a PUT with no verdict follow the acknowledged one, and set that aside. The second took the new record for an old one of the group's, and obeyed the last verdict. The version which that names had a record by now, so it was not read again, and the key got neither.
- **Fix:** only a restore writes behind a fence. So a record that is later than the fence, and has no verdict of its own, counts as following the last verdict.
- **The same fault in a backup:** found by asking where else a record can be later than a verdict that counts as lacked. A backup reads a group's position first and its records minutes later. If a key got an acknowledged PUT and then one with no verdict in between, a restore dropped the key.
  The first attempt compared the record's revision with the verdict's, and changed nothing, because backups did not keep revisions. They do now. With a backup of 0.1 the later PUT is still set aside.
- **Test:** `TestARestoreThatIsRunAgainDecidesAsBefore`, which tries every history of up to three requests, `TestARestoreThatIsRunAgainKeepsAnAcknowledgedKey`, `TestARestoreThatStopsInALaterGroupKeepsAnAcknowledgedKey` and `TestAWriteWithNoVerdictThatABackupCaughtKeepsItsKey`, in test/sim/restore.
- **Cost:** a revision for each object in a backup, a few bytes before compression.
