# What a rule removed during a pause was missing from the access log

**Fixed.** Up to 1,000 erased objects had no entry, and the log showed no gap.

- **Found by:** a tester (a model), on real processes.
- **Cause:** a pause cancelled removals that were already with the ledgers. They applied, and only those that were answered were logged.
- **Fix:** a removal that has begun is seen through, within the catalog's own time limit. One that still gets no answer is logged with 503, as a client's delete is. A gateway that stops keeps its logbook open until its jobs have ended.
- **Tests:** `TestRemovalsThatAreUnderWayAtAPauseAreReported` and `TestARemovalThatGetsNoAnswerIsReportedAsInDoubt`.
- **Cost:** if the ledgers do not answer, a pause or a gateway's stop waits for the catalog's time limit.
