# A completion got 200 while its holders were known to be down

**Fixed.** Sixteen of a part's 24 holders lost their disks. Until they counted as dead, a completion or a long PUT got 200 for bytes that could not be read.

- **Found by:** a tester (a model), on real processes.
- **Cause:** [the recount](bug-completion-of-lost-parts.md) took only dead holders and those that said they lacked the stripe.
- **Fix:** it also takes the holders that are absent, removed, or in a site out of reach. The answer is 503, and the upload stays open.
- **Tests:** `TestAnUploadIsNotCompletedWhileTooManyOfItsHoldersAreDown` in test/sim/outage.
- **Cost:** none within the tolerance.
- **Limit:** a holder that failed in the last seconds is not yet absent. Rot that no scrub has met is unseen, short of reading every part again.
