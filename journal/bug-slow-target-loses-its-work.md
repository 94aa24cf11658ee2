# A slow target was left just as it had been given its slot

**Fixed.** If a repair's target turned slow, fragments that it had just stored could be rebuilt again on another node. That was disk work and time inside the site. No byte crossed a link for it.

- **Found by:** The author, while looking for the cause of [a random failure](random-failures.md#rebuilt-bytes-that-differ-from-the-lost-ones). With four of a site's nodes 2 s slow from the start of a rack's repair, five simulated runs of five rebuilt 5 to 28% more than was lost.
- **Cause:** A [slow target](placement.md#a-target-that-turns-slow) is left if under half of its slot is done, and the job first waits 5 s for its batches. But what was done came from the target's own polls, and those are what is late.
- **Fix:** The decision also counts the batches that the workers have confirmed. Ten runs of the same case then rebuilt nothing twice.
- **Test:** The script `a_slow_target_gets_its_batch` in internal/healer/core. A target with under half of its slot is left as before.
- **Tried to break it:** A second tester only read it, and saw the script fail without the fix.
- **Cost:** None. A slow target is kept in the cases in which it was meant to be.
