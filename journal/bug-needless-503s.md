# A PUT or a retried copy got 503 for no good reason

**Fixed.** Neither lost anything, and the client's next try worked.

- **How it showed:** One PUT got 503 for a compacted revision during an upgrade. A retried copy got 503 when it took over one older than `abandon_after`.
- **Found by:** the [attacks on the earlier fixes](attacks-on-0-2-1.md), on real processes.
- **Cause:** A commit whose answer is lost knows its own work by an earlier revision, which a ledger that has just started lacks. It asked for that until its time ran out.
  And nothing renews a copy's stripes once they are stored, though they wait up to a minute for a retry.
- **Fix:** The commit asks once, and then compares the present record with what it sent. A retry takes over no stripes that have lain for half of `abandon_after`.
  A copy's stripes now also stay safe from a healer's tombstones until it has committed.
- **What remains:** If the key has been changed again, such a commit could not tell either, and [got 503](bug-ledger-restart-fails-a-put.md).
- **Tests:** `TestACommitWhoseAnswerWasLostIsRecognisedWithoutHistory` in internal/meta/catalog, and `TestARetriedCopyTakesOverNoStripesThatHaveLainForTooLong` and `TestACopyThatCanOutlastItsRequestIsProtectedUntilItHasCommitted` in internal/gateway/s3. The real cases were not run again.
- **Cost:** A copy that waits for a retry can hold up its volume's repair for that minute.
