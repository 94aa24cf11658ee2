# Where the time of a rack's heal goes

The job: four sites of 300 nodes, one rack dies, and clients send Tidewater's peak. Stripes lie in [pairs](pairs.md), with no spares. The build is 94dd63a5, and each column is one run.

- **Virtual time** is the [scale test](scale-test.md): `-nodes 300 -scenario rack -load tidewater -lab '--placement pairs'`. It has no processors and no network, and it thins the small PUTs to a sixth.
- **Separate machines** ran 1,200 real node processes, to answer the [question below](#the-question-for-separate-machines). Their disks were modelled too.

Neither holds a rack's 600 TB. Each lost node held about 2 GB, so a heal lasts seconds, and its start and tail weigh far more than in a real one. The **middle** moves the second and third quarters of repair's bytes.

| | virtual time | separate machines |
|---|---|---|
| lost | 38 nodes, 65 GB | 40 nodes, 84 GB |
| **the heal took** | **17.0 s** | **89% was rebuilt at 45.5 s**, when our recording ended |
| **the limit** | **8.5 s** | **10.9 s** |
| over the limit: whole, middle | 2.0, 1.3 | at least 4.2, 3.8 |
| MB/s rebuilt for each disk: whole, middle; the limit is 29.7 | 14.6, **22.9** | 6.3, 7.8 |
| hours for 600 TB at the middle's rate; the limit is 21.6 | 28.0 | 82 |
| **seconds until half, 90% and all of the disks had** | | |
| begun to read, after sealing and listing | 0.3, 0.3, 0.7 | 1.5, 2.0, 3.5 |
| read all their runs | 10.7, 13.0, 16.2 | 42.5 for half; the rest were not seen |
| written all their fragments | 13.5, 15.4, 16.9 | 40.5 for half |
| finished | 13.7, 15.6, 16.9 | 44 or later for half |
| **requests: median and p99 in ms, quiet → healing** | | of those that were served |
| reads | 40, 71 → 40, 84; **79** in the middle | 219, 1,424 → 202, 1,883 |
| small PUTs | 531, 1,019 → 703, 1,272 | 2,843, 5,675 → 3,469, 8,780 |
| images | 1,370, 2,342 → 1,767, 4,301 | 17,700, 51,900 → 20,400, 42,600 |
| refused with `SlowDown`: reads, small PUTs, images | none | **5, 92, 10% → 22, 97, 45%** |
| wrong answers | none | none of 936,181 |
| **a surviving disk's time until 90% had finished, %** | in brackets, the middle | over all 45 s |
| repair's bytes | 47.5 (68.5) | 21.6 |
| repair's seeks and syncs | 7.6 (10.4) | 5.0 |
| clients | 15.9 (15.6) | 36.6 |
| seals, new files, the index, the scrub | 6.6 (1.2) | 4.4 |
| idle: before its first run | 0.6 | 1.0 |
| idle: between runs, since others held the workers' memory | 12.5 (4.3) | 21 |
| idle: in a run, for its own processor or for answers to be sent | not modelled | 8.1 |
| idle: finished, while others worked | 9.6 | 2.4 |
| **meanwhile, for each disk** | | |
| computing: the node's process | not modelled | 0.38 of a core; 30% of that in page faults for new buffers, 19% copying, 15% system calls, 9% TLS, 2% coding and hashing |
| sending | not modelled | 47 MB/s each way, and about 0.5 of a core in the kernel and the tunnel |
| **why the last were last** | More work, late: the last disk read 1.17 times the mean, and was 86% busy. The next three were targets, which waited for it and its like. | A slower machine: see below. |

**The limit** is counted so. Ten fragments are read and two written for each stripe, which is 6 bytes for each one rebuilt, at 200 MB/s on every survivor. Clients' own reads and bytes take 11% of a disk.
That gives 29.7 MB/s a disk. It allows repair no seek, and the clients' writes no sync.

**So in virtual time the disks are busy,** and in the middle of a heal we are within 1.3 of the limit. What is left there is 10% for repair's seeks, 5% for the clients' syncs, and 4% idle.
**On the machines the disks mostly waited,** for the slowest among them.

## The question for separate machines

The scale test has no processors and no network, and one machine cannot run 1,200 busy nodes. So: do real processors and networks carry the scale test's rate, with 1,200 node processes on
modelled disks and the clients' p99 held? And what breaks first when the disks are faster or the load is higher?

**These machines did not, and they could not say whether sound ones would.** A [smaller cluster](heal-on-machines.md) later came near. There were 253 virtual machines with 1,648 cores, for 15 minutes and about 415 core-hours.

| runs | machines | cores each |
|---|---|---|
| two survivors of the damaged site | 130 | 6 |
| eight nodes of the rack that dies | 5 | 4 |
| twenty nodes of another site | 45 | 6 |
| a gateway, and its clients | 64 | 8 |
| a ledger; or a site's etcd members and healers | 9 | 6 or 8 |

Sites were 30 ms apart, and 1.3 TB was stored. A scratch build booked each disk call to its cause, as the scale test does, and each machine logged `/proc/stat`.

What was not real:

- **The cores.** The hosts withheld 27% of the time that the median survivor's machine wanted to run, over half for a fifth of them, and 77% for the worst. That was so with no clients too. A trial on 16 machines had shown one such, and we took it for bad luck.
- The network was tunnelled on those same cores. Images were mostly zeros, and were left out of the files. Clients spoke plain HTTP to a gateway on their own machine.
- Slots were 96 MiB, so that there were enough volumes. Images do not [take turns](shared-syncs.md) on slots so short, which by arithmetic costs each disk 8% in syncs.

What broke first:

1. **A stripe is as slow as its slowest machine.** A write needs 48 nodes and a repair all ten of a site's survivors, so with a fifth of the machines starved, nearly every one met such a machine. The peak load was too much before any loss. At 35% of it, under 1% of the requests were refused, but images still took 8 s.
2. **With no clients, a second rack healed at only 4.5 MB/s a disk** in the 38 s that we watched, and the disks were 70% idle. On the most starved machine a disk stood still for 71% of the time while repair had its turn. The status said "the busiest disks, while others have time to spare", but named at most four nodes as slow, since their disks were well.
3. **Writes shared hardly any syncs.** Clients' writes took 18% of a disk in seeks, against 3% in the scale test. The short slots explain 8 of those points. We suspect that the rest comes from `Rotation.Together`, which counts round each gateway's own list of writable volumes: lists that differ by one volume agree on nothing. We did not confirm it, and writes that were seconds late may simply have missed their turn.

The healer took 0.9 of a core, a ledger 1.5, and a node at most 2.0 GB. No healthy node was taken for dead.
We did not try faster disks or a higher load, since the usual ones were already too much. A third rack, under 35% of the load, died before we knew that the second had not healed, so that run says nothing about a rack.

## With spares, and six slow disks

The same scale test with `-spares 2 -half-speed-disks 6`, once repair could [read a spare in place of a slow helper](weak-disk.md#spares-stand-in-for-it). The disks held 1.87×, and no spare counts as rebuilt. It is one run, of 823729d3 with the main line of a few minutes later.

| | even disks, no spares, as above | six at half speed, two spares |
|---|---|---|
| the heal took, and the limit | 17.0 s, 8.5 | 16.0 s, 8.5 |
| MB/s for each disk: whole, middle | 14.6, 22.9 | 15.5, **22.0** |
| half, 90% and all had begun to read | 0.3, 0.3, 0.7 | 0.3, 0.4, 0.9 |
| had written all | 13.5, 15.4, 16.9 | 13.1, 14.8, 16.0 |
| reads' median and p99, quiet → middle, ms | 40, 71 → 40, 79 | 40, 72 → 40, 83 |
| the middle, %: repair's bytes, its seeks, clients, idle | 68.5, 10.4, 15.6, 4.3 | 67.0, 9.9, 15.5, 6.5 |
| the last | a disk with more work | the slow disks, 99% busy until 15.3 s with 0.6 to 0.8 of the mean's reads, and then their targets |

That run's times for the end of reading were void, since the report took the making of new spares for repair. It now leaves out what follows the heal.

On real processes, `bench heal --scenario rack --disk hdd --load tidewater --data 64GiB --quiet 3s` ran in turn with `--spares 0` and `--spares 2`, on one machine of 32 cores with nothing else to do, at e9fef016 and a commit just before it.

| seed | MB/s a disk: without, with | read p99, quiet → healing, ms: without; with | processor seconds for the whole run: without, with |
|---|---|---|---|
| 451 | 6.8, 8.4 | 151 → 446; 157 → 750 | 5,079, 5,870 |
| 452 | 8.2, 13.8 | 118 → 388; 106 → 182 | 4,709, 4,372 |
| 453 | 11.4, 13.7 | 106 → 133; 115 → 152 | 3,181, 3,857 |

The machine's speed changed under us: the same work took 60% more processor time in the first run than in the fifth. So the last pair's fifth is the gain to believe, and it is what pairs should give. The goal of 14 is missed.
No answer was wrong. In the first run with spares, 92 reads and 71 writes failed, and we did not keep their errors.

## With helpers chosen by their backlogs

The scale test at 30 nodes a site with two spares, under the peak, once a batch [left out the helpers that are furthest behind](helpers-backlogs.md). Each column is one run, of about db7a6ab0. A run at 300 nodes was begun, and given up for lack of processor time.

| | empty disks | disks that reach their limit for writes |
|---|---|---|
| the heal took; streaming its bytes takes the mean disk | 28.4 s; 16.3 s | 30.1 s |
| MB/s for each disk: whole, middle; the limit is 29.7 | 19.1, **22.0** | 18.4, **20.3** |
| half, 90% and all had finished, s | 26.4, 27.8, 28.3 | |
| reads' p99, quiet → middle, ms | 77 → 82 | 77 → 87 |
| **the middle, % of a disk** | | |
| repair's bytes | 66.1 | 62.2 |
| its reads' seeks: 3.1 a second begin a run, and 6.9 return from a client | 8.0 | 8.7 |
| its writes' seeks and syncs, and evictions | 2.9 | 4.8 |
| clients' reads | 8.9 | 8.7 |
| clients' writes, which share fewer syncs than at 300 nodes | 12.6 | 6.7 |
| seals, new files, the index, the scrub | 1.2 | 8.1, mostly seals of its very short slots |
| idle | 0.4 | 0.7 |

So in the middle these disks are busy, and half of them finish in the last 2 s. What is left is seeks, and nearly all of those follow a client.

## At full size with the defaults

`-nodes 300 -spares 2` at 656f8f6f: pairs, two spares and 1.87× held, under the peak. It is one run in virtual time, and took 37 minutes of a core and at least 24 GB. No spare counts as rebuilt, and the limit is counted as above.

| | without spares, as at the top | the defaults |
|---|---|---|
| **the heal took, and the limit** | 17.0 s, 8.5 | **14.6 s**, 8.4 |
| over the limit: whole, middle | 2.0, 1.3 | 1.7, 1.26 |
| MB/s for each disk: whole, middle; the goal is 22 | 14.6, 22.9 | 17.0, **23.5** |
| hours at the middle's rate for 600 TB, and for 499; the goals are 28.5 and 24 | 28.0, 23.3 | **27.2, 22.6** |
| **seconds until half, 90% and all of the disks had** | | |
| begun to read | 0.3, 0.3, 0.7 | 0.4, 0.5, 1.4 |
| read all their runs | 10.7, 13.0, 16.2 | 11.0, 12.2, 14.3 |
| finished | 13.7, 15.6, 16.9 | 12.1, 13.5, 14.5 |
| **requests: median and p99 in ms, quiet → healing** | | |
| reads | 40, 71 → 40, 84; 79 in the middle | 40, 72 → 40, 91; **83** in the middle |
| small PUTs | 531, 1,019 → 703, 1,272 | 489, 865 → 673, 1,549 |
| images | 1,370, 2,342 → 1,767, 4,301 | 1,378, 3,062 → 1,998, 4,077 |
| **a surviving disk's time until 90% had finished, %;** in brackets, the middle | | |
| repair's bytes | 47.5 (68.5) | 54.5 (70.6) |
| repair's seeks and syncs | 7.6 (10.4) | 8.6 (10.3) |
| clients | 15.9 (15.6) | 15.8 (15.6) |
| seals, new files, the index, the scrub | 6.6 (1.2) | 6.8 (1.5) |
| idle: before its first run | 0.6 | 0.6 |
| idle: between runs | 12.5 (4.3) | 5.6 (1.9) |
| idle: finished, while others worked | 9.6 | 7.9 |

The last four were 83 to 87% busy. Two had 1.15 times the mean's reads, and two were targets, with 1.08 and 1.45 times its writes. No request failed, and repair sent nothing between sites.

**The rate's goals are met, and that for reads is missed:** their p99 is 1.15 times its quiet value in the middle, for a goal of 1.1. The small PUTs' p99 rises 1.8 times, where it had risen 1.25. We did not find out why.

We changed nothing on this table. In the middle the disks are 98% busy. The largest waste is the 7.8% in which repair's reads seek, 9.8 times a second, mostly after a client. Only making clients wait longer would save much of it.

## What stands in the way

- **Seeks.** In the middle of a heal, repair's reads make 9.7 accesses a second, and their runs need about 3.3. The rest return the arm after one of the clients' 13. Longer slices would save those, but the reads' p99 is already 1.11 to 1.15 times its quiet value, for a goal of 1.1.
- **Idle disks,** 2 to 7%. A worker's memory holds two batches, so a busy helper keeps others waiting. [More memory](order-of-jobs.md) gained 2 to 4%.
- **Processors, in a lab.** Its load was 1.6 to 2.7 for each core, and its rate followed the machine's speed.
- **Starved machines.** Spares now stand in for two helpers that lag, but nothing goes round a starved target, and [a short trial](helpers-backlogs.md#what-failed) showed no gain.
