# A change in a later epoch could never be shown

**Fixed.** With one of three sites out, the ledgers restarted and a change of a bucket then failed. Every listing of that bucket got 503 until the site returned.

- **Found by:** testing the fix of [a read change that was undone](bug-a-read-change-is-undone.md) on real processes. 0.2.0 does not have it.
- **Cause:** A segment ends with an epoch's first entry, and a deposit could only stand in for the next segment. Nothing beyond that, or beyond 2 MiB, was ever deposited.
- **Fix:** A deposit goes on from the last one.
- **Cost:** A ledger that starts takes a deposit that another one follows for stored. Until repair or tidying has completed it, that part of the log lies in two sites, as does whatever was stored just before a site is destroyed.
- **Test:** `TestAChangeInALaterEpochIsShownWithOneOfThreeSitesOut` in `test/sim/ledger`.
