# A rack's heal beside starved nodes

## The problem

On [separate machines](where-the-time-goes.md#the-question-for-separate-machines), hosts starved a fifth of the nodes, and a rack healed at 3.8 times the limit. The scale test now does the same: five of 26 survivors are stopped for 30 to 80% of the time, in stops of about 100 ms, and every 10 s it is others.

    go test ./test/sim/scale -v -timeout 0 -nodes 30 -spares 2 -starved 5

The middle of the heal fell from 22 to 13.6 MB/s a disk. Five disks at about half their rate should cost a tenth. More batches, more memory, other admission and shorter time-outs had each been tried alone, and gained nothing.

## Where the time goes

In virtual time, where processors and the network cost nothing. The first rows are seeds 1 to 3, and the rest seed 1. No request failed.

| | 0.3.0 | now |
|---|---|---|
| **MB/s a disk in the middle;** the limit is 29.7 | **13.6, 13.6, 13.3** | **20.7, 20.6, 19.6** |
| the whole heal, s | 46.8, 55.6, 45.5 | 33.5, 31.1, 33.8 |
| reads' p99 in the middle, ms; about 80 when quiet | 178, 150, 165 | 191, 171, 169 |
| the limit, s: the needed bytes, in the 89% of a disk that clients' reads and bytes leave | 18.4 | 18.4 |
| **seconds until half, 90% and all of the disks had** | | |
| read all | 41.7, 45.3, 46.3 | 26.9, 30.2, 32.8 |
| finished | 43.7, 46.3, 46.8 | 28.3, 32.6, 33.5 |
| **median and p99 in the middle, ms** | | |
| small PUTs; about 570 and 830 when quiet | 665, 1,445 | 743, 1,569 |
| images | 1,456, 2,954 | 1,490, 3,023 |
| **a disk's time until 90% had finished, %** | | |
| repair's bytes | 39.8 | 50.2 |
| repair's seeks and syncs | 7.0 | 7.6 |
| clients | 22.8 | 21.1 |
| seals, the index, the scrub | 3.8 | 3.0 |
| idle: between runs | 23.2 | 9.9 |
| idle: finished | 3.3 | 8.1 |
| bytes on disks for each rebuilt; between sites for repair | 6.38; 0.000 | 6.03; 0.000 |
| **why the last were last** | They were 69 to 90% busy, and had written up to 1.8 shares. | They were 87 to 93% busy, and two had written 1.6 shares. |

In 0.3.0 the rates count work that was thrown away as rebuilt. The choice of jobs and helpers alone gave 18.0 and 18.6, on seeds 1 and 2.
With none starved, seed 1 gave 21.8 before and 22.1 now. Its reads' p99 went from 78 to 84 ms before, and from 80 to 88 now.
With five starved and no spares, in pairs, it gave 14.5 before and 20.2 now.

## The cause

We logged each node's state, backlog and bookings every second.

1. **Slow nodes used up all the freedom.** A batch needs ten of twelve or thirteen helpers, and left out first those that were called slow or weak. Five always were, and a verdict outlasts its cause. Their disks stood idle, and nothing was left with which to relieve a sound node that had fallen behind.
2. **A few sound nodes then barred the rest.** Their backlogs were three times the others'. Batches stay booked on all their helpers until the last has answered, so 38 of 49 jobs waited for a "full" disk, while the usual disk had two or three runs to read.
3. **Jobs started again.** A slow target was left if it had under half of its slot. Twelve of 46 jobs did so in the first 16 s. A real slot takes an hour, and every target would be slow at some time in that.
4. **A starved node's disk stops with it,** since it is given 30 ms of work at a time.

## What each change gains

These runs measure seconds 10 to 38 after the loss, in three sites. Each stripe is rebuilt 20 times, so that no job ends. Each figure is one run, in MB/s a disk, on seeds 1 and 2. Runs that should be alike differ by about 0.5.

| each row adds to the one before | rate | disks idle, % | reads' p99, ms |
|---|---|---|---|
| 0.3.0 | 13.3 | 26 | 194 |
| helpers go by backlog and not by state, and slow targets are kept | 16.3 | 15 | 198 |
| the idler spare stands in, and up to three helpers are left out | 16.0 | 18 | 179 |
| the job whose disks have least to do goes first, and admission goes by backlog | 17.4 | 14 | 172 |
| **as built:** state counts only for a node that does not keep pace | 17.2, 18.2 | 13, 11 | 172, 149 |
| [one budget](budget-for-going-round.md) for going round | 14.7 | 12 | 203 |
| **reads are offloaded although that is spent** | 18.1, 18.9 | 12, 11 | 149, 142 |
| **long slices while a node is starved** | 19.5, 20.2 | 8, 7 | 168, 174 |

The choice of spare shows only beside the choice of job: 16.8 without it, and 17.4 with it.

**Keeping pace.** To ignore the state would send runs to a node whose port is narrow, where each would hold a batch for minutes. So a slow node counts as sound only while it sends or writes at least a fifth of what the mean node does. One that was slow before the heal has shown nothing, and is left out as before.
That holds only where disks seek. Elsewhere a batch lasts milliseconds, and lateness is all that counts.

**Offloading.** Slow nodes spent the gateways' budget, every read became patient, and no patient read was [offloaded](offloaded-reads.md). Clients' coded reads then took 17% of the healing site's disks, and not 6%. Now only an overloaded gateway offloads nothing.

**Long slices.** A node that has stood still for a sixth of the last second makes its slices as long as its longest recent stop, up to six times the usual. It costs the slowest reads about 25 ms while nodes are starved, and nothing otherwise.
A real kernel reads a long range one part after another, and would stop with the process. So the store first advises it of the whole range, in steps of 512 KiB. On a virtual disk, one piece of advice for 36 MiB brought 8 MiB into the cache, and the steps brought all. **The gain is shown only on the modelled disk.**

## What failed

The switches are in commit 52bd3ca2.

| tried | rate | |
|---|---|---|
| Weigh each backlog by its node's measured pace | 17.3 to 17.4, against 17.4 | Bytes alone balance as well. |
| Count the writes that a holder awaits in its backlog | 16.7 to 17.3 | |
| Go by a batch's longest backlog too | 17.3 | |
| Choose the helpers again just before a batch leaves | 16.8, 16.9, against 17.2, 18.2 | We had expected a gain. |
| Twice the memory, in four batches | 17.8 | So freeing the pieces' memory before delivery was not built. |
| Reuse buffers of up to twice the size | not run again | It [gained nothing](repair-processor.md#what-was-tried) on a quiet machine, and the processors are not the limit. |

## What stands in the way

- **Clients.** With none starved the disks are never idle. Clients take 21% of their time, and repair's seeks 11%, most of them to come back from a client's call. That is the gap from 22 to 29.7.
- **The starved nodes' own time.** They are idle for about a third of it even with long slices, which is the 7% that is left.
- **The tail.** Nothing goes round a target, so the last jobs wait for starved ones. That costs seconds, whatever the heal's length.
- **Offloading must be earned.** The scale test advances its allowance, as a long heal would have it. A heal of half a minute on real machines offloads next to nothing.
- **A node with a narrow port** still holds up each volume that needs it, if doing without it would send more between sites. Promise 5 demands that wait, until the helper has failed the job eight times.
