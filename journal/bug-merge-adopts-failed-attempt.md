# A PUT was acknowledged for an attempt that had failed

**Fixed.** A PUT that was under way during `restore --group` could be acknowledged with a quarter of its fragments missing, and was then lost with one more site.

- **How it showed:** A PUT waited for its fourth site while a merge recorded its stripe. The attempt failed, and the gateway wrote a whole new stripe. The
  client got 200, but the record named the first stripe.
- **Cause:** A commit took any reference with its own key for the receipt of its own transaction. A restore writes the same reference.
- **Fix:** A reference counts only if a transaction of this call went unanswered, and the record that was written in the same revision is one that this call
  sent. Otherwise the client gets 503, and sends the write again.
- **Test:** `TestAPutThatOutlastsAMergeIsAcknowledgedOnlyWithAllItsFragments` in test/midmerge_test.go, which now stops the healers during the merge so that
  the order does not depend on a stall; `TestACommitDoesNotTakeARestoresRecordForItsOwn` in internal/meta/catalog/change_test.go.
- **Cost:** One more read after a commit whose answer was lost. If that read fails too, the client gets 503 for a write that took effect.
- **Tried to break it:** A second engineer, who wrote none of it, read every path: lost answers, a bundled reference, a version set aside, recoding, a compacted
  revision. No false success, and no live version logged.

Changed test: the two cluster tests relied on a stall that was itself a bug. Their demands are the same. They now force the order, and fail every time without the fix.
