# A change of leader makes a site's rebuild pay twice

**Open.** No data is at risk.

- **Found by:** a lab of real processes, with the default links and 1.6 GB stored. A site's nodes were erased, and its leading healer was stopped once, when a fifth was back.
- **How it showed:** 600 to 760 MB more crossed the links, which passes promise 5's bound. The figures are bytes for each byte lost.

| sites | healer | meter | bound |
|---|---|---|---|
| 3 | left alone | 1.665 | 1.769 |
| 3 | killed | 2.271 | 1.769 |
| 4 | left alone | 2.496 | 2.644 |
| 4 | killed | 3.536 | 2.634 |
| 4 | restarted gracefully | 3.648 | 2.644 |

- **Cause:** a worker runs a batch in the context of the healer's call, and stores nothing until all of it is made (`node/rebuild.go`). A traced simulation showed the batches under way cancelled at the kill.
  Gateways keep their latest pieces in about 1% of their memory (`gateway/relay/recent.go`). On fast links, the four seconds of budget that are under way do not fit.
- **Test:** `TestASitesRebuildKeepsToItsPlanUnderANewLeader` in test/sim/traffic, marked as expected to fail. With one gateway of 2 GiB in each site it reads 1.63 to 1.72 on three seeds, and the bound is 1.42. Without the kill it reads 1.34.
- **Attempts at a test that failed:** with gateways of 16 GiB, simulations with 12 to 192 MB and budgets of 0.1 to 4 MB/s stayed within the bound. Two with few, large stripes on slow links did not, but the one that was also run without the kill failed then too.
- **Fix:** none has been tried. Workers could finish their batches, but the new leader would have to wait for those, and honour the old one's orders.
