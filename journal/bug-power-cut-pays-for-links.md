# Repair paid several times its plan after a power cut

**Fixed.** After every process was killed and restarted, repair sent about four times its plan between sites, all of it for writes that had been cut short.

- **How it showed:** 63 MB crossed where the plan was 18 MB, in three cuts.
- **Cause:** With no holder verified, a torn write cannot be told from a slow one, or from an object that the catalog has lost, so it is rebuilt. Such a stripe lacks fragments in every site, which the worker found out only by fetching pieces. It then planned again, or failed, and what it had fetched was wasted.
- **Fix:** For each stripe that is neither dead nor committed, the healer first asks the other sites which nodes lack it. The batch is planned without those. It waits for a node that gave no answer if doing without costs more, and it is urgent only if it would delay a committed stripe, or the swap of a lost slot. One that cannot be decoded now fails before any byte crosses. Nothing is buried that was not before. The same three cuts now cost 1.001 times the plan.
- **Test:** `TestRepairKeepsToItsPlanAfterAPowerCutOfEverySite` in test/steps_test.go.
- **Cost:** Another site's healer may now make the call `inspect`, for what the nodes' lists say and no more. A gateway of 0.1.0 refuses it, and repair then goes on as before. Torn writes that can be decoded are still rebuilt, and freed later.
- Changed test: the table of who may make each call, in internal/rpc/protocol/access_test.go, has that one more caller. Two tests of `Sift` ignore its new result.
- **Tried to break it:** A second engineer, who wrote none of it, read it for a far gateway that lies and for answers that go stale. They found that an uncommitted stripe on an early page could hold up the later pages of an urgent job. That is mended: `TestAnUncommittedStripeWaitsForHelpersOnlyIfNoOtherWaitsForIt`.
