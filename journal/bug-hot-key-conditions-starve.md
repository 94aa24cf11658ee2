# Conditional writers of a hot key were told that the catalog was down

**Fixed.** With `If-Match: *`, writers of one key starved each other, and got 503 "the catalog cannot be reached" from a sound cluster.

- **How it showed:** 18 of 66 PUTs by 32 writers failed, and the median took 3.4 s.
- **Found by:** a script on real processes.
- **Cause:** Each try required the very version that it had seen, although any would do.
- **Fix:** Such a try may overtake the members of [its round](bug-late-try-on-a-hot-key.md), if the key has an object. A change with another condition opens a round from its second try on, and gets `SlowDown` after 16. Then 213 of 213 succeeded, with a median of 1.2 s.
- **The same elsewhere:** In a versioned bucket, a write that had lost one race kept to the overtaking condition, which fails whenever a second ends. Behind a ledger that was 600 ms slow, 9 of 16 failed. A try now overtakes only if the key has changed since the last (`TestASlowWriterThatHasLostOneRaceIsNotStarvedByOtherKeys`).
- **What remains:** If 16 tries take over 5 s, the answer is still `ServiceUnavailable`. That takes rivals who keep writing the same bytes.
- **Tests:** `TestChangesThatBeginLaterStarveNoWriter`, `TestAChangeThatNeedsAnObjectOvertakesNoDelete` and `TestAChangeWhoseConditionHoldsAndThatAlwaysLosesIsToldWhy` in internal/meta/catalog.
- **Cost:** None beyond that of rounds.
