# A site whose empty nodes start one by one is rebuilt at a higher price

**Open.** The rebuild finishes, but sends more between sites than the plan for a lost site.

- **Found by** simulations that looked for the cause of [an earlier excess](suspicions-settled.md), K70. It has not been tried on real processes.
- **How it shows,** in single runs with `dead_after` at 5 s: with 4+2 fragments and a plan of 2.0, the meter read 2.02 when the nodes started 1 s apart, 2.63 at 4 s and 2.52 at 12 s.
  With 10+2 and a plan of 2.5, once all the nodes counted as dead, it read 3.40 when they started 50 ms apart, and 4.00 at 1 s. These sites held 15 MB or less. Only what is rebuilt before the last node starts should cost more.
- **Cause,** by the counts after each start: once the others count as dead, the first node is filled alone, then the next. Together those repairs send more than one for the whole site.
- **No fix was tried.** The healer waits for the others only after a node returns with its data. To wait after an empty one too [held up urgent repairs](blackouts.md).
- **Test:** `TestASiteWhoseEmptyNodesStartOneByOneKeepsToItsPlan` in test/sim/traffic is marked.
