# A rack's heal on separate machines

## The question

The [scale test](scale-test.md) has no processors and no network. Do real ones carry its rate, with capped disks and the clients' p99 held? One machine of 32 cores cannot say, since
[its own speed sets the pace](where-the-time-goes.md#with-spares-and-six-slow-disks). The [first try](where-the-time-goes.md#the-question-for-separate-machines), on 253 virtual machines, could not say either, because their hosts starved a fifth of them.

A node's share of the work does not depend on the size of its site. So the smallest cluster that answers it has a machine for each node of one site, and enough racks to lose three and keep six for pairs: 40 nodes in ten racks.
Each machine is first tested for steal time under a burn, and starved ones are left out.

## The cluster

Four sites of 40 nodes, 30 ms apart, on 84 virtual machines with 368 cores. Each node of the damaged site had four cores to itself, and the other sites' nodes ran eight to a machine. There were 24 gateways, each with its clients beside it.
Disks were modelled, and booked each call to its cause. 288 GB of images lay in 50 volumes, in pairs and without spares. The images were mostly zeros, and were not encrypted. The build is b116cbee. All runs together took about 280 core-hours.

Three racks died in turn. Clients sent 100, 89 and 78% of the peak, so that each survivor had the same load.

| | first rack | second | third |
|---|---|---|---|
| survivors; GB rebuilt | 36; 12.1 | 32; 15.6 | 28; 19.3 |
| **the heal took, s** | 25.3 | 31.1 | 43.4 |
| **the limit:** repair's bytes, in the 89% of a disk that clients' reads and bytes leave | 11.3 | 17.4 | 24.6 |
| MB/s for each disk: whole, **middle**; the limit is 29.7 | 13.3, **17.3** | 15.6, **19.1** | 15.9, **17.9** |
| **seconds until half, 90% and all of the disks had** | | | |
| begun to read | 0.5, 0.8, 0.8 | 0.4, 0.6, 0.9 | 0.6, 0.6, 0.6 |
| read all | 20.0, 21.8, 24.3 | 27.6, 29.1, 29.6 | 40.1, 41.9, 42.9 |
| finished | 21.8, 24.5, 25.5 | 28.4, 30.1, 31.6 | 41.6, 43.1, 43.6 |
| **requests: median and p99 in ms, quiet → middle** | | | |
| reads | 73, 317 → 74, 296 | 62, 181 → 65, 198 | 59, 191 → 63, 246 |
| small PUTs | 688, 1,118 → 701, 1,092 | 601, 948 → 639, 909 | 597, 841 → 583, 961 |
| images | 3,308, 6,107 → 2,663, 4,688 | 2,356, 3,899 → 2,110, 3,799 | 2,347, 10,768 → 2,188, 4,203 |
| refused, of about 88,000; none was wrong | 24, none while healing | none | none |
| **a disk's time until 90% had finished, %** (the middle) | | | |
| repair's bytes | 41.0 (52.1) | 51.2 (60.3) | 50.8 (57.3) |
| repair's seeks and syncs | 6.9 (8.8) | 8.6 (10.0) | 8.7 (9.7) |
| clients | 21.3 (21.4) | 21.7 (21.8) | 22.2 (21.5) |
| seals, the index, the scrub | 2.5 (0.7) | 2.3 (0.7) | 2.2 (0.9) |
| idle: before its first run | 1.0 | 0.6 | 0.5 |
| idle: between runs | 20.2 (16.9) | 11.6 (7.0) | 13.3 (10.7) |
| idle: finished | 7.1 | 3.9 | 2.5 |
| **cores in the middle, for each disk** | | | |
| the node | 0.55 | 0.55 | 0.50 |
| the kernel and the network's tunnel | 0.84 | 0.93 | 0.88 |
| withheld by the host: mean, worst | 0.24, **2.38** | 0.15, 0.68 | 0.23, 1.30 |
| **why the last were last** | Three targets. One was on the starved machine, and they were 63 to 78% busy. | Three that were 80 to 89% busy with ordinary shares. | The same, 83 to 86%. |

## The answer

**Nearly.** The middles made 79 to 87% of the 22.0 MB/s that the scale test gives at 30 nodes, and are within 1.7 of the limit. The reads' p99 was 0.93, 1.09 and 1.29 times its quiet value, though that value is itself 2.5 to 4 times the simulated one.

Clients took the same share of a disk as in virtual time. The whole gap is idle time, 7 to 17% against under 1%, and in these three it followed the worst machine's steal time. A batch waits for the slowest of its ten helpers.
No processor was full. So sound machines may well carry the whole rate, but these could not show it: a burn found only 3 of 78 that lost over 5%, and minutes later others were starved, and others again in each run.

## Pushing

Each is one run. The first two are of an earlier fill, and the rest of 14c0aa85.

| what was changed | middle, MB/s a disk | what happened |
|---|---|---|
| no clients | 25.0, of a limit of 33 | The disks were 15% idle. |
| eight gateways, not 24 | 14.5; 10.3 with 28 survivors | In the second, a tenth of the reads and a fifth of the small PUTs were refused before any loss. Each gateway took 80 MB/s of images, where flat out it stored 135, with cores to spare. |
| nodes are found slow from real calls | 14.7 | Up to eight of a site's nodes were called slow at once. Reads took 12% of a disk, not 10. The site had 434 volumes, not 100, and sealing them took 8%. One gateway's machine lost five of its eight cores, and 0.3% of requests were refused. |
| and one survivor is stopped for 85% of the time | 13.8 | It was called slow, and was given nothing to store. It still read 0.92 of a share, since without spares all ten helpers are needed. |
| and the load is 1.8 times a survivor's share | 6.5 | Clients took 62% of the disks, two thirds of that for reads. 5% of requests were refused. The heal had not ended after 61 s. |
| disks twice as fast, no clients | | The disks were 46% idle, and moved about the same bytes as at the usual speed, with 1.7 of 4 cores busy. Our script killed the rack in two halves, so there is no rate. |

The extra volumes were probably opened while the archive was filled flat out: a scratch hook wanted 80 open, and more are opened as nodes turn slow. We did not confirm it.

## What failed

- The first run's record of requests was lost, and a faster disk in another was set back before its heal began.
- Spares were asked for, and none was made. Nodes claimed 15 TB on file systems of 32 GB, so they rightly found no room. **No heal with spares has run on separate machines.**
- This size cannot show whether writes [share their syncs](shared-syncs.md#gateways-whose-lists-differ). Eleven images a second share few at best.

## What stands in the way

Waiting, and not work. With faster disks the bytes did not rise, although neither disks nor processors were full. We did not find out whether that is the tunnel, the hosts, or two batches in a worker's memory being too few for such uneven machines.
