# Repair of 0.1.0's small stripes passed promise 5

**Fixed.** The repair of stripes that 0.1.0 wrote, if they were under about 1 MB and needed another site's help, sent more between sites than promise 5 allows.

- **Found by:** The author of the [fix for forged repairs](bug-old-stripes-have-no-proofs.md) of such stripes, by arithmetic.
- **Cause:** Every holder in the other sites was asked for its folds of each stripe, by the stripe's full name. That was about 1.2 kB for each stripe with `mbr`, and 10 kB with `local`, however small the stripe.
- **Fix:** A new call, `fold`, asks each site once for a whole batch, and names its stripes [briefly](bug-small-stripes-exceed-promise-5.md). Each stripe is folded with a seed of its own, and the site's gateway adds up each holder's folds.
  The sums are a tiny stripe too, and how far they are from a true one is linear in them. So each gateway sends only 8 bytes of a hash of its share of that, under a key that no holder is told.
  If the shares add up to zero, every holder fits in every stripe. Otherwise a second round fetches the sums, for each set of stripes that the same holders have, and judges them by the old rule. A set that fails is taken apart in a third.
  So a stripe passes only if the old rule would have passed it, but for odds of about one in 100 million.
- **Test:** `TestRepairOfAStripeWithoutProofsKeepsPromise5` in test/small_repair_test.go, unchanged, now gives 1.050 against its limit of 1.07. In `TestTheCallsOfARepairOfSmallStripesWithoutProofsKeepPromise5` in test/races, 500 objects of 2 kB
  cost 1.018 with the questions, and all their folds under 1 kB. `TestABatchsFoldsShowEachWrongStripe` in internal/rpc/gather has holders that lie, lack stripes or keep changing, and two changes that would cancel.
  `TestTheSitesResiduesAddUpToZeroOnlyForAStripe` is in code. The tests of forged repairs are as they were.
- **Cost:** A gateway decodes one tiny stripe for each batch. If any holder is silent, lacks a stripe or lies, all holders read the batch twice, or three times if something is wrong, and a frozen one delays each round.
  The second round sends 4 bytes for each part of each holder: 360 for a batch with `mbr`, and 9 kB with `local`. A hostile holder can force the third, which sends that for each stripe. 0.1.0 refuses the call, as it did the folds.
- **Tried to break it:** A second engineer, who wrote none of it, had 0.1.0 write 900 objects of up to 40 kB with `mbr` on real processes, and upgraded. One lost disk cost 1.002 times the optimum, by the status.
  Disks in two sites, with a frozen holder, deletes and a cut site, were rebuilt right too. They did not try a lying holder, or `local`.
- **Failed attempt:** The sums alone, as this entry first proposed, gave 1.079 in the first test. Its heal is a single stripe, so what each batch costs counts in full.
