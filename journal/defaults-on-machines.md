# The defaults on separate machines

## The question

No heal with spares or with encrypted data had run on separate machines, and the one run of 1,200 nodes was [3.8 times the limit](where-the-time-goes.md#the-question-for-separate-machines), with most small PUTs refused. One machine cannot run 1,200 busy nodes, and the scale test has no processors and no network. So:

1. Does a rack of 40 heal at 20 MB/s a disk under the peak, with pairs, two spares, encryption and HTTPS, on machines of which some are starved?
2. Are under 0.1% of requests refused meanwhile, with 2,000 small PUTs and 2,000 DELETEs a second?
3. Does a ledger that is replaced under that load vote again?
4. What breaks first beyond that: at twice the load, with a second rack, with a site out, and after a site's power cut?

The scripts are first rehearsed on one machine, and then on 4 × 32 nodes, which also shows what a machine's disk and network carry, and so how few machines the full size needs.

A second cluster of 4 × 32 then asks whether the fixes that the first one led to hold, and whether five ledgers of eight cores bear 2,000 PUTs, 2,000 DELETEs and 9,000 GETs a second with packing and pruning. That load alone takes 75 cores.

## The answer

**Not at full size.** A rack healed at 13.9 MB/s a disk in the middle, for a goal of 20 and a floor of 15, and 39% of the requests were refused meanwhile, for a goal of 0.1%. The run before had made 7.8, without spares or encryption.
The refusals had one cause, which only the full size shows: [the log cannot be stored as fast as it grows](bug-log-is-stored-too-slowly.md) beside the images. A replaced ledger did vote again within 1.1 times its copy.
No answer was wrong, in about 18 million requests to the three clusters.

## The clusters

Every figure is from one run. Sites were 30 ms apart. Each node was a process with a modelled disk, which booked each call to its cause. Images were random bytes, sent over HTTPS and encrypted. Every byte that was read was checked. No machine was picked out.

| | first | second | **full size** |
|---|---|---|---|
| build | da13f3c7 | a merge of about half of the changes | c15a9eb8, with all but [one](bug-hot-range-waits-for-a-slow-disk.md) |
| nodes; gateways | 4 × 32; 8 | 4 × 32; 12 | 4 × 300; 96 |
| machines; cores; core-hours | 56; 172; 49 | 60; 258; 91 | 438; 1,478; 665 |
| made-up records in the ledgers | none | 100 million | 100 million |

The damaged site had two survivors on each machine of four cores. Other sites had four or five nodes on two cores. The rig is commit c15a9eb8, and 23a5a96d has its later switch for segments.

What was not real:

- **The machines.** The network was tunnelled on their own cores. At full size the hosts withheld over 30% of the time that they wanted from a quarter of the machines, and up to 82%. That included three of the four with the etcd members.
- **The sizes.** A lost node held 1.6 GB, so a heal was about two waves of batches, and all its buffers were new. The rig opened 450 volumes at once to fill them, and hurried the spares meanwhile. The machines' disks have no room for a billion real records.
- **The times.** `dead_after` was 20 s, and freeing began after 30 s. The patrol was paused, since the made-up records have no fragments. So was packing, but for the catalog's own run.
- **The power cut** dropped unsynced writes only for gateways, healers and etcd members. Nodes and the ledger were just killed.
- The damaged site's machines sent each other a packet every 10 s, since idle tunnels are slow to wake in so large a cluster.

## Where the time goes

| a rack, under the peak and 2,000 DELETEs a second for 1,200 nodes | first | second | **full size** |
|---|---|---|---|
| lost: nodes, GB | 4, 8.2 | 4, 6.3 | 40, 63.2 |
| **the heal took; the limit, s** | 35.7; 9.8 | 25.8; 7.6 | **37.4; 8.2** |
| MB/s a disk: whole, **middle**; the limit is 29.7 | 8.2, **10.7** | 8.7, **11.3** | 6.5, **13.9** |
| **seconds until half, 90% and all of the disks had** | | | |
| begun to read | 1, 1, 1 | 0, 1, 1 | 2, 2, 5 |
| read 99% of their runs | 25, 28, 31 | 19, 21, 23 | 18, 20, 30 |
| written 99% | 29, 32, 35 | 21, 25, 25 | 22, 32, 37 |
| **median and p99 in ms, quiet → middle,** of those served | | | |
| ranges | 99, 559 → 134, 630 | 73, 447 → 73, 344 | 159, 1,338 → 158, 873 |
| small PUTs | 876, 1,806 → 1,412, 2,184 | 887, 2,205 → 791, 2,033 | 4,480, 10,413 → 7,870, 13,727 |
| images | 3,158, 8,622 → 4,304, 8,674 | 2,989, 6,716 → 2,656, 4,819 | 11,513, 26,438 → 12,349, 22,808 |
| refused: quiet, during the heal | 0.2%, 3.8% | 0.1%, none | **34%, 39%** |
| **a surviving disk's time until 90% had finished, %** (the middle) | | | |
| repair's bytes | 27.7 (32.4) | 29.4 (37.0) | 23.5 (41.9) |
| repair's seeks and syncs | 6.9 (7.9) | 7.2 (8.8) | 5.2 (8.8) |
| clients | 33.7 (33.1) | 32.4 (33.5) | 14.8 (14.3) |
| seals, new files, the index, the scrub, tidying | 11.7 (7.4) | 9.5 (5.0) | 10.3 (6.6) |
| idle | 20.0 (19.2) | 21.5 (15.7) | 46.2 (28.4) |
| **in the middle, for each disk:** the node's cores; MB/s sent | 0.40; 62 | 0.43; 75 | 0.52; 79 |
| **why the last were last** | They were 82 to 94% busy. | Two targets on a machine that lost two of its four cores. | Targets, 46 to 60% busy. Nine tenths of the disks had read all by 20 s, and why the rest took 17 more was not traced. |

The limit is counted [as before](where-the-time-goes.md). The second cluster had more gateways than the first, and other hosts, so its fewer refusals are not the changes' gain alone.

**At full size the disks mostly waited,** and half of the clients' load never reached them. In the best 10 s they read 75 MB/s each, and were 73% busy. What they waited for was not measured. In the first cluster a quarter of a node's processor time went to the first touch of new buffers, which a long heal would pay once.

## The catalog

On the second cluster, with disks that took no time, clients sent 2,000 PUTs, 2,000 DELETEs and 9,000 GETs of 4 KiB a second for ten minutes, with packing and freeing.

| | [the earlier run](steady-hour.md), on a billion alike records | now, on 100 million like real ones |
|---|---|---|
| refused | 9 to 30% | **1.0%** |
| median GET, DELETE, ms | 117, 495 | 50, 220 |
| a ledger's cores, of 8 | 4.5 | 3.7 |
| `pack` and `free` | level | level |
| a ledger that was erased answered after | 45 minutes, when the load had ended | **93 s**; its first copy of 11.7 GB took 88 s |

- **All refusals came in bursts** of under a second, in one site at a time, every 15 to 17 s. One ledger's trace of its garbage collector had that period, and marks of 0.5 to 0.9 s: Pebble's cache is on Go's heap. We did not match single bursts to single marks. The gate takes such a stall for overload, although the pile drains at once.
- **Pruning was not shown.** Its pass rested for ten minutes, so `prune` only rose.
- At full size a ledger answered 108 s after its start, with a first copy of 100 s, under the small objects' peak. There `free` grew to 817,000 in eleven minutes, and no pass of pruning ended, although the rig had cut its rest to a minute. Neither was traced.

## Pushing, at full size

These followed the first heal, with no images, since the machines' disks were nearly full. Reads and small objects stayed at the peak.

| what was done | refused | what happened |
|---|---|---|
| nothing more | 0.16% | A DELETE took 0.7 s. |
| a second rack of 40 died | 0.2% | 149 GB took 142 s, and the middle made 8.5 MB/s a disk. [The one small rack took over half of all writes.](bug-small-rack-takes-a-second-heal.md) The last 4% took 47 s, mostly while a site was cut off. |
| twice the load, for 15 s | 11% | It ended with its cause. |
| a site was cut off for 30 s | **39% in the other three** | The healing site's disks were 70% busy with decoding, and repair nearly stopped. As the site came back, its own gateways failed 147 reads with "too few fragments". |
| a site lost its power for 12 s | **32% in the other three** | Under 0.1% were refused from 12 s after its start. |

Afterwards the other three sites' clients read back the ends of their 28,440 images and all 12,877 of their small objects. The fourth site's clients had died with it, so what they wrote was not read back.

**A site out at the peak breaks the promise of serving it,** in both tries here, and in two on the first cluster. The tunnels and the two missing racks have a part in that, which we did not separate.

Two more faults showed. With 96 gateways the status often could not read the jobs' records in time, [one shard after another](bug-status-reads-shards-in-turn.md). And after the first heal it said for three minutes that repair could not rebuild some files of the log, while the first checkpoint was still being stored. That was not traced.

## What stands in the way

1. **The log's one segment at a time.** It caused the refusals, and until it is mended no run at full size has the peak's load on its disks.
2. **Idle disks on starved machines.** Virtual time gives [20 with five of 26 starved](starved-nodes.md). Here the hosts starved more, in all sites, and the disks were 28% idle in the middle.
3. **Short heals.** Two waves are mostly start and tail. Ten times the data needs machines with larger disks.
