# Forged moves of slots could have other sites erase data

**Fixed.** With one healer's certificate, a thief could have every site drop the fragments of a write that was then acknowledged, or both copies of a stored slot, by saying in the cluster map that slots had moved.

- **How it showed:** A move was forged during a long PUT, which then succeeded with none of its first stripe's 12 fragments left. In another run a slot was swapped back and forth between two nodes, and after 16 swaps both had dropped it. The status stayed healthy.
- **Cause:** A former holder dropped a slot if the new one listed all its stripes that something referred to. Nothing refers to a write that is under way. And the new holder promised to keep its slot only if that had write-once stripes.
- **Fix:** A stripe that only the former holder has must be recorded as dead first, which fails its write. The new holder always makes its promise, before it is listed. An order to drop a slot names the slot's digest, so one that has been written to since stays.
- **Test:** `TestASwapForgedDuringAPutLosesNothingAcknowledged` in test/stolen_healer_test.go, `TestAHolderVouchesBeforeItIsListedEvenWithNoWriteOnceBucket` in internal/healer/reclaim, and `TestASlotThatWasWrittenSinceItWasFoundNeedlessIsNotDropped` in internal/node.
- **Cost:** One more call for each slot that is dropped, and a tombstone for each deleted stripe that a returning node still has. A poll has a new field, which 0.1.0 ignores.
- **Tried to break it:** A second engineer, who wrote none of it, forged 120 swaps back and forth in virtual time, which erased nothing. But verdicts [could still be dropped](bug-forged-swap-erases-verdicts.md) in this way.

Changed test: the stand-ins for nodes in `TestASlotIsDroppedOnlyWhenItIsSurelyNeedless` and `TestAStrayStaysIfItMayHaveTheLastOfAWriteOnceStripe` now answer the call for that promise, and the proxy of test/races passes it on.
