# A gateway whose clock was a little behind could not write a hot key

**Fixed.** If a gateway's clock was half a second or more behind the others', its writes of a key that they kept writing lost every race, and failed. Clocks may differ by 5 s. No data is harmed.

- **How it showed:** With a clock 0.5 or 3 s behind, and a rival that began before each try, 8 tries were not enough. With 0.25 s they were. It was not tried on real processes.
- **Found by:** a second reading of the tests that [the rounds](bug-late-try-on-a-hot-key.md) had changed. `TestAHotKeyWithVersionsStarvesNoWriter` has those clocks, but its rivals no longer wait for a round. So no release has this bug.
- **Cause:** A round's end is dated by its opener's clock, and read by each rival's. To them it had ended before it began, so they did not wait.
- **Fix:** a round that seems to have ended within the last 10 s is waited for as if it had just begun.
- **Cost:** the first write of a key after a race on it may wait half a second for a round that is over. It then removes the round.
- **Test:** `TestChangesThatBeginLaterStarveNoWriterWhoseClockIsBehind` in internal/meta/catalog.
