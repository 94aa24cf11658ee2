# A read waited out each silent node

**Fixed.** When ten nodes in two sites fell silent at once, a large GET that began just then took 30 to 60 s, and held up later ones. It gave the right bytes.

- **Found by:** testing on real processes, with nodes paused.
- **Cause:** a helper is late after a time that follows the recent calls, and a call that times out counts as one of those. Many silent nodes so raised it to its ceiling of 15 s. Only a patient read watched the probes that would have shown them gone.
  The calls also queued for a relay's memory, so one round took up to 55 s. And a read went by the healers' view from when it began.
- **Fix:** once that time passes a probe's limit, any read also ends its wait when the probes find the node gone. And each further round takes the healers' latest view.
- **Measured,** in virtual time, for the slowest of four reads in three trials: 27 to 61 s before. With the probes alone 7 to 15 s, and with both 7 to 10 s, on two seeds. On real processes the slowest of four trials took 8 s.
- **A wrong guess:** that the stale view was the whole cause. With only that mended, the real processes still took 31 s.
- **Tests:** `TestAReadDoesNotWaitOutEachSilentNode` in test/sim/outage, and `TestAReadAsksNoNodeThatWasCalledAbsentSinceItBegan`.
- **Cost:** a few more probes while reads are slow.
