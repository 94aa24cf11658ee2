# The first writes of a flood waited for many seconds

**Fixed.** The PUTs of a sudden flood's first seconds took 8 to 10 s on slow disks, and the flood then stored only about 17 a second, where it had stored 56 to 80 before there were verdicts.

- **How it showed:** 200 PUTs a second on 24 slow disks, from an idle cluster. Before every PUT had a [verdict](verdicts.md), the same writes took under 5 s.
- **Cause:** a flood looks like a stall or one client's burst until writes are seen to be late, and all are let in until then. Their verdicts waited for the same disks as the pile, and a write that has committed cannot be given up.
  And the pile was spread over all volumes, so each commit of a disk synced every one of its slots, and took over a second.
- **Fix:** a gateway holds the pile of small coded writes itself, and sends the disks as many as they have lately stored in 1.6 s, or half its floor if that is more (admission/watch.go). In overload one that has been held for that long is refused,
  which wastes nothing. Whole copies are held only behind those. While there is a pile, small coded stripes go to a few volumes at a time, as whole copies always do, and so share their syncs. The same flood now stores about 125 a second, with a p99 of 3.6 to 4.2 s over its first 8 s.
  At 600 a second it stores 100 to 130, with a p99 of 4.1 to 5.3 s over the first 8 s.
- **Test:** `TestTheFirstWritesOfAFloodAreQuickOrRefused` and `TestALargerFloodIsHeldBackAtTheGateways` in test/overload_test.go, and `TestABurstOfWritesGoesToTheDisksAFewAtATimeAndNoneIsLost` in internal/gateway/admission.
- **Cost:** a sudden burst of hundreds of small coded writes at one gateway takes a few rounds to reach its full pace, and so does the pile after a stall. Writes of 4 MiB or more, and parts, are not held.
  A write keeps its place until its commit and verdict end, so a slow catalog group can hold up small writes to the others.
- **Tried to break it:** Two other engineers read it, for a write that is held for ever or counted twice, and found only that last cost. Neither ran anything.
  The tests of overload, stalls and cost were run 5 to 13 times each with it, and kept their margins, but for [a fault in reads](bug-tags-never-come-in-overload.md) that is there without it too.
- **Failed attempts:** nodes put small writes ahead of those that wait, and gateways stored 32 verdicts at once: 7.5 to 8.2 s. Holding the pile alone gave 5.7 to 10.7 s, and no more writes. Sharing volumes alone gave 8 s at 600 a second.
  Counting whole copies too slowed a client with 500 under way until it was refused, in 2 runs of 6. Letting them pass the coded writes hid the overload, and gave up to 11 s.

Changed test: `TestWritesThatAreLetInDuringAFloodAreQuickOrRefused` judges the whole flood again, and wants 56 writes a second where it wanted 10. `TestTheFirstWritesOfAFloodAreQuickOrRefused` would then have been the same test,
so it judges only the first 8 s, with the same limit. The test of which volumes take copies passes `Start` one more argument.
