# Write-once data could be erased with no warning among much garbage

**Fixed.** A healer reported only 256 of the write-once stripes that wait out their grace period. A forged delete among very many true ones might never be examined. That takes a gateway's, a ledger's or an operator's certificate.

- **How it showed:** Of 2,048 stripes with a grace period of ten minutes, 727 came due without ever being in a sample.
- **Found by:** reading the code, and then a unit test.
- **Cause:** Only a status examined stripes, and a reprieve ended by time alone.
- **Fix:** The healer has gateways of two sites examine each stripe, every run of it, and saves the finding. Nothing is erased without one. A stripe that is not harmless goes into a list of its own in the report, and its grace period begins again then.
  Half of that list is kept for `erasing-write-once`, so aborted uploads cannot crowd it out. A copy that has a reprieve itself excuses no other stripe.
- **Tests:** `TestATheftAmongMuchWriteOnceGarbageRaisesAWarning` in test/sim/security, and `TestEveryWriteOnceStripeIsReportedBeforeItIsDue` and examine_test.go in internal/healer/reclaim.
- **Cost:** Two gateways read all replaced write-once bytes, and their copies, within repair's budget on the links. That is up to four bytes read for each that was packed or recoded (computed), and more if sites ask at very different times.
  Such garbage stays until gateways of two sites run 0.2.1.
- **Not covered:** A theft that looks exactly like an aborted upload adds only a name to a warning that may be on already. [Nothing stored tells them apart](bug-write-once-pieces-unwarned.md).
  A harmless stripe is not examined again, except in the status's sample.
- **A design that was dropped:** to begin the period once a stripe has been in a sample. Someone who reads the status daily would still see only 256 a day.

Changed tests: in `TestAWriteOnceStripeIsFreedOnlyAfterItsReprieve`, `TestAReprieveEndsWhenItsStripeIsAliveAgainButNotWhenErasingFails` and `TestReprievesOutliveARestartUnlessTheyWereRevokedOrTheFileIsBad`, the stripe is now found harmless first.

`TestThreeSiteWritesAreRecodedToFour` took any byte on repair's budget for the start of recoding, and so failed on 169 bytes of this examination. With the examination switched off it saw none. It now demands that the bill has no byte for recoding, and allows up to 1,000 that the bill counts as checks.

In that test, recoding 192 MB of write-once data had sent 413 MB between sites by its end, and now 912 MB. The comparisons were billed as metadata, and now are billed as checks, which the test also demands.
