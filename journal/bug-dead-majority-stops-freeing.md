# A site with mostly dead nodes in its file freed nothing

**Fixed.** If over half of a site's nodes in the cluster file were dead, the next leader freed nothing and audited nothing, under a healthy status.

- **How it showed:** A minute after everything was deleted the site used all that it had before.
- **Cause:** A leader waits for half of the listed nodes to say which buckets were ever write-once, and the audit for more than half to answer. Dead nodes stay listed.
- **Fix:** It is also enough that every node has told but those that have no slot and have been silent for `dead_after`. The leader times that itself, so a forged map cannot bring it about. Each healer now keeps the list in its own folder too, so a forger also needs a healer that never knew it. The audit counts the nodes that have slots.
- **Test:** `TestSpaceComesBackInASiteThatHasHealedOnFewerThanHalfItsNodes` in test/reclaim_test.go, and `TestAMinorityOfNodesSpeaksForASiteOnlyOnceTheRestHaveLongBeenSilent` in internal/healer/reclaim.
- **Cost:** In such a site a new leader frees nothing for `dead_after`.
- **Failed attempts:** Leaving out every silent node that the map gives no slot would have let a forged map do away with the quorum.
- **Tried to break it:** A second engineer, who wrote none of it, read it for a forged map, and for one blank node speaking for the site, and found nothing.
