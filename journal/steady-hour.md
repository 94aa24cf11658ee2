# The target's load for an hour, on a billion records

## The question for separate machines

Do real S3 clients get 2,000 PUTs, 2,000 DELETEs and 9,000 GETs a second for an hour, with skewed keys, every answer checked, a ledger killed and a rack healing, and does nothing grow?

One machine cannot answer it. The writes and reads alone took [75 cores](real-machines.md), with no deletes and no packing.

**Not with ledgers of eight virtual cores.** No answer was wrong in 33.5 million requests. But at the full rate 3 to 30% were refused, by how much background work ran, and pruning never caught up.
The run found several ceilings, and most were lifted while it went on. So it is one hour of several builds and two rates, and every figure is from a single run.

## The set-up, and what was not real

There were 57 virtual machines with 279 cores, in four sites 30 ms apart. A site had eight racks of three nodes, three gateways, a healer and a client. Each of five ledgers had a machine of 8 cores, and a `memory` of 12 GiB.
Sixteen processes of `regrow bench steady` sent objects of 4 KiB, with scattered deletes, and tried each request once. A quarter of them used the gateways of all sites.

Each ledger began with **1,006,632,960 objects and as many references,** written as sorted tables in seven minutes. The clients' keys fell evenly among those.

- **The billion had no fragments,** and no client read or deleted them. Their records were alike, and took 14 bytes where real ones take over 100. So most of the store was in the page cache.
- **Hours were cut to minutes.** Packing and freeing began after 30 s, marks were kept for 5 minutes, the log of releases for 8, and a thin pack waited 30 s.
- **The disks did not seek,** and the network was tunnelled on the machines' own cores. The hosts took 10 to 50% of some machines' time, and which ones kept changing.
- **The clients' own objects were few:** at most 600,000. The benchmark forgets an object whose delete has failed, so some processes were left with about a hundred. Many objects were thus deleted before they were packed, and few were packed again. At the target each is moved four times.
- **The marks of deleted keys** stay until `references` has made two passes, which takes longer than an hour. They were not seen to level off.

## The hour

Times are the median process's median and 99th percentile, in ms. The backlogs are the ages of `free` and `prune`.

| minutes | rate | what else went on | failed | GET | DELETE | backlogs |
|---|---|---|---|---|---|---|
| 0 to 9 | full | two of the four fixes below; the first checkpoint; pruning rested after a failure | 8.7% | 113, 594 | 416, 1,103 | `free` four minutes behind |
| 9 to 14 | full | pruning too | 26% | 133, 677 | 452, 1,339 | both grew |
| 14 to 18 | half | the same, catching up | 6.5% | 95, 551 | 362, 1,014 | neither shrank |
| 19 to 26 | half | a ledger erased; a limit on bulk reads | 1.1% | 77, 381 | 294, 793 | neither shrank in the worst site |
| 27 to 29 | half | a rack destroyed; all fixes, and no such limit | 8.9% | 89, 664 | 388, 1,246 | `free` shrank |
| 32 to 38 | full | pruning paused | 12% | 124, 617 | 468, 1,179 | **`free` level, under a minute** |
| 38 to 41 | full | the patrol and `references` too | 6.1% | 131, 593 | 455, 1,136 | the same |
| 41 to 44 | full | packing too | 3.2% | 76, 418 | 304, 748 | |
| 44 to 47 | full | all of them resumed, and catching up | 30% | 117, 680 | 495, 1,299 | `free` 1.5 minutes |
| 49 to 60 | half | all running | 3.7% | 81, 619 | 314, 989 | `pack` and `free` level; `prune` an hour old |

Nearly all failures were `SlowDown`. The rest came of our restarting ledgers and a gateway. An earlier run, on 17 million records, had 0.4 to 1.4% refused in most minutes at the full rate, but neither freed nor pruned at that rate.

- **The rack** was healed 28 s after it counted as dead: 1.1 GB, with no repair byte between sites.
- **Memory was level.** A ledger stayed at its limit of 10.3 GiB. Gateways stayed under 1.2 GiB, nodes under 350 MiB and healers under 100 MiB. A ledger's disk grew from 15.1 to 17.3 GB, with up to 1.9 GB of its own log.
- **The first checkpoint** of 14 GB took about 13 minutes under the load.
- **The erased ledger** fetched that in 95 s, and verified two billion rows in 230 s on eight cores. But the checkpoint was by then 25 minutes old. Replaying ran at 0.9 to 2.1 times the live log's pace, so it caught up only 45 minutes after it was erased, when the load had ended. **At the full rate it hardly gained at all,** and a real archive may have nine hours of log to replay. It now [clones a peer's store](cloning-a-store.md).

## Freeing could not keep up

