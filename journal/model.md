# Modelling the protocol

**Problem.** Writes, repair and reclaim race in more orders than tests can force. [model/](../model) has spin try all
of them, for a small volume. It was written from the healer's code, by someone who had not written that.

## The flaw that it turned up

To model a repair, one has to say which map it works from: the one at its start. So the nodes that it lists in other
sites may have been replaced since, and have dropped their slots. They still answer, take the seal, list nothing, and
counted as witnesses. If every site drains a volume at once, as when the hardware is renewed, the slowest site has no
witness of its own. It would see an empty union, swap in empty nodes and drop the full ones, with no failure anywhere.
The audit compares only inside a site, so nothing would notice.

We saw this while writing the model, and spin then confirmed it (`WITHOUT_WITNESS_GUARD`). We have not reproduced it on
real processes. Three fixes were weighed:

- Read the map afresh for each page. That narrows the window, and a paused healer still falls through it.
- Compare the nodes at the swap. That misses a slot that moved away and back.
- **Record the epoch of the last move, and void a swap that listed before it.** Exact, and one field. When two sites
  repair one volume, the second lists it once more, and finds its work done.

## Keeping the search small

The first version took 16.5 million states and 63 s for three healers with no fault, and most other bounds did not
finish in 100 s. Four cuts, none of which hides a violation, brought that case to 353,000 states:
stop at a tombstone, since it forbids the commit; leave out the delete, which only ends the obligation; let like sites
seal in order; and track recorded boots only where a new leader could read them.

| healers | seals | restarts | takeovers | states | |
|---|---|---|---|---|---|
| 1 | 3 | 2 | 0 | 982,246 | in the test |
| 1 | 2 | 1 | 1 | 1,300,725 | in the test |
| 3 | 3 | 0 | 0 | 352,897 | in the test |
| 2 | 3 | 1 | 0 | 5,201,418 | in the test |
| 1 | 4 | 1 | 0 | 1,483,622 | by hand |
| 1 | 2 | 2 | 1 | 4,182,429 | by hand |
| 2 | 4 | 0 | 0 | 2,296,818 | by hand |
| 3 | 3 | 1 | 0 | 13,627,437 | by hand, 2 GB |

None has a violation. `go test ./model` takes 16 s, and 44 s of CPU, with its ten counterexamples.
