# A part that was sent again could hide the loss of its stripe

**Fixed.** The log of releases names the stripe of a part that is replaced or unused, although other parts may share that stripe. If the catalog lost the object within a day, the stripe counted as deleted. It then raised no warning, and a forged move dropped it at once. No release had this.

- **Found by:** A tester of [the fix that caused it](bug-forged-move-erases-thinned-object.md), and a second reader, by reading.
- **Cause:** The search of the log took every entry for a whole stripe's. So did the leader's memory of what was released during a move.
- **Fix:** The search leaves out stripes that parts share, which their ids show. The leader remembers only what the catalog has then called dead.
- **Test:** `TestTheLogDoesNotExplainTheLossOfAStripeThatPartsShare` and `TestAReleaseDuringAMoveIsRememberedOnlyIfTheStripeIsDead` in internal/healer/reclaim.
- **Tried to break it:** A tester read it and found nothing. One run on real processes deleted 40 multipart objects while three nodes of a site were off, and restarted the healers, with no warning or wrong answer.
  Only half of a volume's holders in that site were off, so it may not have reached the changed code.
- **Cost:** For such stripes, only the leader's memory explains a delete. Without it they are treated at once as others are [after a day](bug-long-missed-deletes.md): former slots stay for `grace_period`, or there is a false warning. An entry does not say whether it is for a part or for the whole object.
