# A busy node, or a sick one?

**Problem.** On capped disks an overload fed itself. Gateways wrote thousands of stripes again because a node was late, healthy disks were called hung,
and repair starved. Every remedy for one bad node adds work, and we applied those remedies to nodes that were only busy.

## Who judged peers

| where | what it did | now |
|---|---|---|
| `object`: `suspects` | Reads and writes avoided a node that was late for a read. | `health.Table`. Only reads avoid it, and only from the budget. |
| `object`: `failedWrites` | Writes avoided a node that failed one. | The table. |
| `relay`: two timeouts for writes, and 5 s more if most nodes were late | The stripe was written again. | Gone. |
| `relay`: a probe for each late write | | Shared by all calls that wait for the node. Its answer says whether the disk has stalled. |
| `relay`: whether a gateway answers, since when it is late, a timer for each call, and 5 s of avoiding a cache owner | | The table, and one `guard` for calls to nodes and to gateways. |
| `gather`: four timeouts, in gateways and in nodes | | The table. |
| the healer's `Peer` | Fixed limits of 2.5 s, and a latency that included the disk's queue. | Limits that follow the group, and a latency without the queue. |
| the status's roll call | A fixed 1.5 s. | Up to 3 s more while the gateway's peers are late. |
| the core's `spare` | | It stays. It takes the state from `Peer`, and otherwise evens out the queues that the core itself has booked. |
| a node's `hungAfter` | | It stays. It answers the node's own health endpoint, and has no peers to compare with. |

The healer did not get a `Table` as well. It had one for an hour, but its `Peer`s already are its table. We had expected the code to shrink, and it grew by about 370 lines.
The ways that went were short, and the budget, the queue's share and the limits that follow the group are new.

## The disk's queue

Clients' calls went to the disk at once, up to 1,024 of them. A slice of repair waited 100 ms and then went in behind them all, so its share fell with every client.
Nothing could be dropped, and a seal waited behind the whole queue for each of its accesses.

| option | |
|---|---|
| Stop clients, wait until the disk is empty, and then give repair its time | Weighed on paper. One slow sync on a shared file system would stop every read meanwhile. |
| Let in fewer calls on a slower disk | The same: a few slow syncs would fill the places. |
| **32 calls at the disk. A slice goes in behind them, and clients then wait until repair has had its share of that time** | Chosen. The share is within a point of 20, 33 or 50% with 2, 10 or 500 clients (`TestRepairKeepsItsShareHoweverManyClientsThereAre`). |

With that alone, the first fragments of a death under overload came after 17 s. Beside a call for repair only four of the clients' are now let in. With that and the
change to hedges below, it was 10 s.

A disk's latency is now each call's time divided by its place in line, or by the calls that ended meanwhile if those are more, so a long queue does not make a node slow. And writes that share a commit all end together, which looked
like a stall. Each slot's sync now counts as progress.

## The budget

It is counted in calls to disks, since going round one node turns one call into ten. Each call earns a tenth of one. `x/time/rate` earns by the clock alone, so we wrote the few lines ourselves.
A node that is down or that its healer calls slow is gone round for free. Writes may overdraw, so that hedges do not delay a write that meets a dead node.

**Our first form asked before a read and charged after it.** In a sudden overload thousands of reads had been allowed before the first was charged. Five seconds of reads at about the disks' limit
then took 26 s to serve, with a p99 of 22.6 s. Charged at the moment of going round, they took 9.8 s, with a p99 of 6.7. A read that is refused asks the same node again, and waits.

## What it did

In virtual time on modelled disks at a quarter of their speed, before gateways [refused any request](overload.md). Single runs of `test/busy_test.go` and `test/silent_test.go`.

| | before | after |
|---|---|---|
| a few hot disks for 10 s: volumes opened, stripes written again | 45, 64 | 0, 0 |
| the same: read and write p99 | 25.7 s | 9.0 s |
| reads at the disks' limit for 20 s | some failed for want of fragments | none failed; 1.11 accesses each |
| a node dies under overload (900 reads a second after, 1,200 before) | never repaired; 19 of 31 healthy nodes dead or flapping, and 2 hung | replaced 14 s after its death |
| a disk at full speed hangs under a 60 MB PUT | 11.2 s | 2.1 s |
| a node falls silent under one | 2.1 s | 1.9 to 2.0 s |
| a rack does, in site a, b or d | 5.1, 3.4, 3.8 s | 3.0, 3.3, 3.9 s |

**The rack misses the goal of 3 s.** Every volume has a node in it, so the write waits until the healer has found them absent, after 2.5 s, and some site has opened volumes without them.
A healer could open those as soon as a poll is late. We did not try that, since it would open volumes for late polls again.

**A wrong guess.** A hung disk held small PUTs for 3.05 s, where the old timeout took 1.9. The write hung in the witness's file, which the queue did not see. It does now.
That left 3.7 s in three runs of 24. Writes that gave up waiting for that file ended their calls, and the queue took that for progress.

## On two cores

91 processes on two cores (`taskset -c 30,31`), while the rest of the machine was busy. A log of every poll showed what no average does. Even before any fault the median answer took 10 ms,
but within ten seconds the median node had once taken 0.9 s. Under a heal those were 0.3 and 3 s. Nodes were found absent, volumes were opened without them, and each of those had to be sealed and
listed at the next absence.

| limit for a poll or a probe | `TestBenchHeal`'s command: time, stripes written again, volumes opened |
|---|---|
| twice the mean and six deviations, as for reads | stopped after 200 s; 305; 1,267 |
| five times the median of the peers' recent worst, up to 10 s | 110 s; 89; 227. 83 s; 34; 124. Under a profiler: stopped after 200 s; 354; 607 |
| **the same up to 30 s, growing while the poll waits**, and with gateways that refuse requests | 70 s; 8; 104. The test itself then passed in 131 s, with 1.218 bytes between sites where 1.228 are allowed |

The price: while most nodes are seconds late, one that falls silent is noticed that much later, up to 30 s. One that refuses connections is still noticed at once.

`TestPromisesHoldUnderFaults`'s commands, once each with the final code. Their faults account for some of the rewrites and volumes.

| seed | breaches | longest wait to heal | stripes written again | volumes opened |
|---|---|---|---|---|
| 1, before | not healed 3 minutes after the first of two rounds | | 1,202 | about 1,300 |
| 1 | none | 74 s | 403 | 420 |
| 2 | none | 68 s | 358 | 388 |
| 3 | none | | 293 | 249 |

Seed 1 failed three times on the way. The last time no poll had failed for four minutes, but the status's own roll call still called a few nodes silent.
That run also showed writes leaving the busiest node whenever its healer called it slow. A slow node is at work, so they now wait for it.

Two cores are still too few for this load. From 11 to 15% of the requests failed or was refused, faults included, and reads took seconds.

## Disks that are all slow

With slices of 6 MiB, `TestStatusNamesSaturatedDisksAndKnowsWhenTheyWillBeDone` failed in 6 runs of 24. Its disks are all 40 times as slow as usual, so a slice and a sync can take over 2.5 s.
Working disks were called hung up to 94 times in a run, and a heal of 20 s took two minutes. The limit grew with the peers' late *answers*, but not with their disks' long *calls*.
It now follows both. Only a stall that has ended counts, or disks that hang together would excuse each other. In 32 runs of the unchanged test no disk was called hung, and all passed.
