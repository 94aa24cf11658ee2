# "Stored" counts uploads that failed

**Open.** With three ledgers killed, uploads that all got 503 raised the figure from 2 to 18 MB.

- **Found by:** [a look at the console](bug-console-misleads.md) in a browser, beside faults on a lab.
- **Cause:** `countStripes` adds up what the nodes hold. A PUT stores its stripes before it commits, and they cannot be freed while the catalog is down. The console's label admits to garbage, but the figure is the same.
- **Why it stays:** only the catalog knows which stripes belong to objects, and the status has to answer without it. No fix was tried.
- **Test:** `TestUploadsThatFailAreNotCountedAsStored` in test/sim/status is marked.
