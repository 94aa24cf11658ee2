# A narrow node delays a write well after the fault began

**Open.** One node's port is narrowed to 20 kB/s. The goal is that clients feel that for three seconds at most, but a later PUT can still take three seconds. No request fails.

- **Found by:** `TestClientsFeelOneSlowPartForThreeSecondsAtMost`, once other changes had moved its usual seed's schedule. Of seeds 0 to 4, it misses the goal on seed 0. The code of 0.3.0 misses it likewise on seed 4.
- **Likely cause:** polls are too small to show a narrow port, so only a client's large write finds it, whenever one first goes there. On seed 0 the healer said nothing of the node for nine seconds. That write was not traced.
- **A lead:** gateways are now sent trials of some size. Nodes are not, and there are many more of them.
- **Test:** `TestANarrowNodeDelaysNoWriteAfterThreeSeconds`, which fails on seed 14 alone of 0 to 26. On most seeds the first writes to meet the node wait longer still, once for 30 s. The goal counts only the seconds in which such requests begin.
