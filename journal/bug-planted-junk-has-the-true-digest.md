# Planted junk with the true digest took a drained fragment's place

**Fixed.** The true fragment was dropped, and the status stayed healthy. It took a gateway's certificate.

- **Found by:** reading what [an earlier fix](bug-planted-junk-outlives-a-drain.md) left, and then a simulation.
- **Cause:** a move compared only the manifests of what its target already had, once, and with a neighbour's. So junk also stayed if no neighbour had the stripe, if it came during the move, or if the target had every stripe.
- **Fix:** the target holds whatever this leader has not had delivered to the tests of a rebuilt fragment, and discards what fails (`node/vet.go`). A rebuilt fragment replaces what has come since the listing. That takes the place of the healer's comparison and its vote.
  As before, no write-once fragment is discarded: its old holder keeps the true one, and the status warns.
- **Cost:** after a change of leader, a target that has [also restarted](bug-new-leaders-vet-and-starve-repair.md) reads what it has so far once more, and a witness reads a byte of each stripe. Other sites are asked only if no holder in the site confirms it. The call is of the second format, so nothing is vetted before `regrow upgrade finish`.
- **Tests:** the five in test/sim/security/planted_junk_test.go, and `TestWhatReachesATargetBetweenTwoListingsIsVettedUnlessItWasDelivered` in internal/healer.
