# Why an upgrade rebuilt the log

The outside check's `upgrade` demands that nothing is rebuilt, and from 0.2.1 it found 250 to 300 kB of the log. We had [put that down](bug-rolling-restart-rebuilds-the-log.md) to segments that meet a node as it stops. **That guess was wrong:** a rack in maintenance gets no writes.

## The cause

We asked for the status every 2 s during a run (656f8f6f, seed 9004). Thirty racks restarted with nothing rebuilt. Two in a row had 114 and 147 fragments rebuilt, just after a merge of the log was due.

1. The ledgers merge their log once a minute, and free the short segments. A node that is away misses that, and keeps them until the next merge.
2. A site has three copies of a segment. When a second of their holders restarts, two are left that are verified. One has the segment, and one lacks it.
3. Repair skips a file only if most of those lack it. So it copied the freed segments to the second holder, and then to the third.

Nothing was at risk, and the next merge freed them again. `TestRacksInMaintenanceSpreadNoSegmentThatWasFreed` shows it in virtual time.

## Options

| option | verdict |
|---|---|
| Skip a file on a tie. | No. One node that lies, or has lost a file unawares, would keep a live segment from its neighbour. |
| Count the other sites' lists. | Written, and dropped before it ran. A page says only what this site's nodes have, so the other sites would have seemed to lack every file. |
| Ask the other sites on a tie. | No. It spends the links to save traffic inside a site. |
| Free them when the node returns. | No. It would be one more way to erase, on an order that may be from before a restore. |
| The healer remembers the files that a holder did not free, up to 100,000. For those, one verified holder that lacks the file is enough. | Chosen. The test's 23,916 bytes fall to 0. It erases nothing, and sends nothing. A new leader has forgotten them, and rebuilds as before. |

## From 0.2.1 this does not help

The guide restarts the nodes first, so the healers that decide are still those of 0.2.1. No change to this release can reach them.
Two runs that restarted the healers first rebuilt nothing. The guide keeps its order all the same. New healers would lead old nodes and gateways for the longest step, and no run has had a fault in that state. The gain is under a megabyte.

| build, seed | order | verdict |
|---|---|---|
| 656f8f6f, 9004 | the guide's | Broken only by 244,581 bytes, all of them the log's. None of the 20,526 requests during the upgrade failed. |
| ac178a16, with the fix, 9007 | the guide's | Broken only by 761,420 bytes, all of them the log's, and all before a healer was upgraded. Two of the fragments had 213 kB each, and were not traced. None of 21,206 requests failed. |
| with the fix, 9005 | healers first, in a copy of the check | Held. |
| ac178a16, 9007 | likewise | Held. |

Each is a single run on six cores of a busy machine.

## The degraded objects did not come back

An earlier run's `check --read` had [kept calling objects degraded](attacks-on-access-and-hot-keys.md#upgrades-from-021-under-load). None of these did.
One more run encrypted the data of 0.2.1 under three rounds of faults, and printed every check. One of ten named an object, and a node had dropped its rotten fragment during that check. The next was clean. So the earlier case is still unexplained.

In a quiet lab, `regrow encrypt --start` seemed to hang. Its job waits until all sites have been in for six times `dead_after`, which begins again when a gateway restarts. The command and the guide now say so.
