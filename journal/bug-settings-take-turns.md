# Many changes of one bucket's setting got 503 from a sound cluster

**Fixed.** No answer was wrong.

- **How it showed:** Of 64 PutBucketVersioning or PutBucketCors calls at once, 8 to 11 got 503 after about 11 s.
- **Found by:** a script on real processes.
- **Cause:** [Each had to write](bug-late-suspend.md) the bucket's record, and one wins each round.
- **Fix:** A change that has lost a round writes nothing if the record now has its value, or if rivals of a later round have changed just the rules or quota that it sets. It then counts as made right before theirs.
  The rival's write has already stopped whatever was given up earlier. The change still brings every group's copy up to date.
- **First attempt:** It gave way to the first round's rival too. A tester stalled the ledgers' etcd, and rules and quotas that had been given up beat later, acknowledged ones. A later round's rival has read what was written after the change began, and was still wanted then.
- **Tests:** `TestChangesOfOneSettingDoNotTakeTurns` and `TestAChangeThatLosesOneRoundIsStillMade` in internal/meta/catalog.
- **How it was attacked:** On real processes, with equal and with different values, all 64 succeeded within 1.5 s. So did 128 equal ones, of which half had failed.
- **Cost:** None.
