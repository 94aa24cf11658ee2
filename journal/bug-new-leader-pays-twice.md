# A change of leader makes a site's rebuild pay twice

**Fixed.** No data is at risk.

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
- **Test:** `TestASitesRebuildKeepsToItsPlanUnderANewLeader` in test/sim/traffic. With one gateway of 2 GiB in each site it read 1.63 to 1.72 on three seeds, and the bound is 1.42. Without the kill it reads 1.34.
- **Attempts at a test that failed:** with gateways of 16 GiB, simulations with 12 to 192 MB and budgets of 0.1 to 4 MB/s stayed within the bound. Two with few, large stripes on slow links did not, but the one that was also run without the kill failed then too.

## The gateways' part

A gateway booked room for a piece when it was asked for, so a long queue pushed out all that had come. And it went on fetching the whole queue for askers that were gone, though it could keep little of that.
Now a piece takes room once it has come, and a fetch outlasts its asker only if it is among the next to be answered (`TestWhatHasBeenPaidForOutlastsALongQueueOfAskersThatDie`).

| the test above, with a plan of 1.33 and a bound of 1.42 | meter |
|---|---|
| before, three seeds | 1.63 to 1.72 |
| **the fetches that are next go on, up to half of the room;** three seeds | 1.34 to 1.42 |
| none goes on if those under way exceed a quarter of the room; five seeds | 1.41 to 1.51 |

The second is simpler, but throws away what is half sent.

## The workers' part

Batches that were partly fetched, or waited for their witnesses, could still hold more than the gateway keeps. In a trace they held 20 MB, beside 18 MB of room, and the test passed on some seeds only.

| option | why not, or why |
|---|---|
| Book the links only as far as the gateways keep | Not built. Their room is 0.02 s of a real site's budget. |
| Workers finish their batches without a healer | Not built. Holders would have to honour the orders of a leader that is gone, and a batch that is cancelled on purpose would go on using the links. |
| **Workers keep what they have made, and polls name it** | No order outlives its leader. It also serves when a holder restarts, or a job gives way. |

A worker keeps each stripe that came out right from other sites' pieces, for two minutes, in the memory for batches (`node/kept.go`). Any batch that needs that memory takes it.
The leader sends those stripes to that worker again (`healer/core/kept.go`), which tests them as if they had just come, since the witnesses of the first try may have been cut short. What is only partly fetched is the latest, and so is what the gateways keep.
Polls name them from `regrow upgrade finish` on.

## A second chance for half-fetched stripes

The test still had no margin: after [other changes](late-site-rebuild.md#from-three-times-to-twice) it failed on one seed in six. A trace of the pieces that crossed twice showed two causes, of up to 4 MB each.
The first step of a half-fetched stripe was pushed out by pieces of stripes that were already installed. And a relay went on fetching for an asker that had gone, whose stripe the new leader then sent by the other relay.

| for a bound of 1.42 | meter |
|---|---|
| before those changes, six seeds | 1.34 to 1.40 |
| after them, six seeds | 1.34 to 1.45 |
| A stripe's pieces get a second chance while its latest piece is not its last; twelve seeds | 1.34 to 1.43 |
| **Each piece gets one, unless an asker has since been given its stripe's end;** twelve seeds | **1.34 to 1.38** |

The first of those gained nothing. By reading, the witnesses' small pieces come last, and so every stripe seemed unfinished. The relay's waste remains: it cannot tell an asker that gave up from one that died and will be back.
