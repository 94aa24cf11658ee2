# Pieces that had crossed a link were fetched again

**Fixed.** If a helper was away for over a minute, or one link was throttled, repair sent up to twice the bytes that promise 5 allows.

- **How it showed:** With `mbr`, 2.00 for each byte after two helpers paused for 70 s, and 1.73 with one link throttled for 11 minutes, against 1.07.
- **Cause:** A gateway kept paid pieces for one minute, while repair waits for `dead_after`. And batches were booked against the sum of the links' budgets, so they queued on the slow one until their time ran out.
- **Fix:** A gateway keeps pieces for as long as they fit in their share of its memory, until repair has asked for none in `dead_after` and eleven minutes. A link that is slower than the others is booked by itself too, and its batches are cut to fit.
- **Test:** `TestAHelperThatIsAwayForOverAMinuteCostsNoBytes` and `TestAThrottledLinkCostsNoBytesOnTheOthers` in test/budget_test.go; `TestOneNarrowLinkIsNotBookedLikeTheOthers` in internal/healer/core.
- **Cost:** That share of a gateway's memory, 2%, stays in use for longer. If other repairs push a waiting batch's pieces out of it, they do cross again: a few seconds of the links' budget at most, for each absence.
- **Tried to break it:** A second engineer, who wrote none of it, read it for a junk piece that stays kept, and found nothing.
