# Which job begins next

**Problem.** In a projected rack's heal, the mean disk had no repair to do for 8% of the time. Equally urgent jobs began in the order of their volumes' numbers.

All figures are for a rack under `tidewater`, while clients took 36% of the survivors' time at first. [docs/performance.md](../docs/performance.md) has today's.

## At full size

**Projected** (`regrow bench project --load tidewater`), one run each. The projection now sends clients' reads only to fragments that hold data, which alone changed 47.2 hours to 47.3.

| | hours | until no stripe lacks two | the mean disk has repair to do |
|---|---|---|---|
| as it was | 47.3 | 31.5 | 91.7% |
| alone: the job whose disks have least under way and most to come | 47.2 | 31.5 | 91.9% |
| alone: lost data before lost parity | 48.7 | 33.1 | 87.5% |
| both | 46.5 | 31.3 | 91.6% |
| alone: a disk may be asked for 710 MiB, and not 406 | 46.0 | 30.7 | 94.2% |
| **all three** | **45.5** | **30.6** | 93.6% |

**Half of repair's memory was never used.** Each byte that is asked of a disk takes a byte of some worker's memory, and a disk's queue was held to half of what a worker has. So the workers together could not fill more than half.

| with both orders; a worker has 811 MiB | 406 | 640 | **710** | 800 | 1,500 |
|---|---|---|---|---|---|
| a disk's queue in MiB, and hours | 46.5 | 45.7 | 45.5 | 45.1 | 48.4 |

Above a worker's memory the limit does nothing, and the busiest disks take the memory from the rest. Seven eighths keeps clear of that edge.
With one disk at half speed the three changes gave 46.3 hours for 47.9, and for 40 nodes at random 40.5 for 41.7.

**More memory** gave 44.2 hours with the share of a node of 4 GB, and 43.7 with twice today's, since runs grow from 35 to 48 MiB. The default stays at 3 GB: 2% is little for 60 GB more in a large machine.

**Data before parity** ends the reads of lost fragments sooner. Alone it loses, since the jobs that it picks lie unevenly on the disks.

### The dips

Once writes shared their syncs, clients took 24%, and the three changes together gave 37.3 hours for 40.3. A trace of the disks' time then showed dips to 85% wherever the jobs with lost data ran out, and one to 50% before the first lone losses began.

| each beside those above it | hours | until no stripe lacks two | with pairs, at 499 TB |
|---|---|---|---|
| lost data strictly first | 37.3 | 25.2 | 26.2 |
| it is only worth so many jobs on the disks: 10, 20 or 30 | 37.0 to 37.3 | 24.6 to 25.1 | 25.3 |
| a job's first batch waits for no disk | 36.5 | 24.7 | 25.4 |
| **what is to come counts only equally urgent jobs** | **36.6** | **24.2** | |

No safer job may begin while a more urgent one has yet to. The last urgent ones lay on several busy disks, which never all had room at once, so the rest of the site ran dry.
Now the disks have repair to do for 95% of the time, apart from the start and the end. Those take 2% here, and are longer in the projection than they would be, since it shortens the slots and not the queues.

## What gained nothing

- **Sending the batch whose disks have the shortest queues**, in place of jobs advancing in step. By the sum of squares, by the longest, or by the emptiest, it was no better at full size (45.5 to 47.0 hours) or on 16 nodes.
- **Shorter runs**, of 20 MiB: the disks were 93.2% busy, and the heal took 47.4 hours.
- **Sparing a lone death's busiest helpers sooner.** It does gain, but only by giving up regeneration. A node took 1.67 hours and downloaded 5.8 bytes for each one rebuilt. Sparing helpers with a fifth more left than the mean gave 1.46 hours and 7.6,
  and with a tenth more 1.35 and 10.1. We left it.

## In a lab

A lab has 16 volumes, which all begin at once, so the order cannot show there. Projected on 16 nodes over eight seeds, the order gave 12.48 MB/s a disk for 12.45, and a queue of 850 MiB 12.60.

We sampled the real roles in virtual time every half second, with 64 GiB, before any of this. They healed 12.4 MB/s a disk in 20.3 s.

| a survivor's time | % |
|---|---|
| repair's bytes | 48 |
| repair's seeks and syncs | 10 |
| clients | 32 |
| upkeep | 1 |
| idle | 8 |

From 4 s to 17 s the disks were idle for under 2% of the time on average. The rest came in the first half second, in a dip at 3 s when the first batches all ended together, and in the last two seconds, when only the targets still wrote.
None of that grows with the heal, so we did not tune for it. What a lab loses for good is its clients' third, and the seeks that they cause.

## The length of a slice

In virtual time, with 32 GiB and one heal each, slices of 6, 3 and 2 MiB gave a read p99 of 92, 93 and 94 ms, where it was 72 to 78 before the loss. Seeking took 34%, 39% and 43% of the time.
We had expected short slices to take 15 ms off. They did not, and we think that is because the slowest reads were those of lost fragments, which wait for other clients on ten disks.

We tried again once writes shared their syncs and other sites decoded such reads. A lab shows little of either.

| slice, MiB | read p99 in virtual time, quiet → healing, ms; one heal each | a rack, projected hours | until no stripe lacks two |
|---|---|---|---|
| **6** | 75 → 91 | 34.0 | 21.9 |
| 3 | 75 → 88 | 34.4 | 22.6 |
| 2 | 74 → 87 | | |

**The slice stays at 6 MiB.** Three milliseconds are about the spread between runs, and no length reached the goal of 1.15 times the quiet p99. We did not compare them on real processes.
Those three heals rebuilt 12.5, 10.5 and 12.1 MB/s a disk, where the goal is 16. They had 32 GiB. Clients still took 31 to 33% of the disks, and in the slowest heal the last 3 s of 12 were its tail.

`regrow plan` took a rack to need 1.1 times the mean disk's work. It is now 1.04, which makes it 1.00 times the projection with no clients and 1.07 times under load.
