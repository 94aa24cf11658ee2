# One late ledger fails changes in its site

**Fixed.** A client now leaves a late ledger for one that answers in under half its time, and the status names it. See [slow-peers](slow-peers.md). What follows is the report from before.

A ledger that answers about 0.4 to 0.6 s late does more harm than a dead one, and the status says "Healthy". Nothing is lost, and 0.2.0 does the same.

- **How it showed:** With one of five ledgers 0.4 s late, its site's gateway gave 503 after 5 s to each DeleteBucket, and to each PUT of a key that another site kept writing. Other PUTs took 1.4 s. With that ledger killed, all succeeded.
- **Found by:** a script on real processes.
- **Cause:** By reading, `router.ask` calls an endpoint slow only if its probe takes a second, and `choose` prefers the local one of equal health. But a change makes many calls in a row, within one limit of 5 s.
- **What a fix needs:** to leave a local ledger whose probes are steadily slower than another's, and to name it in the status. That changes where every call goes under load. No fix was tried.
- **Tests:** `TestABucketIsDeletedInASiteWhoseLedgerIsLate` in test/sim/outage holds it. `TestABucketIsDeletedInASiteWhoseLedgerIsStopped` runs the remedy.
