# Earlier figures

All but the last two sections are from before small objects became whole copies. They stood in [docs/performance.md](../docs/performance.md) at 0a91c9d. They were taken on the same machine, with a kinder model of a disk, and small objects were still coded.
† marks runs in which the machine's cores waited for its host a second or more for each second of the run, or nearly so.

## The goals of that time

"Under load" means the ranges and single-PUT images of the target's peak, `--load tidewater --large-only`. A rack is 600 TB at full size, and two of a site's 16 nodes in the lab.

| goal, on spinning disks | result | kind | |
|---|---|---|---|
| A rack with no clients: 21 MB/s rebuilt for each surviving disk, or 30 hours | 19.8 and 20.3, or 32 hours | modelled | **missed** by 3 to 6% |
| One node with no clients in 1.25 hours | 1.18 | projected | met on paper |
| Under 1 access for each MB rebuilt | 0.58 to 0.84 | modelled | met |
| Under load, 75% of the disk time that clients leave moves repair's bytes | 63 to 67% | modelled | **missed** |
| Under load, read p99 within 1.5× while a rack heals, in every run | 1.19× to 1.42× in three runs, and **23×** in one longer heal; on capped machines 1.05× to 1.5× | modelled; measured | **missed** in that one, and not explained |
| Large PUTs keep up while healing | 259 done for 257 offered, and none failed | modelled | met |
| The 21 MB/s holds on an aged store, and with parts and slow nodes | aged 19.8 and 23.7; parts and slow nodes 17.2 | modelled | **missed** |
| At full size, a node restarts in 5 s and a rack returns in a minute | 2.7 s; 29 s | measured, with a faked store | met, but no real index was opened |
| A node stays under 512 MB when busy | up to 500 MB, and 512 in one altered build; 515 and 522 where clients fill the disks | measured | met, but **missed** under overload |
| The projection is within 15% of the lab | within 8% with no clients; a third too hopeful under load | | **missed** under load |

The rest were all measured. Those with a commit are from before the store and the healer were rewritten, and have not been repeated.

