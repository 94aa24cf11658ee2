# A part that was given up could replace a later one

**Fixed.** If an UploadPart stalled on its way to the catalog, and its client hung up and sent other bytes under that number, the first could still replace them. The completion then got `InvalidPart`.

- **Found by:** the author of the fix for [clients that had hung up](bug-closed-request-lands.md), by reading.
- **Cause:** A part's commit compared nothing with the part that it replaced.
- **Fix:** It requires the part that it saw, or none. A second try first looks at the client's connection again. So a part no longer replaces one that it has not seen, and needs no second step to release that.
- **Test:** `TestAPartThatIsHeldUpReplacesALaterOneOnlyIfItIsStillWanted` in internal/meta/catalog.
- **Changed test:** `TestWhatAChangeReplacedIsReleasedHoweverLateItIsKnown` had a part replace one that it had not seen, which cannot happen now. The part now loses that race, and wins with a second try whose answer is lost.
  The test demands the same: the same errors, and that exactly the other part is released.
- **Tried to break it:** A second tester raced 472 uploads of the same parts on real processes, with clients that hung up and gateways that were paused. All 59 objects read back as their last part. In the run that looked at the disks, none of their stripes was left after the deletes. With eight clients that sent one part without pause, 5 of 86 got the 503 named below. The changed test was read and is as strict. It and the new one fail without the fix.
- **Cost:** One more round trip for each race that a part loses. If others replace that very part without pause for 5 s, a distant gateway may answer 503.
