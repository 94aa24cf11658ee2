# An upload was completed although its parts were lost

**Fixed.** If more holders than the code tolerates lost a part before its upload was completed, the client got 200 for an object that could not be read, and might then delete its own copy.

- **Cause:** A completion went by the parts' records alone. [A long PUT](bug-put-outlives-its-stripe.md) already asked the holders.
- **Fix:** The completion asks them too, while it stores its trace. A part that too many say they lack gets `InvalidPart`, and the upload stays open. One that can be read only if dead nodes return gets 503.
- **Not chosen:** To ask before the trace is stored would add a round trip between sites to every completion.
- **Not covered:** A node that does not answer within half a second, and is not [known to be down](bug-completion-beside-down-holders.md), counts as having its fragment. Nodes answer from their index, so rot goes unseen.
- **Test:** `TestAnUploadIsNotCompletedIfAPartOfItWasLostMeanwhile` in test/sim/outage.
- **Cost:** One small call to each site for every 4,096 extents, and a lookup on each holder. A completion waits up to half a second for a site that hangs.
