# "Stored" counts uploads that failed

**Fixed.** With three ledgers killed, uploads that all got 503 raised the figure from 2 to 18 MB.

- **Found by:** [a look at the console](bug-console-misleads.md) in a browser, beside faults on a lab.
- **Cause:** `countStripes` adds up what the nodes hold. A PUT stores its stripes before it commits, and they cannot be freed while the catalog is down. The console's label admits to garbage, but the figure is the same.
- **Fix:** "Stored" is now the catalog's sum of the objects, and is unknown while the catalog is down. The status already read each bucket's usage to count the objects, so this costs no call. What the nodes hold is shown beside it, under that name, and stays in `stored_bytes`.
- **Wrong guess:** that one figure had to serve, because the status must answer without the catalog. It can answer "unknown".
- **Test:** `TestUploadsThatFailAreNotCountedAsStored` in test/sim/status.
