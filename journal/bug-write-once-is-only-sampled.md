# Write-once data can be erased with no warning among much garbage

**Open.** A healer reports only 256 of the write-once stripes that wait out their grace period, and draws another sample each minute. A forged delete among very many true ones may never be examined. That takes a gateway's, a ledger's or an operator's certificate.

- **How it showed:** Of 2,048 stripes with a grace period of ten minutes, 727 came due without ever being in a sample. The default of 7 days has 10,080 samples, so it takes some hundreds of thousands of stripes to hide one (computed).
- **Found by:** reading the code, and then this test. It was not run on real processes.
- **Cause:** `Reprieves.some` draws at random, and a reprieve ends by time alone.
- **Test:** `TestEveryWriteOnceStripeIsReportedBeforeItIsDue` in internal/healer/reclaim. No test shows two related gaps: after a large recoding the status compares only part of the copies (`comparedPerSecond`), and aborted uploads keep a warning on, to which a theft adds only a name.
- **What a fix needs:** A stripe's grace period must begin when it has been reported. No fix was tried.