In the first run `free` aged by 0.9 s each second, and the nodes filled with copies. Benchmarks had given 5,300 burials a second, but their ledger was idle and their stripes had one object each. There were four causes.

| cause | change | a healer's pace, as a multiple of the log's |
|---|---|---|
| A busy ledger holds each of a healer's reads until all that it has applied is on the nodes. A dead pack took 75 reads in a row. | The reads do not wait. One more, at their end, waits for all that they have seen. | from 0.15 to about 0.5 |
| Each stripe with over eight objects took three calls of its own, in turn. | A batch's stripes share full calls of 124 keys. | about 0.7, now on the billion |
| **A healer that was behind found a pack vacant at every page that named it,** and looked up its thousand owners each time. So being behind put it further behind. | A stripe is released only at its last entry. | not measured alone |
| Every page counted each pack's vacancies anew, sixteen stripes to a call, and paid all the waits for a few hundred stripes. | Up to eight pages are judged together, in full calls. | 1.8 to 2.3, behind half the load |

**The wait comes before the burial.** The burial's own write would have done for erasing. But repair takes even a tombstone that is not on the nodes yet to mean that the delete will last.

Smaller changes, none of them timed alone:

- One failed step made `references` rest for a day, and pruning for ten minutes. Both happened when the ledgers were restarted. A job now goes on after a minute.
- A ledger that loads a checkpoint verified it on a quarter of its processors, and copied each row.
- Vacancies and the queue's rows are written when a condition fails, so they were not prefetched. That was a quarter of the time of the thread that applies the log.
- The lowest ledger both stores the checkpoints and stores everyone's segments. It now leaves the segments to a prompt peer meanwhile. That did not happen in this run, probably because all of them counted as late.
- Packs are made in bursts, so one of pruning's readers got all the dead ones. They are now dealt out.

## What lost

**A limit on a ledger's bulk reads** (90bad4f4) let a third of its processors serve the background jobs. At half the load, refusals were 6.5% before it, 1.1% with it, and about 4% after it, though other things changed too.
But the healer that shared its ledger with pruning then only just kept pace, where it made 1.8 without. On a small ledger with a real SSD, two reads at once would be too few for good. It moves the shortage and does not end it, so it was taken out.

I also guessed that the patrol of the billion was the ledgers' extra load. Pausing it alone did not lower that.

## What stands in the way

**One loop applies the log, and on these machines it is nearly always busy.** It unpacks, prefetches, runs, saves and publishes a batch, one step after another. A ledger with no clients took two cores for the full load, which is 300 µs for each transaction, and later one more to compact the last level.
One with clients took 4.5 of its 8, and the tunnel over one more. Every commit and every lookup waits for that loop, so a delete took 300 to 470 ms where the links explain about 175. Gateways then [refuse](overload.md) requests.

| of a ledger's processor time, in one profile | |
|---|---|
| reads for the clients and the jobs, of which the healer's are the largest part | 21% |
| gRPC and its goroutines, beside those | about 20% |
| compacting the last level | 20% |
| prefetching | 15% |
| unpacking and running the transactions | 12% |

Nearly half the time of those reads comes after Pebble has met a key's tombstone, when it goes on through the lower levels. Built without cgo, it also makes a new zstd decoder for each block, which was a third of all bytes allocated.
The loop was [shortened later](apply-loop.md). The run has not been repeated.

**Pruning has no margin at that latency.** It cleared 2,650 marks and 5,000 references a second, in pages of 8,000 marks that each take three writes in a row. The full load makes about 2,700 marks a second: a receipt for each delete, and a tombstone for each stripe.
Trimming the log of releases takes further time. It still runs in one gateway. More would not help here, since its writes wait for the same loop. The goal of 4,000 objects a second is not shown.

The status's count of `prune` swung between 4.0 and 6.7 million while that job was paused. Its samples are too few for bursts.

## Scattered deletes

The goals were at most 1.9 times the live data, and one repacking for each object. [A calculation](catalog-ceilings.md#how-often-an-object-is-packed-again) had found that they exclude each other. This is the packer's own rule, run on 50 packs whose objects live 58 days on average (`scattered_test.go`):

| packed again when this much is deleted | space | moves |
|---|---|---|
| **a quarter, as now** | **1.844** | **2.97** |
| two sevenths | 1.887 | 2.48 |
| three tenths | 1.905 | 2.31 |
| a third | 1.947 | 1.99 |
| a half | 2.216 | 0.99 |

That agrees with the calculation. These leave out labels, which add 1.2% to objects of 16 KiB, so two sevenths would pass 1.9 for those. A quarter stays.
Packs of four objects would meet both goals, by calculation, since the luck of single deletes then counts. But each object would lie on eight disks.