| goal | result | |
|---|---|---|
| With no caps, a rack heals as fast as at c237af1 | median 627 MB/s against 573, but slower in two pairs of three | no difference beyond the noise |
| With no caps, a rack heals at 3× tuned Ceph's best | the median is 1.7× to 2.1× | **missed** |
| An idle node stays under 50 MB | 65 MB resident | **missed** |
| A capped heal is within 1.25× of what the caps allow (c985b2d to f55bb00) | [`local` 1.13 to 1.22, `mbr` 1.07 to 1.16](healing-speed.md#healing-against-caps); with half the data up to 1.31 | met once a heal lasts 4 s |
| With no caps, read p99 is within 1.5× while a rack heals (up to f55bb00) | [1.0× to 4.5×](healing-speed.md#healing-with-no-caps-beside-ceph); with 1,200 nodes on one machine, up to 5.7× | **missed**, or met by luck |
| With 2% slow nodes a heal takes at most 1.3× as long (6f4d1ff and after) | capped: 1.09×; uncapped: 1.4 to 1.9 s, against 0.9 to 1.5 | **missed** without caps |
| With 70% small objects, at least half the rate (c985b2d) | 373 MB/s against 375, with no seeks | met |
| Nothing grows with the square of the cluster (e61514b) | 19× the nodes cost at most 11× in any figure | met |
| Twice the machines heal 1.7× as fast (after ce7bfd6) | [1.83×](real-machines.md#twice-the-machines) | met |
| PUT at 80% of the disk, GET at 2 GB/s (00c4d11, d23540f) | 89% or more; 2.9 GB/s | met |
| First byte in 2.5 round trips, small PUT in 3.5 (d23540f) | medians of 2.2, and 3.43 to 3.46 | met |
| Under 0.25 cross-site bytes per byte read, with a cache (c985b2d) | 0.247 with 287 images, 0.18 with 1,074 small objects; 0.36 with 36 images | met, given enough objects |

## Spinning disks, with no clients

    regrow bench heal --scenario rack --disk hdd --load none

**Modelled**, one run each. The disks could stream 26 MB/s each. At full size a rack takes 641 hours divided by the rate.

| | add | commit, seed | MB/s a disk | accesses a MB | heal, s | disks idle |
|---|---|---|---|---|---|---|
| [the old layout](modelled-disk.md#the-old-layout) | | 67151d2, 1, on a busy machine | 2.6 | 27 | 94 | 32% |
| **a rack** | | e6b6ee2, 1 † | **19.8** | 0.58 | 12.6 | 16% |
| a longer heal | `--data 192GiB` | e6b6ee2, 1 | **20.3** | 0.65 | 35.8 | 10% |
| an aged store, first heal | `--aged` | cc9f807, 7 | 19.8 | 0.65 | | |
| its second heal | | | 23.7 | 0.59 | | |
| images in 8 MiB parts, and 2% of nodes slow by 500 ms | `--parts-share 1 --slow-share 0.02` | cc9f807, 7 | 17.2 | 0.64 | | |
| one disk at half speed | `--half-speed-disks 1` | a110dfb, 1 | 13.1 | 0.63 | 18.0 | 37% |
| one node | `--scenario node` | e6b6ee2, 1 † | 14.0 | 0.79 | 8.1 | 13% |
| one node, `mbr` | `--scenario node --profile mbr --link 0 --data 40GiB` | cc9f807, 7 | 12.3 | 0.84 | | |

One node has a lower rate because each byte rebuilt moves 11 on the disks, where a rack's moves 7.6. In the runs at e6b6ee2 and a110dfb nothing crossed between
sites, and the largest node peaked at 413 to 483 MB. `mbr` sent 1.00 for each byte rebuilt, as planned. What keeps the rack from 21 is idle time:
[a short heal's start and end](streaming.md#what-is-left), and disks that finish before the busiest.
**One half-speed disk costs a third of the rate**: a stripe that lacks two fragments needs all ten others in its site, so the heal waits for that disk.
The longer heal's timeline missed its first 12 s. Its total is from the healer's own clock and counters, as in every run.

## Spinning disks, under load

    regrow bench heal --scenario rack --disk hdd --load tidewater --large-only

**Modelled.** The two commits ran in turn, with seeds 1, 2 and 3.

| | the old layout, 67151d2 | **f42cc9e** |
|---|---|---|
| MB/s rebuilt for each disk | 1.38, 1.42, 1.24 | **11.8, 11.6, 12.4** |
| read p99, quiet → healing, ms | 128 → 1,131, 118 → 993, 122 → 1,350 | **90 → 128, 107 → 127, 101 → 123** |
| of the time that clients leave, the share that moves repair's bytes | 0.04 | 0.63, 0.63, 0.67 |
| median large PUT, quiet → healing, s | 0.48 → 1.6 to 1.9 | 0.62 → 0.70 |

The old layout made 70 to 77 accesses for each MB, the clients' included. At f42cc9e the heals took 20 to 22 s, which at full size would be 52 to 55 hours.
Large PUTs done and offered were 52 and 52, 44 and 41, and 42 and 44. No request failed, nothing crossed between sites, and the largest node peaked at 462 to 477 MB.
A large PUT in a quiet cluster has become slower, by 0.14 s.

**A longer heal missed the goal for reads by far.** One run at f315a96, with `--data 192GiB --seed 1`, rebuilt 13.0 MB/s a disk for 59 s, with a share of 0.66, and
121 large PUTs done for 120 offered. No request failed, and the largest node peaked at 500 MB. But read p99 went from 107 to **2,443 ms**, over 22,377 reads.
We have not found out why. In both runs with 192 GiB, the first status after the loss came only when the heal was well under way. So we suspect that deleting the
dead nodes' files stalled the machine's one disk, which etcd shares. That is a guess, and the later commit may also be to blame. The run's latency over time was not kept.

### With small objects too

    regrow bench heal --scenario rack --disk hdd --load tidewater --data 16GiB --seed 1

**Modelled**, one run at a110dfb. The whole of the peak does not fit. Clients kept the disks 83% busy before the loss, and took 95% of their time during the heal.
Repair got **1.9 MB/s a disk**, which at full size is 14 days. Read p99 went from 232 to 414 ms, or 1.8×, and the median large PUT from 1.1 to 1.5 s.
No request failed, and the large PUTs kept up. The largest node peaked at 522 MB.

Two reports were wrong in this run. `status` mostly blamed "processors or the network", while the disks were 99% busy. And `repair_streaming_share` was 1.31, which
a share cannot be, so do not trust it when clients leave almost nothing.

The default heal under load was repeated at 5d17aa1, with seeds 1 to 3 (modelled). It rebuilt 11.7, 12.3 and 12.3 MB/s for each disk, and streamed for 62 to 64% of the
time left. Read p99 went from 91 to 139, 94 to 117 and 101 to 128 ms, so the first is 1.53 × and **just misses**. That commit also changes the words of `status` for
disks that clients fill, which only a unit test has shown.

## Separate machines with capped disks

**Measured** on 64 storage machines whose kernels cap each disk at 150 operations and 180 MB a second, with cold caches. A rack dies, one run each.
[The journal](real-machines.md#on-capped-disks) has the commands, and the power cuts, which lost none of 125,078 acknowledged writes.

| | commit | MB/s rebuilt for each disk | heal, s | read p99, quiet → healing, ms |
|---|---|---|---|---|
| the old layout, under load | c237af1 | 2.7 to 2.9 | | 135 → 997 |
| no clients | 0c28ade | **20.4** | 66 | |
| under load | 0c28ade | **17.1** | 76 | 109 → 133 |
| under load | a110dfb | **17.7** | 89 | 131 → 138 |
| under load, with the long runs of a disk that seeks forced on | 0c28ade, altered | 18.1 | 75 | 99 → 148 |
| under load, while another whole site is out | 0c28ade | **0.6** | not finished | 8,300 → 32,000 |

No request failed or was wrong. These caps are kinder than a spinning disk: reads and writes each get the whole allowance, and a seek costs nothing extra.
So do not turn these rates into hours. Ceph was not run on these disks, for lack of time.

## Restarts at full size

    regrow bench restart --disk hdd --nodes-per-site 300 --seed 1

**Measured** on 1,200 real processes that list 600 million stripes, which [have no bytes](../docs/lab.md#full-size). So this shows what a restart costs the healers and etcd,
and not how long a real index takes to open. The idle cluster used 7.7 cores, which are taken off.

| until healthy | one node's clean restart | a rack of 37 that returns intact |
|---|---|---|
| e6b6ee2, one run | **2.7 s**, 14 CPU-seconds | **29 s**, 347 CPU-seconds |
| an earlier run, on an overloaded machine | 5.6 s | 86 s |

## Fast disks, beside Ceph

    regrow bench heal --scenario rack --link 0 --rtt 0 --read-rate 0 --write-rate 0 --data 20GiB

**Measured** on the machine's own disk, with no clients and no delay, as Ceph is. The data fits in the page cache. The rows of each group ran in turn.

| | rebuilt MB/s | cross-site per byte rebuilt |
|---|---|---|
| c237af1, the old store and healer; seeds 1, 2, 3 | 573, 781, 375 | 0.000 |
| **a110dfb** | **627, 671, 342** | at most 0.001 |
| | | |
| c237af1 | 460 | |
| 1c6499f | 664 | |
| | | |
| Ceph, one OSD | 292 (53) | 4.48 |
| Ceph, one OSD, steered by hand | 280 (58), 216 (40) | 0.10 |
| Ceph, two OSDs, steered by hand | 274 (90) | 4.01 |

These heals last 1.4 to 2.9 s, and vary more from run to run than between the commits. A node peaked at 211 to 294 MB, against 189 to 219 before, and a gateway at 1.4 GB against 0.6.
On another day Ceph's best was 370. [Older commits](healing-speed.md#healing-with-no-caps-beside-ceph) gave 554 to 763, and one of them as little as 318.

Ceph's first figure runs from 1% to 99% of its traffic. The one in brackets runs from the release of recovery until it reports clean.
Its repairs were only 81 to 246 MB, and its fixed seconds would vanish in a real one, so we hold ourselves to the first. This was Ceph 16.2.15
with its LRC plugin (12+4+4, a local group in each site), 32 BlueStore OSDs on sparse files in four network namespaces, no encryption and 2 GB
of data. Backfills and active recoveries were raised to 64 and the sleeps set to 0. Steering pins the surviving shards, and puts each primary in the damaged site.

## The five profiles

This section and the two after it were **measured** on the machine's own disk, with the old store and healer. Their `bench heal` commands ran with
`--quiet 1s --dead-after 2s` unless they say otherwise. [The catalog at size](catalog-at-size.md) has a page of its own.

    regrow bench heal --profile P --scenario S --data 3GiB --slow-share 0.02 --read-rate 200 --seed 7

At e61514b, one run each, with 1 Gbit/s links of which repair gets half, and two nodes slow by 500 ms. Traffic is for each byte
rebuilt: 74 to 80 MB for a node, and 142 to 166 MB otherwise. CPU is that of nodes and gateways from the loss until
healthy, and includes serving the clients.

| profile | loss | cross-site, metered | planned | optimum | same-site | disk | heal, s | CPU, s | read p99, quiet → healing, ms |
|---|---|---|---|---|---|---|---|---|---|
| **`local`** | node | **0.000** | 0 | 0 | 8.9 | 9.9 | 0.4 | 16 | 74 → 75 |
| | rack | **0.001** | 0 | 0 | 6.6 | 7.2 | 0.9 | 19 | 71 → 79 |
| | random | **0.001** | 0 | 0 | 6.7 | 7.3 | 0.9 | 20 | 71 → 75 |
| `hybrid` | node | 0.002 | 0 | 0 | 9.2 | 10.0 | 0.9 | 18 | 70 → 75 |
| | rack | 0.207 | 0.205 | 0.205 | 9.5 | 9.8 | 1.3 | 25 | 70 → 106 |
| | random | 0.392 | 0.389 | 0.389 | 9.3 | 9.6 | 1.4 | 26 | 70 → 106 |
| `mbr` | node | 1.006 | 1.000 | 1.000 | 19.7 | 20.0 | 1.5 | 30 | 72 → 131 |
| | rack | 1.181 | 1.176 | 1.088 | 18.6 | 18.7 | 2.2 | 40 | 72 → 117 |
| | random | 1.291 | 1.286 | 1.143 | 17.8 | 17.9 | 2.2 | 40 | 75 → 113 |
| `msr` | node | 1.506 | 1.500 | 1.500 | 24.9 | 30.0 | 1.6 | 33 | 71 → 228 |
| | rack | 1.597 | 1.592 | 1.500 | 22.0 | 25.6 | 2.8 | 48 | 73 → 171 |
| | random | 1.656 | 1.650 | 1.500 | 20.2 | 23.1 | 2.5 | 42 | 73 → 140 |
| `rs` | node | 19.03 | 19.00 | 1.500 | 28.9 | 29.0 | 10.1 | 75 | 72 → 80 |
| | rack | 15.55 | 15.52 | 1.500 | 23.4 | 23.6 | 14.5 | 108 | 72 → 78 |
| | random | 11.56 | 11.54 | 1.500 | 17.3 | 17.4 | 10.7 | 79 | 73 → 79 |

Before [helpers could lead](healing-speed.md#helpers-lead-too) (ed3002d), the same runs took 0.5 to 1.3 s for `local`, 1.8 to 2.1 for `hybrid`, 3.2 to 5.8 for `mbr`,
3.6 to 5.2 for `msr` and 16 to 18 for `rs`, and p99 stayed at 116 ms or less.

```mermaid
xychart-beta
    title "Cross-site bytes for each byte rebuilt after a rack, as metered"
    x-axis ["local", "hybrid", "mbr", "msr", "rs"]
    y-axis "bytes" 0 --> 16
    bar [0.001, 0.207, 1.181, 1.597, 15.55]
```

Two of 16 nodes can never take three fragments of a stripe, which is when `local` needs the links. The next table has
that case. [Choosing the default](choosing-the-default.md) weighs it, and [codes.md](../docs/codes.md) plots the bounds.

## 64, 300 and 1,200 nodes

    regrow bench heal --scenario rack --nodes-per-site 300 --data 3GiB --read-rate 100 --dead-after 5s

At e61514b. CPU and etcd's bytes cover the six or seven seconds from the loss until healthy. Each role's figure is the
sum over its processes, except for memory, which is the largest peak of any one.

| | 64, rack | 300, rack | 1,200, rack | 1,200, 40 at random |
|---|---|---|---|---|
| rebuilt, MB | 165 | 173 | 173 | 172 |
| heal, s | 0.48 | 0.62 | 1.34 | 1.11 |
| cross-site: metered, planned, optimum | 0.001, 0, 0 | 0.001, 0, 0 | 0, 0, 0 | 0.422, 0.420, 0.210 |
| read p99, quiet → healing, ms | 69 → 75 | 72 → 87 | **74 → 238** | **95 → 234** |
| failed writes | 0 | 0 | **1**, not diagnosed | 0 |
| CPU, s: nodes, gateways, healers, etcd | 9, 5, 2, 5 | 18, 7, 3, 6 | 57, 11, 13, 9 | 48, 11, 12, 8 |
| memory, MB: node, gateway, healer, etcd | 166, 469, 69, 76 | 120, 452, 87, 78 | 96, 465, 157, 79 | 93, 470, 156, 80 |
| sockets: nodes, gateways | 1,985, 1,639 | 3,515, 2,425 | 9,746, 6,429 | 9,341, 6,103 |
| sockets: healers, etcd | 116, 482 | 343, 482 | 1,214, 482 | 1,212, 482 |
| etcd's bytes between sites, MB | 0.66 | 0.95 | 1.42 | 1.01 |

The healers' sockets grow fastest, at one for each node. The data was the same at each size, so this shows the cost of nodes,
and not that of volumes. A heal of a second holds only about a hundred reads, so its p99 is one or two of them.

At ed3002d the four tails were 71 → 92, 72 → 121, 90 → 334 and 77 → 272 ms, and 0.450 crossed at random. At 1,200, earlier commits gave 128 to 440 ms.
A profile of that second shows first handshakes, first page faults and polls beside the repair itself,
in 1,200 processes on 32 cores. Starting only 32 jobs at a time did not cure it.

At df37c06, `hybrid`, with 40 of 1,200 at random, sent 0.801 (planned 0.798, optimum 0.539) in 1.45 s, with p99 going from 99 to 185 ms.
An idle node of a new lab of 64 has 45 MB resident, most of it the shared binary: its proportional share is 10 MB.
Twelve seconds into the run of 1,200, the mean was 48 MB and the largest 53.

## Serving

    regrow bench serve --preset large --link 0 --rtt 0 --duration 3s --warmup 1s

| 60 MB objects, at 00c4d11 | `dd`, synced, GB/s | PUT, GB/s | share of `dd` ÷ 1.6 | GET, GB/s |
|---|---|---|---|---|
| the machine had just started | 0.33 | 0.90 | | 1.92 |
| | 2.2 | 1.22 | 89% | 2.74 |
| | 2.1 | 1.26 | 96% | 2.74 |

On a machine whose disk took 1.5 GB/s, d23540f and 4030c32 ran in turn: PUT 0.96 and 1.02 GB/s against 0.95 and 1.00, which is all that
the disk allows, and GET 2.89 and 2.91 against 2.17 and 2.54 (†).

A byte written sends 1.002 between sites, and a byte of a whole read 0.668.

    regrow bench serve --nodes-per-site 12 --workers 4 --seed 1 --cache 107MB --read-rate 200 --warmup 90s --duration 60s --object-size S

Ranges with Zipf 1.1 over 2 GiB. A site's two gateways together cache a tenth of that. The figures are cross-site bytes per byte
read, with etcd's traffic and the heartbeats. With no cache it is 0.81. These ran on six busy cores, so they say nothing of speed.

| objects | a cache for each gateway (4030c32) | one for the site | the best that any cache of a tenth could do |
|---|---|---|---|
| 36 of 60 MB | 0.585, at 300 reads a second | **0.359** | 0.309 |
| 269 of 8 MB | | 0.236 | 0.195 |
| 1,074 of 2 MB | 0.295 | 0.178 | 0.148 |

The skew is over objects and offsets are uniform, so the number of objects sets the last column: below 100, no cache reaches 0.25.
With 287 of 60 MB it was **0.247**, at a p99 of 75 ms, in one run on the idle machine (c985b2d,
`regrow bench serve --data 16GiB --cache 859MB --read-rate 800 --warmup 150s --duration 30s`).
 [The journal](cache.md) has the sums, and every run.

On the idle machine, with 30 ms round trips and before the site had one cache, a range took 66 ms at the median and 72 or 73 at p99,
cached or not, since it waits for the catalog. The first byte took as long as the whole range.

    regrow bench serve --preset mix --read-rate 1000 --write-rate 250 --data 200MB --duration 5s --warmup 1s

| small objects and ranges: reads + writes offered a second | reads: p50, p99, ms | writes: p50, p99, ms | failed or not sent |
|---|---|---|---|
| 20 + 10 (00c4d11) | 66, 70 | 105, 115 | 0 |
| 20 + 10 (d23540f), two runs of 10 s | 66, 93; 66, 71 | 103, 134; 104, 125 | 0 |
| 1,000 + 250 (4030c32), three runs | 71 to 72, 83 to 86 | 136 to 147, 179 to 197 | 0 |
| the same at d23540f, in turn with those | 71, 80 to 87 | 126 to 129, 166 to 170 | 0 |
| 2,250 + 500 (00c4d11) | overloaded: 901 served a second | 184 a second | 48% |
| 4,500 + 1,000 (00c4d11) | overloaded: 844 | 201 | 75% |

The runs at 00c4d11 lasted 6 s, and the two large ones stored 1 GiB first.
One machine does not hold the preset's 9,000 + 2,000; [64 machines](real-machines.md) did. Since those,
[packing](small-objects.md) and the [transport](transport.md) have changed.

## The old store beside the new, under the whole load

    regrow bench heal --scenario rack --disk hdd --load tidewater --data 128GiB --quiet 3s --seed N

**Modelled**, with seeds 1, 2 and 3. The old store coded its small objects, and had `--data 8GiB --quiet 2s`, or its heals would have taken half an hour.
It ran in turn with e026c82, which gave 11.5, 11.0 and 9.5 MB/s. The last column is from another day.

| | the old store, ec40539 | 578cdc0 |
|---|---|---|
| MB/s for each disk | 0.11, 0.32, 0.13 | **11.0, 11.6, 10.8** |
| the heal, s | 384, 111, 296 | 45, 43, 46 |
| until no stripe lacks two fragments, s | 384, 78, 294 | 27, 27, 28 |
| read p99, quiet → healing, ms | 757 → timed out, 412 → 2,690, 953 → timed out | 98 → 144, 86 → 267, 87 → 287 |
| small PUT p99, quiet → healing, s | 1.6 → timed out, 1.0 → 15, 1.7 → timed out | 0.32 → 0.47, 0.29 → 0.41, 0.29 → 0.57 |
| images done of those offered while healing | 1,439 of 1,497, 399 of 451, 980 of 1,024 | 188 of 184, 166 of 169, 219 of 220 |
| requests that failed | 18,407, 0, 32,728 | none |
| clients' share of the disks: quiet; healing | 98 to 100%; 94 to 96% | 21, 22, 24%; 35, 33, 38% |
| largest node, MB | 628, 527, 603 | 1,563, 1,495, 1,465 |
| the machine's load for each core | 4.4, 3.8, 4.0 | 2.0, 1.6, 2.2 |

A run of 6a66def that shared its machine, at a load of 8 for each core, rebuilt 4.4 MB/s. `status` blamed the processors, 3% of the requests failed, and none was wrong.

With 53c3d42, less the change of its parent 3b6a964, one run of that command with seed 1 gave 11.4 MB/s and a heal of 44 s, and no stripe lacked two fragments after 30 s.
Read p99 went from 96 to 144 ms, and that of small PUTs from 316 to 565. It read everything back, and had an [earlier rule](node-memory.md#buffers) for keeping buffers.

A lone small PUT had medians of 148 and 135 ms at 6a66def, against 170 and 139 at ec40539. They ran in turn on a busy machine, with
`regrow bench serve --preset mix --disk hdd --read-rate 0 --write-rate 2 --data 10MB --duration 15s --warmup 5s`.

## Before 0.2.0

These stood in docs/performance.md at 344cb13a. 53c3d42† is commit 53c3d42 without the change of its parent, 3b6a964. [rack-verdict](rack-verdict.md) has the figures and goals that followed.

### With twice the data

    regrow bench heal --scenario rack --disk hdd --load tidewater --data 128GiB --quiet 3s --seed N

**Modelled**, at 578cdc0, an earlier build. At full size, these rates would heal a rack in 55 to 59 hours.

| | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| MB/s rebuilt for each disk | **11.0** | **11.6** | **10.8** |
| the heal, s | 45 | 43 | 46 |
| until no stripe lacks two fragments, s | 27 | 27 | 28 |
| read p99, quiet → healing, ms | 98 → 144 | 86 → 267 | 87 → 287 |
| small PUT p99, quiet → healing, s | 0.32 → 0.47 | 0.29 → 0.41 | 0.29 → 0.57 |
| image uploads while healing: finished, begun | 188, 184 | 166, 169 | 219, 220 |
| clients' share of the disks' time, quiet → healing | 21 → 35% | 22 → 33% | 24 → 38% |
| memory of the largest node, MB | 1,563 | 1,495 | 1,465 |
| the machine's load average for each core | 2.0 | 1.6 | 2.2 |

No request failed, every run read everything back at the end, and no repair byte crossed between sites. Clients use more of a healing site's disks because a read of a lost fragment goes to ten of them.
The disks were idle for 11 or 12% of the heal.

**One machine is too small for this lab, and the slowest reads show it.** The benchmark reports p99 in steps of 3 s. In the second run it was 100 to 160 ms in every step but one, where it was 572. In the third, six steps in a row were over 200.
In all seven of those steps the machine's own disk was slow: a probe of it took 42 to 105 ms, against 36 at most otherwise. Two early steps of the third run were over 200 with no such cause.
In [virtual time](../docs/testing.md#clusters-in-virtual-time), where computing takes no time, the same code heals at 12.0 and 12.4 MB/s, with a read p99 of 91 ms against 77 when quiet. [The journal](slowest-reads.md) has what the slowest reads wait for.

### Other losses and conditions

**Modelled**, one run each, at 53c3d42†. The command is `regrow bench heal --disk hdd --seed 1` with the flags shown.
Only the runs marked ‡ read everything back at the end, and those had an [earlier rule](node-memory.md#buffers) for keeping buffers.

| case | flags | MB/s a disk | heal, s | until none lacks two, s | read p99, ms | small PUT p99, ms |
|---|---|---|---|---|---|---|
| one node | `--scenario node --load tidewater` | 7.9 | 14 | | 103 → 125 | 313 → 443 |
| one disk at half speed ‡ | `--scenario rack --load tidewater --half-speed-disks 1` | 11.2 | 22 | 16 | 96 → 138 | 337 → 451 |
| little memory ‡ | `--scenario rack --load tidewater --node-memory 512MB --data 16GiB` | 5.5 | 11 | 6 | 94 → 136 | 290 → 471 |
| no clients | `--scenario rack --load none --data 128GiB` | 20.4 | 24 | 14 | | |
| no clients, one disk at half speed ‡ | `--scenario rack --load none --half-speed-disks 1` | 20.1 | 12 | 8 | | |
| no clients; an aged store, uploads in parts and slow nodes | `--scenario rack --load none --aged --parts-share 1 --slow-share 0.02` | 19.0, then 22.2 | 15 for the second | 11 | | |

One node heals at a lower rate than a rack, because each byte rebuilt makes eleven disks pass over a byte. It moves less over the network: 5.65 bytes for each one rebuilt, where a rack moves 7.
The aged store heals twice. Its second heal had fewer bytes to move for each one rebuilt, so the first is the fairer figure. [The journal](time-that-clients-leave.md) has what was tried.

In a site of 14 nodes, a disk at half speed does hold the heal up. With [`--hour-worth 1000000`](../docs/promises.md#when-repair-sends-more), repair read from other sites in its place. That sent 0.16 bytes between sites for each one rebuilt, and took 6.8 s and not 9.0.
It was one pair of runs at 6a66def, on a busy machine, with `--scenario rack --load none --half-speed-disks 1 --nodes-per-site 14 --racks-per-site 7 --node-memory 1GB --data 16GiB`.

With each node capped at 25 MB/s on the machine's own disk ‡, a rack took 9.4 and 10.3 s, where the cap allows 7.7 and 7.8. That was **measured** with seeds 1 and 2, by
`regrow bench heal --scenario rack --link 0 --node-rate 25MB --read-rate 100`.

### On separate machines

**Measured** with each of the 64 nodes on a virtual machine of its own, whose kernel caps its disk at 150 operations and 180 MB a second. Caches are cold.
No single command repeats these runs: [the journal](real-machines.md#under-the-whole-load) has the set-up.

| a rack | build | MB/s a disk | heal, s | read p99, healing ÷ quiet | small PUT p99 while healing, ms |
|---|---|---|---|---|---|
| under the whole load, three runs of the release | c8742d8 | **13.0, 13.1, 13.9** | 91, 101, 105 | 1.45, 1.37, **1.78** | 550, 555, 767 |
| an earlier build on the same machines | fc6bd8d | 13.5, 14.0 | 85, 93 | 1.85, 1.57 | 965, 621 |
| under the whole load, on other machines | 73850f0 | 15.5 | 75 | 1.52 | 1,897 |
| the same, three runs | fc6bd8d | 15.5, 15.6, 14.1 | 74, 76, 84 | 1.22, 1.40, 1.25 | 480, 582, 399 |
| with one disk capped at half | 73850f0 | 11.5 | 102 | 1.15 | 356 |
| no clients | fc6bd8d | 18.8 | 60 | | |

In [the release's runs](real-machines.md#the-release), one request of 281,501 failed, none was wrong, and no repair byte crossed between sites. The access log cost nothing that could be measured.
In the first run of 73850f0, two disks of another site stalled by themselves for about 10 s, which caused the 1,897 ms. A healing node used 0.44 of a core.

These caps are kinder than a spinning disk: reads and writes each get the whole allowance, and a seek costs nothing extra. So do not turn these rates into hours.

### The goals

These are the project's own goals. Unless a row says otherwise, they are for spinning disks under the whole load, and the results come from the sections above.

| what | goal | result | kind | verdict |
|---|---|---|---|---|
| a rack's heal | 11.7 MB/s a disk, or 55 h; better, 13.4 | 10.8 to 11.6, or 55 to 59 h | modelled | **missed** by 1 to 7% |
| | | 12.0 and 12.4 where computing takes no time | modelled, in virtual time | met |
| | | 13.0 to 13.9 on disks that charge no seeks | measured | met |
| the same, with one disk at half speed | the same | 11.2; on separate machines 11.5 | modelled; measured | **missed** |
| read p99 while a rack heals | 1.5× its quiet value, with PUTs keeping up | 1.47×, 3.1×, 3.3×; PUTs keep up | modelled | **missed** in two runs of three |
| | | 1.17× and 1.20× where computing takes no time | modelled, in virtual time | met |
| | | 1.37× to 1.78× on separate machines | measured | **missed** in one run of three |
| a small PUT's p99 | 400 ms | 293 to 324 quiet, 411 to 566 healing | modelled | **missed** while healing |
| a small PUT with no other load | no slower than [when small objects were coded](earlier-figures.md#the-old-store-beside-the-new-under-the-whole-load) | medians of 148 and 135 ms, against 170 and 139 | modelled | met, on a busy machine |
| clients' share of a healthy disk's time | 20% | 21 to 24% | modelled | **missed** |
| the heal of one node of 15 TB | 2 h | 1.7 h | projected | met |
| its download for each byte rebuilt | 6.5 | 5.65 | modelled | met |
| a rack's heal with no clients | 22 MB/s a disk | 20.4; 20.1 with a disk at half speed | modelled | **missed** |
| the same, with an aged store, parts and 2% slow nodes | 21 | 19.0, and 22.2 in a second heal | modelled | **missed** |
| accesses for a small GET; for 1 MB of an image in parts | 1.5; 1.7 | 1.05; 1.52 | modelled | met |
| syncs for a small PUT | 1 | 1.09, counting the idle cluster's own | modelled | **missed** |
| syncs for an image: as one PUT; in parts | 48; 60 | 50; 67 | modelled | **missed** |
| a rack's heal with nodes capped at 25 MB/s | 1.25× the least that the cap allows | 1.21×, 1.32× | measured | **missed** in one run of two |
| a node's memory | within `node_memory` | 2.1 GB of 3 GB; 299 of 512 MB | measured | met, but no lab has a full disk's index |
| storage | 1.6×, within 0.5% | 1.606× | [arithmetic](small-objects.md) | met |
| sixteen gateways during a heal | take 5 GB/s of writes | [the test machines' network could not carry it](real-machines.md#5-gb-a-second-was-not-reached) | | not shown |

The goals below were last **measured** on older code, and have not been repeated. [The journal](earlier-figures.md) has their commands, commits and runs.

| goal | result | verdict |
|---|---|---|
| Among 1,200 nodes, one restarts in 5 s and a rack returns in a minute | 2.7 s; 29 s | met, but no real index was opened |
| On fast disks, a rack heals at 3× the best rate of a tuned Ceph | 1.7× to 2.1× | **missed** |
| On fast disks, read p99 stays within 1.5× its quiet value meanwhile | 1.0× to 4.5× | **missed** |
| An idle node stays under 50 MB | 65 MB | **missed** |
| Twice the machines heal 1.7× as fast | 1.83× | met |
| PUT at 80% of the disk's rate, GET at 2 GB/s | 89% or more; 2.9 GB/s | met |
| A read's first byte in 2.5 round trips between sites, and a small PUT in 3.5 | medians of 2.2 and 3.5 | met |
| With a cache, under 0.25 bytes between sites for each byte read | 0.247 with 287 images; 0.36 with 36 | met, given enough objects |

## The five profiles under load, at 53c3d42

The build lacked the change of its parent, 3b6a964.

    regrow bench heal --profile P --scenario S --data 3GiB --slow-share 0.02 --read-rate 200 --seed 7

These are **measured** on the machine's own disk, one run each, while clients read and write and two nodes are slow by 500 ms. Every figure is in bytes for each byte rebuilt.
*Planned* is what the code should send, and the *optimum* is [the least that any code could](../docs/codes.md#the-bound) with the same storage and tolerance.

| profile | loss | between sites, on the meter | planned | optimum | inside sites | on the disks |
|---|---|---|---|---|---|---|
| **`local`** | node | **0.002** | 0 | 0 | 9.2 | 9.9 |
| | rack | **0.002** | 0 | 0 | 6.5 | 7.1 |
| `hybrid` | node | 0.004 | 0 | 0 | 9.3 | 10.0 |
| | rack | 0.197 | 0.195 | 0.195 | 9.1 | 9.8 |
| `mbr` | node | 1.003 | 1.000 | 1.000 | 19.3 | 20.0 |
| | rack | 1.147 | 1.143 | 1.071 | 18.3 | 19.0 |
| `msr` | node | 1.505 | 1.500 | 1.500 | 24.4 | 30.0 |
| | rack | 1.577 | 1.573 | 1.500 | 22.1 | 26.5 |
| `rs` | node | 19.03 | 19.00 | 1.500 | 28.8 | 29.0 |
| | rack | 16.72 | 16.68 | 1.500 | 25.3 | 25.4 |

A run rebuilt 63 to 79 MB for a node, and 135 to 172 MB for a rack. No request failed. The machine was busy with other work, so times are left out.

By repair's own counters `local` sent nothing between sites. The 0.002 on the meter is repair's use of etcd. Inside the site, a node's repair moves 9.2 here and not the usual 5.65,
because it reads ten whole fragments to do without a slow helper.

`local` needs the links only when a stripe loses three fragments in one site, which two nodes cannot cause. When 40 of a site's 300 nodes died at random, it sent **0.438** (planned 0.439, optimum 0.219):

    regrow bench heal --scenario random --nodes-per-site 300 --data 3GiB --read-rate 100 --seed 7

That was one run of 1,200 processes on the idle machine. The heal took 2.4 s, and read p99 rose from 73 to 1,096 ms. With so little data the figure depends on which nodes die:
[another run](wider-shapes.md) gave 0.515, and the projection gives 0.52.
