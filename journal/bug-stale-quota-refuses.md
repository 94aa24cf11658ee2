# A quota was judged by a figure of any age

**Fixed.** Writes that reached a gateway together got 403 `QuotaExceeded` from a bucket that had been full once, and was long since empty.

- **How it showed:** 15 s after the bucket was emptied, 33 of 80 small PUTs were refused, at 8 of 8 gateways. Likewise a burst was let into a bucket that had long been full.
- **Found by:** a tester of the S3 clients.
- **Cause:** Only a write refreshes a gateway's figure. One did so, and those that came meanwhile did not wait for it.
- **Fix:** All share one reading, which began at most a second ago, and wait for it. The site's own members can only let a write in. A refusal needs a second shared reading, from quorums.
- **Test:** `TestAQuotaIsNotJudgedByAnOldFigure` and `TestOnlyAQuorumSaysThatABucketIsFull` in internal/meta/catalog.
- **Cost:** While a catalog group does not answer, a quarter of the writes to buckets with quotas wait for up to 250 ms, where one a second did. A refusal then takes 5 s, and is a 503 if that group's figure matters.
- **Tried to break it:** A second tester got a false 403 from the first fix, which believed the site's members: a PUT waited out the end of a cut, 12 s after the bucket was emptied. Hence the quorums. That PUT now gets 200.
- **A later tester:** 112 of 112 answers of a full and then emptied bucket were right, half of them with a member paused.
