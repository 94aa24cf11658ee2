# Repair of 0.1.0's small stripes passes promise 5

**Open.** The repair of stripes that 0.1.0 wrote, if they are under about 1 MB and need another site's help, sends more between sites than promise 5 allows.

- **How it showed:** By arithmetic, from the [fix for forged repairs](bug-old-stripes-have-no-proofs.md) of such stripes. That fix is kept, since a wrong answer is worse.
- **Cause:** Every holder in the other sites is asked for its folds, by the stripe's full name. That is about 1.2 kB for each stripe with `mbr`, and 10 kB with `local`, however small the stripe is.
- **Why it is open:** The folds of a whole batch could be added up into one, and taken apart only if it does not fit. Holders that lack some of the stripes make that harder. It was not attempted.
- **Test:** `TestRepairOfAStripeWithoutProofsKeepsPromise5` in test/bug_old_stripes_exceed_promise_5_test.go, which is expected to fail.
