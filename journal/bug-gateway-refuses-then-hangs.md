# Repair waited for a gateway that refused a poll and then hung

**Fixed.** The healer gives up batches that a hung gateway may have taken with it. It did not if the gateway had first refused a poll, as one does that restarts.

- **How it showed:** In a script of the healer's core, the batch was never cancelled.
- **Found by:** reading the code. It was not run on real processes.
- **Cause:** Only the first missed poll was looked at.
- **Fix:** Any poll that times out counts, unless the one before it did too.
- **Test:** the last case of internal/healer/core/testdata/a_gateway_hangs.txt.
- **Cost:** None.
