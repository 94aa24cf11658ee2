# Using links and disks at once

**Problem.** `regrow bench project --scenario random --step 2m` healed 40 random nodes of 300 in 24.7 hours, and the target is
24. We added up, step by step, what each disk and link does in that run.

| a volume has lost | rebuilt, TB | the site's disks, for each byte | the links, for each byte |
|---|---|---|---|
| 1 | 128 | 6.5 | 0 |
| 2 | 211 | 6.0 | 0 |
| 3 | 159 | 4.0 | 1.0 |
| 4 to 7 | 92 | 2.8 | 1.6 |

**The least possible** is 16.0 hours: that work, spread over 260 disks. With the helpers that the plans choose it is 17.6, which is what
the busiest disk reads. It is in the last rack, whose 20 nodes hold more than the others. The links need 11.3 hours.

| hours | being rebuilt | links busy | disks busy | hours lost against 16.0 |
|---|---|---|---|---|
| 0 to 5 | 4 or more lost | 100% | 18 to 29% | 3.8 |
| 5 to 11 | 3 lost, and later some with 2 | 100% | 58 to 82% | 1.9 |
| 11 to 24.7 | 2 lost, then 1 | 0 | about 80% | 3.0 |

A site runs the 260 most urgent jobs and readies the next 260. For nearly eight hours all of those wait for the links, while 339 TB
that need no link are not started.

| tried | heal, h | no stripe lacks two after, h |
|---|---|---|
| as it is | 24.7 | 19.5 |
| Deal targets out in proportion to each disk's spare time, so that the first jobs do not share the idlest disks | 24.7 | 19.3 |
| For each running job that needs a link, start one more that needs none, on what the others leave | **20.3** | 15.0 |

We had guessed that the targets were to blame for the 80%. They were not, and that change was dropped. The last row delays no urgent
job: the links are done at the same hour. We first took it out again, for want of a lab that could
show whether the real healer does as the simulation does. That caution was right.

## The real healer

A lab of 19 small, nearly full nodes a site has enough volumes ([the command](../docs/performance.md#when-both-links-and-disks-are-capped)). Three die.
Placement differs from run to run, so the time until no stripe lacks three is given as a multiple of what its bytes need on the links.
Its clock starts at the first byte rebuilt, so it can be a little under 1.

| | heal, s | until no stripe lacks three |
|---|---|---|
| as it was | 53 to 60, in six runs | 1.29 to 1.40 |
| jobs that need no link start behind the others | 54, 51, 50 | **1.75, 1.70, 1.66** |
| and may ask for 2 s of the disks | 55, 52 | 1.13, 1.20 |
| for 0.5 s | 56, 57 | 0.94, 0.94 |
| for 1 s | 52, 55 | 0.92, 0.97 |
| **1 s, as it is now** | **51, 53, 52** | **0.99, 1.00, 0.96** |

We expected the extra jobs to get too little. They got too much: the most endangered stripes ended last. The healer admits batches by margin, but a disk
serves them in turn, and the window does not see the queue at a capped disk. An urgent batch waited behind safer ones, up to ten seconds of them by the window's size, and its links stood idle.
The old schedule had the same fault as soon as such jobs came near its front, and nothing had shown it.

We could have sent each batch's margin to the nodes, and sorted their queues. But a batch also waits for three budgets of memory, and each would need it.
A short queue needs no sorting, so `schedule.Backlog` bounds what safer batches may ask of the disks while a more urgent one needs a link.

A review found that jobs still being sealed each earned a job behind them: 444 started at once, and 404 stopped again. Only those with a place count now.

**What we still cannot show.** At full size, 4 s of the links is more than the leads' memory holds, so waiting batches may leave the others less room than in
the simulation. The projection is 20.2 hours, and 24.8 if they get none.
