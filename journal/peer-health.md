# One judgement of a peer's health, and when repair may pay for a link

**Problem.** There were 14 answers to "is that peer slow?", and three faults were never repaired: a disk that hangs while its node answers polls,
a node that crashes in a loop, and a dead node in a site whose leader keeps changing. And repair paid for links whenever a helper was briefly away.

Each now has a test in `test/absence_test.go`, in virtual time. All four failed on the last commit with the old healer:

| test | old healer | now |
|---|---|---|
| a disk hangs | `up` and healthy after 5 s | `hung`, and replaced after `dead_after` |
| up for 1 s in 12, `dead_after` 15 s | kept its slots through six crashes | replaced during the second |
| the link blinks every 18 s, `dead_after` 20 s | kept its slots through six blinks | replaced after the second |
| helpers are slow, pause and restart: cross-site bytes for each byte rebuilt, `local` (optimum 0) | 4.0 | 0 |
| the same, `mbr` (optimum 1) | 6.0 | 1.0002 |

## An account of absence

All three faults are one: a timer that any answer, or any election, sets back. The options were weighed on paper.

| option | |
|---|---|
| A rule for each: count restarts, time the disk, remember the start of a silence | Three more mechanisms. |
| Keep the time at which a silence began in the map | It counts the time between leaders too. But it compares two machines' clocks, and a crash loop still resets it. |
| **An account that absence fills and presence drains, kept in the map as a duration** | Chosen. Not answering, a stalled disk and a missing index all fill it. |

The rate of draining says how much absence is tolerated for ever. At a quarter of the rate of filling, a helper that pauses for a fifth of the time would die, and
promise 5 says that pauses cost nothing. We chose twice the rate, so the line is at two thirds.

A dead node that answers is alive again at once, since it may hold the best copy. In a crash loop that would call its repair off every twelve seconds. So
after its third death it stays dead until it has drained half its account.

**A hung disk was at first down for clients too, after 2.5 s.** In a run of real processes on a badly overloaded machine, nodes were found hung 41 times, since all
shared one disk, and a PUT was refused for want of nodes where it could have waited. For its first 10 s a hung disk is now only avoided by clients.
It is absent for repair and for the status from 2.5 s, as before. `TestAShortStallOfEveryDiskRefusesNoWrite` shows it.

The same type judges the other sites as wholes. That replaced a timer for giving up on a site that is cut off.

## Mechanisms removed

They were taken out together in the rewrite, not one at a time. The whole-cluster tests and the race tests were then run unchanged.

| removed | what does its work now |
|---|---|
| the ping window, disk lag, the disk backlog | the nodes' disk queues |
| a batch's weight, from round trips and slow nodes here and elsewhere | batches are bounded by bytes of memory and of disk queue |
| going round a slow helper, and the test of whether disks are busy | nothing: the batch waits. In `TestSlowNodesCostFewCrossSiteBytes/*/virtual`, from the loss until healthy took 7.8 s (`local`) and 8.5 s (`mbr`) before, and 7.1 s for both after, 5 s of it `dead_after`. Other commits lie between the two, so this shows only that it did no great harm. It came back later as one condition of leaving out the busiest disk (`core/disks.go`). |
| polling the gateways before a seal, in case news of a helper was old | a job waits for an absent helper, so old news costs time and no bytes |
| replacing an absent target that had nothing yet | nothing; see below |

Kept, because a test or an earlier measurement needs them: giving up the batches that a hung gateway may have lost, the short queue at the links, and the
head start of a more urgent job.

**The absent target** was ported at first. The log of the new test then showed the slots of a restarting site gathering on the first nodes to come
back, and `mbr` came out at 0.82 of its optimum, which we take to be fragments that were rebuilt twice from pieces that had crossed once. At full size
thousands of queued volumes would have gone to a few disks. A target is now waited for until it is dead.

## When to pay

The old rule waited up to four times `dead_after` for a cheaper plan, but not at a margin of 2 or less, and counted restarted nodes as lost. A whole site
restarting has a margin of exactly 2. Now restarted nodes count as present, and the line is *below* 2.

A helper that answers polls and fails every read is never dead, and a repair cannot wait for it for ever. A limit in time would also catch helpers that are merely
behind a long disk queue. So the limit is eight failures in a row with no absence to explain them, which is about 15 s for refusals and minutes for stalls.

**What waiting broke.** `TestRepairOutlivesAnyProcess/target/killed` then failed in two runs of four, with 0.52 and 0.57 wasted where 0.5 is allowed. We suspected the batches
that were under way at the kill, but a log of every batch showed nearly all of them finishing. Their jobs then waited for the absent helper, although they had nothing left to
rebuild. When it died they had two losses, and made the second without the first, which lay complete on its target. Now a job with nothing left does not wait,
and a target serves as a helper for the stripes that it has. In five runs the same test then gave −0.6 to −0.8. We take the sign to come from pieces that the gateways had
kept, which count as planned again and cross only once.

**A wrong guess.** The first version of the test used stripes four fragments wide, to be quick, and `local` sent 0.3 and 1.2 bytes for each byte rebuilt. We
looked for a fault in the rule. But so narrow a code has a margin of 1 with three nodes absent in one site and one in another, so paying was right. With no absence
in the second site it sent nothing. The test now uses the real width. Its disks are capped at 100 kB/s to make the heal last, and reading 30 objects at once from
those with a site cut off ended in 503s, so it reads two at a time, and with no further losses.
