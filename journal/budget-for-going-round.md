# One budget for going round, and a process's own stops

## The problem

On [1,200 real nodes](where-the-time-goes.md#the-question-for-separate-machines), a fifth of them starved by their hosts, 5 to 97% of requests were refused. Every row of `bench slow` had one slow part, and passed.
So we added `many-starved=STOP`: at any time a fifth of all nodes and gateways are stopped for 30 to 80% of the time, and every 10 s it is others. Clients stay with their gateways.

At the peak load, in 15 s, that row had requests refused, sound sites called late, and up to five times the usual volumes. By reading, it is worse at full size: with 5% of the nodes called slow, a few volumes in 50 have none by chance, and those took *all* writes.

## What changed

| change | the rule |
|---|---|
| **One budget** | A gateway earns a tenth of the calls that its cheapest plans make, and 20 a second. Hedges of the log, rewrites, trials, reads round slow nodes and hedges of reads are paid in that order. Each may run ahead by a burst, and what writes earn pays for no reads. Going round a node that was called slow had been free, and its extra calls had earned hedges. |
| **Writes stay spread** | Verdicts choose among volumes only while those left have a slot for every third node. Otherwise only lasting verdicts count, and then none. |
| **New volumes need a lasting verdict** | One batch is opened at once, since a slow rack must be left within 3 s. While more than the usual number are open, only a verdict of 30 s opens others. |
| **A gateway's own stops** | It sleeps 20 ms at a time, and sees how late it wakes (`health.Stops`). No peer is late unless it is well above the longest such stop of the last 3 to 6 s. Admission's clock stands still in a stop. |
| **Others' stops** | Gateways give their longest stop in each answer to a probe. Calls leave those well above the middle one. The stop that an eighth of them have is added to a request's allowance, up to 1 s for each pass. |
| **A node's own stops** | It has that pulse while its disk has calls. A call of which over an eighth was a stop says nothing of the disk. The stop cannot be taken off, since the disk may have worked meanwhile. Only a unit test shows this. |
| **A spell is one relapse** | The hold doubles only if it had run out. A starved peer relapsed many times in one spell, and stayed slow for up to two minutes after it. |
| **The route is pure** | `placement.Route` decides, and the gateway gives it the time and opens what it asks for. A run before and after that change had the same figures. |

## What it gains

In virtual time, with 64 nodes and 600 requests a second, on seed 0. Pairs are for GETs and PUTs.

| row | build | refused, of 12,500 | median, ms | p99, ms | volumes; 32 with no fault | sites called late |
|---|---|---|---|---|---|---|
| `many-starved=100ms` | before | 0 | 42/688 | 598/1,214 | 103 | 0 |
| | after | 0 | 40/730 | 426/1,202 | 46 | 0 |
| `many-starved=300ms` | before | 0 | 49/1,270 | 1,310/2,740 | 158 | 8, and 12 MB went to three sites |
| | after | 0 | 40/1,405 | 1,010/3,014 | 48 | 7, and none |
| `many-starved=800ms` | before | 50 | 47/1,050 | 2,631/5,129 | 91 | 1 |
| | after | 0 | 40/919 | 2,129/5,137 | 45 | 0 |
| `many-starved=600ms`, four gateways a site | before | 77 | 48/1,503 | 1,880/3,793 | 105 | 3 |
| | after | 0 | 40/1,461 | 1,625/3,883 | 45 | 0 |
| | and with others' stops | 0 | 40/1,228 | 1,496/4,301 | 45 | 0 |

"After" lacks others' stops. Writes are no quicker: nearly each meets a starved node, in its own volume or in the log's.

With all of it, `many-starved=300ms` had medians of 40/1,129 and a p99 of 959/2,301. With stops of 1.2 s on average, and without others' stops, 105 requests were still refused, and 269 stripes were written again.
Each row is one run. The simulator's pause holds a process's messages and its pulse, but not its other timers.

## The share

| share | `many-starved=300ms`: p99 | bytes between sites, beside the quiet rate | three disks ten times slower: p99 after 3 s |
|---|---|---|---|
| no budget | 1,310/2,740 | 1.22 | 83/679 |
| a half | 1,163/2,639 | 1.14 | not run |
| **a tenth** | 959/2,301 | 1.09 | 75/719 |
| a fiftieth | 874/2,319 | 1.08 | 75/719 |

Where many are starved, going round gains reads nothing: one of the ten helpers is starved too. A few slow disks are paid for even by a fiftieth, in a lab, since each of its gateways also earns 20 calls a second.
At full size that is not enough: by arithmetic a slow rack adds 30% to the calls of ranges, and a tenth with the 20 a second pays for 24%. So the share stays a tenth, and **about a fifth of such a rack's reads now wait for it.** That was not run.

In those runs writes also earned for reads. On separate machines clients' reads then made 15 accesses a second on each disk for 7.5 reads, and by arithmetic the budget allowed most of that: a small write's twelve calls share their syncs, and a read's each take a seek.
Without that income, `many-starved=100ms` made 1,600 fewer accesses for its 7,500 reads, and its p99 fell from 357/1,146 to 343/1,116. The three slow disks gave 76/628.

## What it costs a truly late site

Nothing that we could measure, since going round it stays free. In `test/sim/grey`, a site 450 ms late had 0/2 bad seconds before and after, and a p99 after 3 s of 77/705 and 79/620.
At the peak, with a site 700 ms late, that p99 was 917/1,005 before and 999/973 after, and no request failed. Both miss the goal: three sites' disks are too few for that load.

**A wrong guess:** that a read which cannot afford a hedge need only wait. Such a read was not offloaded from a healing site either, and the scale test's heal lost 2.5 MB/s a disk until that was mended.

## Labs keep ten cores

`bench faults --rate=50 --seed=9 --profile=local --rounds=2`, one run each, on a machine whose other cores were busy:

| cores | before | after |
|---|---|---|
| 6 | held in 100 s | held in 97 s |
| 4, side by side | broke **heals** after 309 s | had healed, and was reading back when it was stopped at 330 s |

That does not show that all the fault runs pass on six cores every time, so nothing was changed.

## What we did not do, and why

- **Charge for going round the one late site.** That is seven times a read's calls, so no share pays for it. To allow it only while the gateway is not crowded would latch: reads that wait for the site pass their allowance, and so keep the gateway in overload. It is charged only if a second site is about as late.
- **Have three-site writes wait for 30 s.** The goal for one late site is three bad seconds, and noticing it takes two.
- **Delete the four measures of noise.** A process's own stops say nothing of a site whose nodes are all starved, and ledgers and healers have no pulse.
- **Merge the budget for lookups.** Those load ledgers and not disks, and healers make them too.
