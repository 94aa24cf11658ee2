# One budget for going round, and a process's own stops

## The problem

On [1,200 real nodes](where-the-time-goes.md#the-question-for-separate-machines), a fifth of them starved by their hosts, 5 to 97% of requests were refused. Every row of `bench slow` had one slow part, and passed.
So we added `many-starved=STOP`: at any time a fifth of all nodes and gateways are stopped for 30 to 80% of the time, and every 10 s it is others. Clients stay with their gateways.

At the peak load, in 15 s, that row had requests refused, sound sites called late, and up to five times the usual volumes. By reading, it is worse at full size: with 5% of the nodes called slow, a few volumes in 50 have none by chance, and those took *all* writes.

## What changed

| change | the rule |
|---|---|
| **One budget** | A gateway earns a tenth of the calls that its cheapest plans make, and 20 a second. Hedges of the log, rewrites, trials, reads round slow nodes and hedges of reads are paid in that order. Each may run ahead by a burst. Going round a node that was called slow had been free, and its extra calls had earned hedges. |
| **Writes stay spread** | Verdicts choose among volumes only while those left have a slot for every third node. Otherwise only lasting verdicts count, and then none. |
| **New volumes need a lasting verdict** | One batch is opened at once, since a slow rack must be left within 3 s. While more than the usual number are open, only a verdict of 30 s opens others. |
| **A gateway's own stops** | It sleeps 20 ms at a time, and sees how late it wakes (`health.Stops`). No peer is late unless it is well above the longest such stop of the last 3 to 6 s. Admission's clock stands still in a stop. |
| **Others' stops** | Gateways give their longest stop in each answer to a probe. Calls leave those well above the middle one. The stop that an eighth of them have is added to a request's allowance, up to 1 s for each pass. |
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

## What we did not do, and why

- **Charge for going round the one late site.** That is seven times a read's calls, so no share pays for it. To allow it only while the gateway is not crowded would latch: reads that wait for the site pass their allowance, and so keep the gateway in overload. It is charged only if a second site is about as late.
- **Have three-site writes wait for 30 s.** The goal for one late site is three bad seconds, and noticing it takes two.
- **Delete the four measures of noise.** A process's own stops say nothing of a site whose nodes are all starved, and ledgers and healers have no pulse.
- **Merge the budget for lookups.** Those load ledgers and not disks, and healers make them too.
