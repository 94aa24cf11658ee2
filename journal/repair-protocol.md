# One kind of repair job

**Problem.** A dead node, a restarted node, rot, a drain and a new rack all need fragments to appear somewhere, while
clients write to the same volumes. Other stores have a mechanism for each, and their bug trackers are full of the ways in
which those lock each other out.

## Choice: everything is "make this site's slots of this volume complete"

A job seals, lists, rebuilds whatever any of its holders lacks, and swaps. The cases differ only in the moves that the hold names:

| case | moves | what the lists show |
|---|---|---|
| dead node | to a new node | the target has nothing, or what an earlier job left |
| restart | none | usually nothing missing |
| old or empty disk, rot | none, or to a new node if most is gone | the gaps |
| drain, rebalance | to a new node | the same as a dead node, but the plan is a copy |

So resuming needs no log: finished stripes are in the target's list. And the schedule can be a pure function of the present state.

The price is two map updates for each volume of a restarted node, even when nothing is missing. We looked for a catch-up
without a seal and could not make it safe. A write that the old run of the node took, and then lost with its disk, can reach
the other nodes after the comparison, and be acknowledged.

## Options set aside

These were decided on paper, not measured.

- **One sealed flag for a volume.** Two sites that repair the same volume would void each other's work at every swap. Each
  site has its own hold instead, and the volume reopens when the last one goes.
- **The target node drives the job.** It would need the catalog, to learn which stripes are dead, and a node's certificate must
  not open that. It would also be hard to stop in favour of a more urgent volume. The healer lists, and hands out batches of a
  few megabytes. A node keeps no state between them.
- **Nodes send heartbeats.** Then `status` could say "healthy" for a moment after a kill. The healer polls, so `status` can
  poll first, and the poll's latency finds slow nodes for free.
- **The target writes received pieces to disk**, to keep them over a restart. That adds a write for each piece, and does
  not help when the target is replaced. The site's gateway keeps the last 128 MB that came in, which covers both.
- **Each site proposes its own nodes for a new volume.** That is one more call that can fail. Slots have one size, so a count
  of slots from the map is load enough, and any healer can place a volume alone.

## What we got wrong

- We argued that enough sealed nodes to decode always include an honest witness. That forgot that the other sites may have
  swapped and emptied those nodes since the job read the map. The model found the rest of it: see [model.md](model.md).
- Stripes that a job or an audit found dead were freed at once. One may have been replaced a second ago, under a reader.
  They now wait as long as any other.
- A timeout in the node chose dearer plans: see [healing-speed.md](healing-speed.md).
- A job that had to give way waited for its batches under way, however long they took. With the budget cut to 1 kB/s, a volume
  that had just lost a third fragment sat behind its own old job for minutes. The test of repair order found it. They now get five seconds.
- The links' backlog was 4 s of their budget, and a gateway that hung took its share of that with it: once 0.52 of all that had moved, where
  the test allows 0.5. At 2.5 s two runs wasted 0.12 and 0.21, but a budget of 1 MB/s was then left a fifth to a third unused in 9 runs of 58.
  It was 3.6 s for a while, and is 4 s now that [a late gateway is sent nothing](late-or-gone.md#two-thresholds-since-waiting-is-free).
  Under load that still left up to 21% of a small budget unused. We had thought that each link needed a queue of its own. But 4 s of 1 MB/s is only three or
  four large stripes, and each of a link's two gateways has half its budget, so one was often idle. The backlog now stretches, up to three times, until there
  are four batches for each gateway. Unused, in twelve runs each: 0.017 to 0.103 before, 0.010 to 0.023 after. Only the most urgent jobs may stretch it.
- A write gave up on a node after 1.5 s, whatever it would cost to send the stripe again. With five labs on one disk, up to 27% more crossed the links.
  We first guessed that all nodes had stalled at once, and made lateness relative to the others. The log then showed single late nodes. Patience now
  also grows by a second for each megabyte that a site stores, so a paused node can hold a full stripe up for 8 s.
