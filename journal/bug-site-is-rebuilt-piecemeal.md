# A site whose empty nodes started one by one was rebuilt at a higher price

**Fixed.** The rebuild finished, but sent more between sites than the plan for a lost site.

- **Found by** simulations that looked for the cause of [an earlier excess](suspicions-settled.md), K70. It has not been tried on real processes.
- **How it showed,** in single runs with `dead_after` at 5 s: with 4+2 fragments and a plan of 2.0, the meter read 2.02 when the nodes started 1 s apart, 2.63 at 4 s and 2.52 at 12 s.
  With 10+2 and a plan of 2.5, once all the nodes counted as dead, it read 3.40 when they started 50 ms apart, and 4.00 at 1 s. These sites held 15 MB or less.
- **Cause:** once the others counted as dead, the first node was filled alone, then the next. Together those repairs sent more than one for the whole site.
- **Fix:** a job that needs the links, and has no nodes yet for some lost slots, waits for `dead_after` from the start of the last empty node (`healer/core/returning.go`). At 4 s apart the meter now reads 2.01 to 2.03, on three seeds.
  An earlier wait after empty nodes [held up urgent repairs](blackouts.md), because it counted the dead as coming back with their data. This one counts them as lost, and no urgent job waits.
  Each node counts once until no repair is left, so one that keeps restarting cannot prolong it.
- **What it leaves:** nodes that start more than `dead_after` apart are filled as they come. Nothing then says that more will follow.
- **Wrong guess:** the first form waited only if two repairs, of the slots that have nodes and then of the rest, were dearer than one. With two nodes of six they cost the same, but the rest did not come at once either. It read 2.25 to 2.46.
- **Test:** `TestASiteWhoseEmptyNodesStartOneByOneKeepsToItsPlan` in test/sim/traffic.
