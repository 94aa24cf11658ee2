# What the projection showed

## Keeping every disk busy

**Problem.** The projection now drives the real core, batch by batch, on disks that seek. Its first answers with no clients were 2.2 hours for a node
and 33.3 for a rack, and the targets are 1.25 and 30. For the node, the busiest disk worked all the time and the mean one 40% of it.

With one loss in a site, a plan may leave one helper out, so the question is which. `DiskQueue` is how much may be asked of one disk at a time. All figures are projected,
with seed 1 and `--work 2TB` for the rack, and 0.6 TB for the node.

| the helper left out | `DiskQueue`, MiB | node, h | its busiest disk | rack, h |
|---|---|---|---|---|
| the most work in the whole heal | 512 | 1.45 | 69% | 32.1 |
| | 256 | | | 30.2 |
| the most work left | 512 | 1.13 | 100% | |
| the longest queue now | 512 | 1.02 | 100% | |
| | **256** | **1.18** (at 2 TB) | 99% | **29.2** |
| | 160 | 1.19 | 100% | 29.5 |
| | 96 | | | 33.2 |
| the product of queue and work left | 512 | 1.02 | 100% | |

The first rule evens out the totals, and still misses: no disk is busy more than 69% of the time. We read that as the hottest disks being spared at first,
and left to work alone at the end. The longest queue needs no forecast, so we deleted that.

A site has about one batch under way for each node, since one fills a worker's memory. With queues of 512 MiB, ten hot disks can hold all
of them. At 96 MiB the disks run dry. We took 256, which costs the node ten minutes and is the only one of the two that we saw meet the rack's target.
Giving more batches to the jobs with most left changed nothing for the node.

Shortening the slots matters little: the rack took 29.1 hours with `--work 4TB`, and 29.3 with 2 TB.

## Against the real roles

Two of 16 nodes die. No number in the model was fitted to these.

| MB/s rebuilt for each disk | real roles | projected | |
|---|---|---|---|
| no clients, in virtual time | 17.4 | 19.5 | within 15%; one run, with slots of 36 MB |
| ranges and single PUTs, in virtual time | 11.1 | 14.8 | **not within 15%**; one run |
| no clients, `bench heal --disk hdd --data 48GiB` | 11.9, 13.2 | 21.2 | the machine's load was 11 to 13 for each core, and the disks were idle 43% of the time |
| `--load tidewater --large-only`, the same | 4.2 | 15.7 | the load was 8 for each core; clients took 39% of the disks, and 21% in the model |

The first two rows are `go test -tags projection ./test -run TheProjection`, whose loaded case therefore failed at that time. The last two say more about the
machine than about the model, and want repeating on an idle one.

We guessed that degraded reads cost more than the model gave them, since Clay needs parts from all over each helper's fragment. Taking their spans
from the real read plans raised the clients' share from 21% to 23%, and the heal's time hardly at all, so we took that out again. Still untested:
the model has clients as an even flow, where an image's PUT stops twelve disks at once, and it leaves out the syncs of seals and of the index.

## Why it was a third too hopeful

We traced every call to one disk during such a heal. Most of the gap was the test's.

| projected time ÷ real, one run each | no clients | ranges and single PUTs | all of `tidewater` |
|---|---|---|---|
| as it was, with heals of 4 to 8 s | 0.85 | 0.82 | |
| without counting the empty slots of copies, which made the model's slots a fifth too short | 0.90 | 0.74, 0.76 | 0.66, 0.74, 0.80 |
| with the scrub on, and three times the data | | 0.84, 0.93 | 0.93 |
| **and a twentieth of each disk for upkeep** | **1.06, 1.01** | **1.02, 1.01** | **0.85, 0.95, 0.96** |

- A node learns that its disk seeks from the scrub's reads and repair's. The test had no scrub, so for two seconds the healer sent batches of one stripe, as for solid-state disks.
- Of 976 syncs in one heal, clients and installs explain 450. The rest are the index's, the folders', the seals' and the witness's, and take about 4% of the time even without those that come once for each volume.
  The model had 1%, for the scrub. That is its one figure that comes from such a heal.

**What is left is the tail.** For the last two seconds or so of a real heal, one or two disks work alone, and how long varies from run to run. One run of the whole load was 0.846, and so failed.
With 32 nodes a site and still 16 volumes, the ratio was 0.70 and 0.72 for 10+2, 0.76 for 10+3, and 0.96 for 20+4. In the one of those that we traced, some slots were three times as long as others, where the model's are equal, and
three seconds of eleven were tail; before that it ran at about 0.9 of the projected rate. A full archive has 5,000 equal volumes, but we cannot run that. So expect real heals to take up to a tenth longer than projected.

## Using links and disks at once

This was the earlier projection, which modelled flows on disks with no seeks.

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

### The real healer

A lab of 19 small, nearly full nodes a site has enough volumes ([the command](healing-speed.md#when-both-links-and-disks-are-capped)). Three die.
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
