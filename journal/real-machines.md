# On separate machines

The lab shares one kernel, so it can neither lose a page cache nor leave a connection half open. These runs used 64
virtual machines and the production commands (`regrow init`, then `regrow node`, `gateway`, `healer` and `meta`; not systemd).
The sections are in the order of time. The newest is [the release](#the-release), which repeats [the whole load](#under-the-whole-load) and the power cuts.

**The machines' speeds vary, by up to a factor of two, and their network is tunnelled on their own cores.** Two cores
did 4.0 to 9.0 GB/s of AES, and one machine's figure could nearly double in five minutes. Trust ratios before rates.
An fsync there takes under a millisecond, and a power cut drops unsynced writes but tears no 4 KiB block.

| in each of four sites | cores each | runs |
|---|---|---|
| 12 storage machines | 2 | 4 nodes each; 6 racks of 2 machines |
| 2 gateway machines | 8 | a gateway each, with HTTPS, and a healer on one |
| 1 metadata machine | 4 | the site's etcd members, and a healer |
| 1 client machine | 4 | `regrow bench serve`; it never loses power |

Sites are 30 ms apart, with links capped at 10 Gbit/s, which no run reached. The profile is `local`.

## Power loss

Each client wrote 100 small objects and three of 2 MB a second for 148 s, with `bench serve --record`. The power of
sites a, b and c was cut in turn for 6 s each, and then three times that of all 60 servers for 3 s. Then `bench verify` read
everything through another site, and once more with site d cut off and two nodes of b killed.

| run | acknowledged | exact | exact without d and two nodes | failed PUTs: whole, absent | wrong |
|---|---|---|---|---|---|
| first | 52,238 | all | all | 366, 9,074 | 0 |
| after the fix below | 54,563 | all | all | 51, 6,077 | 0 |
| control: no fsync of the store's log; 22 s, one cut of all | 8,018 | **3,944 lost** | not run | 22 unreadable, 1,306 | 0 |

In the second run, `status` said healthy within 5 s of five of the six restarts. After the second cut of all, `status --watch`
gave no answer for 17 s, though writes were back within 3 s; the first run had one such gap too. I did not find out why.

**A site that came back could hardly write for 20 s.** In the first run, nothing was lost, but about half of that site's PUTs
failed after 5 s, until 30 s after the cut. I first guessed that its etcd members were still catching up. But the *fastest*
PUT took 580 ms instead of 70, and 500 ms is a full queue of 64 messages sent four in each round trip: etcd's fallback
for a peer that has no stream. The leader was still listening to the stream from before the cut, which nobody had closed.
etcd 3.7.4 means to give up after 5 s, but it sets that timeout on its transport's `Dial`, which `DialContext`
overrides. So only TCP's keep-alive, after 30 s, ends the wait. SIGKILL closes connections, so the lab never showed it.

The transport is private to etcd, and a proxy of our own in front of it would be one more port and hop. So a member now keeps its
client port closed until the leader has opened its stream, and the site uses other members meanwhile. Failed small PUTs
in the three sites fell from 2,659, 2,814 and 2,629 to 1,691, 1,627 and 1,615, all due while their gateways were down or just starting.
A member that already served could still get a new leader that was stuck in this way, which [is mended](bug-half-open-stream.md).

**After the control, `status` said healthy.** Health compares nodes with each other, and nothing walks from the catalog
to the nodes. A stripe that every node has lost is noticed only when it is read.

**With the new transport (ce7bfd6),** each client wrote 200 small objects and three of 2 MB a second for 80 s. Site b lost power for
6 s, and later all four sites within 3 s. All 56,767 acknowledged writes read back exactly through another site. Of the 8,371 that failed,
25 were whole and the rest absent. While b was out, no other site failed a write. `status` said healthy within 5 s of both restarts.

## Twice the machines

Six storage machines a site against twelve, with the same nodes and data on each, in 16 MB objects, no client load and `scrub_rate: 2MB`.
A rack is one machine or two, so every stripe lacks two fragments either way, and 1.35 or 2.7 GB are rebuilt. The 48 machines were also
split into two clusters of 24, so both sizes ran on the same ones. Every run began from a copy of the same data, with healers built to log
their window. The time is from `last_death_ms` to `healed_ms`. "In turn" is a power cut in one site after another, with some overlap, and
"at once" is SIGKILL in all four. Except in the first row, the two small clusters healed at the same time. The goal is 1.7.

| the window follows | sites | 24 machines, MB/s | 48 machines, MB/s | ratio of medians | window | machines busy, % |
|---|---|---|---|---|---|---|
| the leads, 20 ms (d23540f) | in turn | 108 104 99 106, 98 88 90 104 | 159 148 139 155 | **1.49** | 6 → 9 | 64 → 51 |
| the same (ce7bfd6) | in turn | 93 109 96 99, 99 93 97 97 | 159 138 140 151 | **1.50** | 6 → 10 | 62 → 52 |
| the same (d23540f) | at once | 94 94 103 94, 87 87 82 85 | 158 154 153 167 | 1.72 | 6 → 10 | 65 → 57 |
| any node, 10 ms | in turn | 115 99 102 103, 111 105 96 96 | 188 187 174 190 | **1.83** | 7 → 15 | 66 → 62 |
| the same | at once | 92 89 86 95, 99 85 89 94 | 170 166 158 170 | 1.86 | 6 → 14 | 69 → 63 |
| any node, 20 ms | at once | 104 113 108 106, 105 104 113 107 | 198 192 199 195 | 1.85 | 11 → 24 | 73 → 72 |
| the same, with a lead's disk lag | at once | 92 91 105 99, 101 93 95 92 | 181 182 183 176 | 1.93 | 11 → 21 | 72 → 70 |
| nothing: at least one batch a node | at once | 96 101 95 97, 99 100 95 107 | 181; three were stopped at 16 s | | 25 → 49 | 81 → 79 |

An earlier build, which probed any node with a target of 8 ms, gave 110, 129 and 118 against 210, 162 and 195, or 1.65.

**The limit was the window.** It was full at least 96% of the time, but twice the machines made it only 1.6 times as large. At 48 they were
half idle, and none was over 77% busy. Probing any node doubles the window, and the ratio passes 1.7. Our reading is that a lead is often late
with its own batch, however few others there are, so its delay says little about the site. So the healer now probes any node, with a target of 10 ms.
Only recent leads have a disk lag to add, so that counts in fewer probes than it did. We have not measured this where disks are the limit.

**The next limit is the busiest machine.** With the window held open, one machine in each site was 88 to 100% busy and the idlest 53 to 81%,
and 24 machines healed no faster. Nodes used only 40% of the busy time. The rest was the tunnel, the kernel and time that the host took.

Wrong guesses:

- That nodes counted as slow held the window back. With probes of the leads, none was slow in any heal.
- That the disks' lag did. Without it, one site healed at 160 MB/s, as before.
- That a wider window was free. With any node and 20 ms, the mix below fell seconds behind.

Probing each lead equally often (182 MB/s), or waiting for one shrink to act before the next (182), also helped. Each was tried in one site only.

Not explained: when all four sites heal at once, jobs fail with "too few nodes could be sealed and listed", and succeed when tried again. And
some heals, mostly with wider windows, sent 0.5 to 2 MB across the links, where the plan is none.

## 9,000 reads and 2,000 writes a second

Each client ran `bench serve --preset mix --data 256MB --read-rate 2250 --write-rate 500` against its own site's two gateways.
So the reads are of small, hot data in the page cache, and say nothing about disks. No answer was wrong in any run.

These are single runs of ce7bfd6, with the same seeds and one catalog group. A rack of site a lost power, and 2.8 GB were rebuilt.
Latencies are over all four clients, and cores are those that the servers used of their 176.

| | | reads: p50, p99, ms | writes: p50, p99, ms | failed | cores: all; nodes, gateways, etcd and healers |
|---|---|---|---|---|---|
| no cache | the 10 s before | 82, 143 | 172, 275 | 0 | 75; 15, 19, 6 |
| | 6 s until dead | 86, 247 | 195, 1,480 | 0 | 80; 18, 21, 7 |
| | **the heal, 35.2 s** | **91, 377** | **239, 640** | **0** of 388,424 | 89; 21, 24, 7 |
| `cache: 26MB` | before | 80, 124 | 147, 213 | 0 | 50; 10, 12, 7 |
| | until dead | 82, 224 | 160, 1,354 | 0 | 49; 9, 12, 7 |
| | **the heal, 21.6 s** | **83, 273** | **196, 486** | **0** of 237,426 | 58; 12, 12, 7 |
| no cache; probes of any node, 10 ms | before | 76, 189 | 145, 306 | 0 | 68; 15, 18, 7 |
| | until dead | 78, 241 | 173, 1,556 | 0 | 72; 15, 20, 7 |
| | **the heal, 25.7 s** | **82, 279** | **250, 692** | **0** of 283,686 | 92; 22, 25, 7 |
| no cache; any node, 20 ms, a lead's lag | the heal, 24.4 s | 104, 3,938 | 438, 4,224 | 1,663, which a client did not send | 97; 22, 29, 7 |

The rate holds. Read p99 while healing is 1.5 to 2.6 times that before the loss. In the last run, site b's client, and not a's, had 4,096 requests unanswered.

### The first runs

| run | catalog groups | reads: p50, p99 | writes: p50, p99 | failed |
|---|---|---|---|---|
| 1. as it was; three sites a rack short | 2 | collapsed | collapsed | 61% of reads, 62% of writes |
| 2. fixes A and B; writes alone | 1 | | 87-122, 126-1,281 ms | 0 |
| 3. the same; 4,000 reads alone | 1 | 37-71, 47-92 ms | | 0 |
| 4. the same; the whole mix | 1 | 47-87, 863-1,334 ms | 149-351, 2,448-3,113 ms | 0 |
| 5. fix C too: the 10 s before a rack is cut | 1 | 73, 1,025 ms | 128, 1,488 ms | 0 |
| its 6 s until the nodes count as dead | | 82, 868 ms | 525, 3,332 ms | 0 |
| **its heal**: 2.0 GB in 21.8 s | | **80, 554 ms** | **222, 826 ms** | **0** of 239,209 |
| 5 s after the heal | | | | 350, which a client with 4,096 unanswered did not send |
| 6. again, with `cache: 26MB`: before | 1 | 73, 407 ms | 122, 479 ms | 0 |
| until dead | | 72, 804 ms | 144, 2,522 ms | 0 |
| **its heal**: 2.2 GB in 16.9 s | | **73, 312 ms** | **212, 1,827 ms** | **0** of 185,700 |
| 7. the layout of 1, freshly made, with all fixes | 2 | 88-169, 807 to about 1,400 ms | 359-473, 1,113-1,389 ms | 0 while measured; 4,058 outside, not looked into |

Ranges are over the four clients. During the heal of run 5, the servers used 101 of their 176 cores: nodes 29, gateways 25,
etcd and healers 6, and the rest for the tunnel and the kernel. With the cache it was 65: nodes 21, gateways 12, etcd and healers 6.

The tails were long and uneven, even before the rack was lost. Run 1 showed A and B, and run 4 showed C.

- **A. Both gateways of a site exited** on `accept4: too many open files`, at a limit of 20,000. fasthttp stops serving at any
  error from Accept but a timeout. Our listener now waits a shortage out.
- **B. A storm of connections** had used them up. net/http dials for each call that finds no idle connection, and we kept
  only 32 to a node. A short delay so brought handshakes, and they more delay. One gateway held 4,800 connections, had 800 more
  dials waiting, and spent 23% of its processor time dialling. Now two dials to a node run at a time, a dial whose call has ended
  is dropped, and 64 connections are kept. In run 4 that gateway held 1,060.
- **C. Writes waited for reads' suspects.** A node that is 60 ms late for a read is avoided for 1.5 s. A volume has 48 nodes, so
  soon every volume had one, and 97 packs were asleep in `choose`. Writes now wait only for nodes that failed a write.

What is left, from reading the code and one profile:

- A small object is cut over up to 30 data nodes, so one small read can be 30 calls. The cache halved the gateways' work.
- I expected more catalog groups to help. They cost: each gateway packs for each group, and every pack is 48 writes.
- A read that goes round a late node asks many more nodes and needs a fresh plan (12% of a gateway in run 1), so lateness still feeds itself.
- Nothing sheds load. Past their capacity, gateways queue.

The first runs sent a pack every 15 ms. A pack now fills while the one before it is stored.

## On capped disks

The [store](store.md), the disk queue and the healer had been rebuilt to stream, and measured only on our own [model of a disk](modelled-disk.md). These runs
leave the model out. They used 92 virtual machines and the production commands, with 30 ms between sites and the profile `local`.

| in each of four sites | cores each | runs |
|---|---|---|
| 16 storage machines | 4 | one node each, on ext4, with a `capacity` of 64GiB; 8 racks of 2 |
| 4 gateway machines | 8 | a gateway each, with HTTPS, and a healer on one |
| 1 metadata machine | 2 | the site's etcd members, and a healer |
| 2 client machines | 4 | `regrow bench serve` |

The kernel capped each disk at 150 operations and 180 MB a second. **That is kinder than a spinning disk**: reads and writes each have
the whole allowance, and a seek costs no more than any other operation. So these rates are not to be carried over to 15 TB disks in place of
the model's. They compare with the same trial of c237af1, and show that the real kernel sees few, large requests.

Each node held 9 to 11 GB, in slots of up to 256 MiB, and its segments were dropped from the page cache every 3 s. etcd's files were in memory.
The scrub was off while quiet, and at 12.5 MB/s from the loss on. Each of the eight clients filled the cluster with the caps lifted, and then ran

    regrow bench serve --preset ranges --zipf 0 --object-size 60MB --data 45GB --seed N --reuse \
        --read-rate 48 --write-rate 0.267 --warmup 0s --duration 140s --record FILE --endpoint ...

That is 6 ranges and 2 MB of PUTs a second for each node. After 30 to 40 s, one rack's nodes were killed. Each run damaged another site, and the racks stayed
dead. The heal is from `last_death_ms` to `healed_ms`. Latency is over all clients' reads, of which a quarter are in the damaged site. The disks'
figures are from `/proc/diskstats`: the mean of the 14 survivors during the heal, clients and scrub included. The build is 0c28ade, and a110dfb in run 4.

| run | rebuilt, GB in s | **MB/s a disk** | read p99, ms: quiet, healing | failed or wrong | reads a second, MB/s | writes a second, MB/s | largest node, MB |
|---|---|---|---|---|---|---|---|
| c237af1, in an earlier trial | | 2.7 to 2.9 | 135, 997 | | | | |
| 1. under load | 18.2 in 76 | **17.1** | 109, 133 | 0 of 54,021 | 106, 135 | 36, 21 | 213 |
| 2. no clients | 18.8 in 66 | **20.4** | | | 99, 150 | 36, 21 | 434 |
| 3. under load; nodes built to say that their disks seek | 19.0 in 75 | **18.1** | 99, 148 | 0 of 46,659 | 116, 129 | 30, 22 | 512 |
| 4. under load | 22.1 in 89 | **17.7** | 131, 138 | 0 of 54,436 | 110, 135 | 48, 22 | 224 |

Run 4 came after the outage described below and a restart. The disks still had some work left from that, which probably raised its quiet p99.
No repair byte crossed between sites, by repair's own counters. The PUTs kept their rate, and their median of 1.2 to 1.3 s. A healing node sent 103 to 133 MB/s, and its
machine was about 30% busy.

**The limit is the cap on reads.** While stripes lacked two fragments, the site rebuilt up to 30 MB/s a disk without clients. Then came those that lacked one, which
take ten or eleven fragments' reading for one, and the rate halved while the disks read as much as before. In most steps of 8 s the busiest disks were near the cap
of 180 MB/s or of 150 reads, and we take it that the others waited for them. So over a heal the mean disk read at 72 to 83% of its cap. Requests
averaged 1.1 to 1.5 MB, where 1.2 MB uses up both caps at once. `max_sectors_kb` was 4096, and a read of 4 MiB reached the disk as two requests.

**The nodes took these disks for fast ones.** The kernel grants its allowance for 100 ms at a time, so four reads of 4 MiB took 2 ms each and the fifth 95.
A node says that its disk seeks when most of its reads are slow. So the healer used short runs and Clay's halves, at least in the second half of runs 1 and 2, where nodes sent half of what
they read. (Run 2's memory suggests that it had long runs for a while.) We guessed that this cost much of the rate. Run 3 forced the long runs that spinning disks get. It was 2 to 6% faster, in one run, with a longer tail and
more than twice the memory, so we left the vote alone. Its p99 was 1.5 times quiet and one node's memory 512 MB: both at their limits, with nothing to spare.

### With a site out, the disks are full

We did not plan this run. A mistake in our script had killed all of one site's nodes, with the same load on the rest.

| | read p50, p99 | reads a second on a disk | MB/s rebuilt for each disk |
|---|---|---|---|
| a site's nodes are out | 1.5 s, 8.3 s | 126 | |
| and a rack of another site, for 88 s | 8.3 s, 32 s | 136 | **0.6** |

None of 52,401 requests failed or was wrong, and a node took up to 515 MB. But degraded reads alone use up the operations, and clients go first. So repair got a
thirtieth of its rate just when stripes lacked 14 fragments, and reads fell further and further behind. Nothing shed load then. Gateways [now do](overload.md).

### Power cuts on the new store

The same machines ran a fresh cluster of 0c28ade, with nodes and etcd on file systems that lose what is not synced. The kernel's caps were off, and a `disk_rate` of 30MB made
the heal last. Four clients wrote 150 small objects a second each, two wrote objects of 2 MB and two of 60 MB. Each site lost power in turn for 6 s, and then all 84 servers for 3 s.
Then a rack died. During its heal its site lost power, and later all servers. After the heal all lost power twice more. As a control, each server wrote a file without
a sync before the last cut, and all 84 lost it.

| acknowledged | lost or wrong | failed PUTs: whole, absent | `regrow check --read` |
|---|---|---|---|
| 125,078, or 40 GB | **0** | 290, 13,757 | 125,368 objects, none degraded |

`bench verify` read everything through another site, and again with a site and two more nodes off. Where no heal was under way, `status` said healthy about 10 s after all servers were started.

**Three of those reads broke off**, two in the first pass and one in the second, so `bench verify` failed for that client both times. Each had lasted about 30 s, and each
object was read exactly in the other pass. That client fetched 128 objects of 2 MB at once. When we repeated its pass to watch, no read failed, but the gateways'
connections to it were losing packets, and some had heard nothing for 7 s. A gateway cuts a download that stands still for 20 s. That is the likely cause, but it logs nothing then, so we could not prove it.

## Under the whole load

The runs above left out the small objects and the uploads in parts. With them, 0a91c9d collapsed on such machines: it rebuilt 0.2 MB/s a disk, where it did 14.4 with no clients,
and 31% of the requests failed, though none was wrong. One gateway wrote 3,861 stripes again. (We have lost that trial's scripts and raw data, and quote our notes.)
These runs follow [whole copies](small-objects.md) and [shared stripes for parts](parts.md). All figures are **measured**.

| in each of four sites | cores each | runs |
|---|---|---|
| 16 storage machines | 2 | one node each, on ext4, capped at 150 operations and 180 MB a second; 8 racks of 2 |
| 4 gateway machines | 4 | a gateway each, with HTTPS, a `gateway_memory` of 8GiB and no cache |
| 1 metadata machine | 2 | the site's etcd members, on its own uncapped disk, and a healer |
| 1 client machine, or 2 for overload | 3 or 4 | the load |

Sites are 30 ms apart. `dead_after` is 5 s, and the scrub always runs at 12.5 MB/s. Segments leave the page cache every 2 s. As before, **the caps are kinder than a spinning disk**:
they charge no seeks, and reads and writes each have the whole allowance.

The load is [`tidewater`](../docs/benchmarks.md#the-clients) for 64 nodes, with nothing thinned: each second 384 ranges, 96 small GETs, 102 small PUTs and 256 MB of images, half of them in
parts that are spread over a site's gateways. `bench serve` has no such preset, so a short program round the package `bench/load` sent it, open-loop and with every byte checked.
That program is not in the repository. `regrow bench overload --endpoint` has since learnt to send the same mix.

### A rack

The build is fc6bd8d. Each run began from a copy of the same 312 GB, or 8 GB on each node. After 35 to 45 s of load, one rack's nodes were killed. The heal is from `last_death_ms` to `healed_ms`.
Latency is over all four sites' clients, and "quiet" leaves out the first 10 s after the start.

| run | rebuilt, GB in s | **MB/s a disk** | none lacks two, s | read p99, ms: quiet, healing | small PUT p99, ms | largest node, MB |
|---|---|---|---|---|---|---|
| site a | 16.1 in 74 | **15.5** | 42 | 147, 180: **1.22×** | 348, 480 | 1,135 |
| site b | 16.5 in 76 | **15.6** | 42 | 122, 171: **1.40×** | 320, 582 | 1,159 |
| site c | 16.5 in 84 | **14.1** | 55 | 133, 166: **1.25×** | 325, 399 | 1,108 |
| site a, each node held to one core | 16.2 in 69 | **16.8** | 38 | 128, 148: 1.16× | 335, 381 | 251 |
| site d, one disk capped at half | 17.1 in 135 | **9.1** | 92 | 128, 138: 1.08× | 2,014 (see below), 395 | 253 |
| site a, no clients | 15.6 in 60 | **18.8** | 30 | | | 1,163 |

None of 420,085 requests failed or was wrong, the PUTs kept their rate, and no repair byte crossed between sites. The 33 GB that the fourth run wrote were read back through other sites.
The goals of 11.7 MB/s and 1.5× are met with even disks. **They are missed with a disk at half speed, and so is the small PUTs' 400 ms in two runs of three.**

The third run over time, in steps of 10 s. The probe is the slowest of the small synced writes that we made beside each node's files, once a second and under its cap, and ten times a second beside etcd's.

| s | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 | 120 | 130 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| MB/s a disk | | | killed | 15 | 23 | 20 | 13 | 7 | 13 | 11 | 11 | 5 |
| read p99, ms | 120 | 132 | 151 | 212 | 189 | 154 | 182 | 124 | 159 | 156 | 150 | 136 |
| probe of the site's disks, ms | 76 | 17 | 60 | 99 | 88 | 91 | 93 | 96 | 65 | 71 | 90 | 83 |
| probe of etcd's disks, ms | 7 | 4 | 15 | 5 | 5 | 7 | 27 | 5 | 6 | 6 | 10 | 8 |

**The limit is the cap on reads**, as before: about 120 a second, of 1 MB each. Stripes that lack two fragments go at over 20 MB/s, and the rest at 11. The dip at 90 s
is the end of the first kind: the mean disk made 60 reads a second while one made 125 writes, so we take it that the last urgent volumes waited for their target. With one disk at half speed, the others read at half their cap throughout.

**Disks that are capped in this way confuse the nodes.** The allowance comes in bursts, so single reads run at 0.2 to 1.4 GB/s. In every run with even disks, `status` named one to eight of them as weak for a few seconds, once with
"reads 896 MB/s, where its peers read 1.04 GB/s". It named the disk that really was weak in only 32 of 97 answers. And the vote on whether disks seek went either way: by their memory, the nodes used long runs in four heals and short ones in two.
Cloud volumes are capped like this too.

**One disk stalled by itself.** Just before the fifth run's kill, a disk of another site made 1,649 small reads in a second, and the cap then held its reads for 11 s. It happened to four more disks in later runs, always with 1,450 to 1,650 reads, and to two in the same second. We suspect ext4 reading its maps of free blocks, but did not trace it. If so, a spinning disk would stall too.
The node was called hung, then dead, and then taken back. Nothing failed, but small PUTs waited up to 2.2 s and images 10 s.

### Where the processors' time goes

| cores | the process | its whole machine, with the tunnel | MB/s in, out |
|---|---|---|---|
| a node under the load | 0.08 | 0.2 | 7, 2.5 |
| a node that heals under it | 0.38 to 0.44 | 0.9 to 1.1 | 100, 100 |
| a gateway under the load | 0.45 | 1.0 | 58, 66 |
| a site's etcd members and healer | 0.55 | 1.0 | |

| % of a process, from Go's profiler | TLS | collecting garbage | allocating, copying | sockets | files | coding | checksums | the rest |
|---|---|---|---|---|---|---|---|---|
| a healing node (4 profiles of 15 s) | 26 | 16 | 4 | 10 | 19 | 13 | 5 | 7 |
| a gateway (9) | 14 | 21 | 11 | 10 | | 5 | 6 | 33 |

So the codes are cheap, and moving the bytes is not. A gateway's rest is mostly the scheduler and etcd's client. A node that was held to one core with `taskset` healed no slower, though the tunnel could still use the other.
**A disk needs half a core for its node, and one with the network's work.** The earlier trial, in which one core halved the rate, had the tunnel on that core too.

### Power cuts during a heal

A fresh cluster of fc6bd8d held 132 GB, with nodes and etcd on file systems that lose what is not synced. The kernel's caps were off, and a `disk_rate` of 60MB made the heal last. The whole load ran for 215 s.
A rack of site b lost power for good. During its heal two more of b's nodes lost it in turn, then all of b for 6 s, and then all 84 servers, within 3 s of each other. Then site c did, and all servers again.
As a control, each server wrote a file without a sync before the last cut, and all 84 lost it.

| acknowledged | lost or wrong | failed PUTs: whole, absent | `regrow check --read` |
|---|---|---|---|
| 21,660, or 47 GB | **0** | 7, 2,256 | 24,890 objects, none degraded |

`bench verify` read them all through another site, and again with site c and two more nodes off. None of the 103,366 reads during the cuts was wrong. Requests that were under way at a cut took 15 s to fail, which is when the client's TCP keep-alive asks.

### 5 GB a second was not reached

For this, sixteen gateways had 8 cores each and the disks were uncapped (b51f977). **The tunnels cannot carry it.** A gateway takes in about 2 bytes and sends 2.6 for each byte
that is written, which at 5 GB/s is 625 and 810 MB/s. Plain TCP between the same sixteen machines, with nothing else running, carried 240 to 530 MB/s each way, and 380 on average.

| clients | offered | stored, GB/s | a gateway sent, MB/s | its process: cores, largest MB of 8GiB |
|---|---|---|---|---|
| on the gateways' own machines, 8 images at once each; no heal | flat out | **2.1**, none refused | 350 to 610 | not taken, 2,310 |
| on 24 other machines, with the ordinary reads and small PUTs, and no retries; a rack healed at 17 MB/s a disk | 5 GB/s | **1.2** | 365 | 1.3, 3,629 |

So the memory setting held at four times what the network could carry, and no answer was wrong. The 400 `RequestTimeout` that 494 of about 2,200 images got in the lost trial did not come again: the excess got 503 `SlowDown`.
**But the service was poor.** Images that were let in took up to 46 s, 56% of the ordinary ranges were refused, and the rest had a p99 of 3.8 s. Of the uploads in parts only 2 a second
ended well, against 18 whole images, since one refused part fails an upload that does not retry. Scaled by its processor time, a gateway would need some 5.5 cores for its share of 5 GB/s. That is projected.

### Ceph: tried, with no fair result

We ran Debian's Ceph 16.2.15 on the same capped machines: 16 BlueStore OSDs on sparse files in one site, Reed-Solomon 10+2 with 128 placement groups, and 900 objects of 60 MB. Two OSDs were killed and marked out.
One site's share of the load went straight to RADOS. A rate is the fall in degraded shards, at 6 MB each.

| recovery settings | under the load, for 80 s | then with no clients, for 40 s |
|---|---|---|
| stock | 0.7 MB/s a disk; reads fell behind, to a median of 28 s | 0.6 MB/s a disk |
| throttles lifted, chunks of 64 MiB | 28 of 900 objects recovered; almost no read was answered | the counters had not settled |

**Do not quote these against ours.** The load was already too much before the loss, with read p99 at 2 and 19 s. Ceph's reads reached the disks in requests of about 150 KB, which wastes a cap on operations and may be due
to our files or settings. And the run that would say most, with the throttles lifted and no clients from the start, was lost to a mistake in our script. We had no time to tune or repeat it.

## Overload

These are the machines and the load of [the section above](#under-the-whole-load), with 240 GB stored. All classes of request grow together. A client gives a try up after 10 s, or 60 s for an image. "SDK" clients use the
standard retryer of the AWS SDK for Go: three tries, with its back-off and its quota, for each request or part. The others try once. "Admitted" is the latency of the try that succeeded. All figures are **measured**, in single runs.

At 0a91c9d, tripling the load for 90 s left image uploads at 0.4 of 256 MB/s for as long as the normal load ran. **Tripling it is no longer an overload** (5729718): none of 193,757 requests failed, 36 tries were refused,
read p99 went from 118 to 274 ms, and no stripe was written again. So we made two harder cases, with the build 6defd63.

- **The disks**: all are capped at half, 75 operations and 90 MB a second. They saturate at three times the load, where 9% of the requests are refused.
- **The gateways**: the disks are uncapped. At six times the load 10% are refused. The gateways' machines then use 3.2 of their 4 cores, half of it in the process, and are near the limit of their tunnels too.

| limit, and load over saturation | served a second: reads | small PUTs | images | admitted ranges' p99, s | refusals' p99, s | largest gateway, node, MB |
|---|---|---|---|---|---|---|
| disks, 1× | 1,302 | 277 | 10.9 | 0.86 | 0.15 | 1,565, 217 |
| 2× | 1,614 | 344 | 12.9 | **1.88** | 0.19 | 1,540, 254 |
| 4× | 1,637 | 350 | 13.6 | **1.27** | 0.25 | 1,883, 260 |
| gateways, 1× | 2,581 | 541 | 18.9 | 0.93 | 0.75 | 2,084, 111 |
| 2× | 2,591 | 548 | 19.2 | **1.18** | 0.74 | 2,208, 112 |
| 4× | 2,600 | 550 | 19.2 | **1.25** | 0.64 | 1,949, 112 |
| disks, 2× for 90 s after a third of that; SDK | 1,591 | 337 | 13.9 | 0.82 | 0.22 | 1,866, 271 |
| the same; one try | 1,448 | 306 | 12.4 | **1.04** | 0.25 | 1,892, 610 |

The first six rows are 25 to 30 s each, with one try. Refusals are those of ranges; an upload in parts can be refused seconds after it began. The nodes are those of one site.

**Goodput holds, memory is flat, and the overload ends with its cause.** No class served less than it did at saturation. Five seconds after each surge the normal load was served again, though at two thirds of saturation
up to two tries in a thousand were still refused. No byte went to three sites only, and no answer was wrong. `status` stayed healthy, and had the problem `overloaded` from the first 5 s of a surge until about 10 s after it.
No stripe was written again, but for 95 in the last row, where a disk [stalled by itself](#a-rack).

What missed:

- **The p99 of admitted ranges is over 1 s.** With the disks as the limit, the first 5 s of a surge let too much in, with a p99 of 2.5 to 3 s. Then the limit swung, and goodput with it, between 950 and 2,200 reads a second.
- **Load alone made up to 19 of 64 equal disks count as weak**, and at moments left one volume writable of 16.
- **A rack killed at twice saturation** was dead after 5 s and being sealed at once, but its first bytes were rebuilt 13 s after the kill, where twice `dead_after` is 10. Repair then made 1.0 to 1.3 MB/s a disk for 20 s,
  which is under a tenth of the cap on bytes, and after that 3.5, or a quarter. Meanwhile all sites' reads fell from 1,400 to 770 a second. When the load was normal, repair went to 5.5.

With only four client machines, an earlier run showed tails of 5 to 7 s, among refusals too. With eight they were gone, so we had been measuring the clients.

## Again, after the fixes

Those runs led to changes in the verdict on weak disks and in admission. These are single runs of 73850f0, on the same machines with 312 GB stored and eight clients. Its slices and runs are longer too.

| a rack under the whole load | rebuilt, GB in s | **MB/s a disk** | none lacks two, s | read p99, ms: quiet, healing | small PUT p99, ms | largest node, MB |
|---|---|---|---|---|---|---|
| even disks | 16.2 in 75 | **15.5** | at most 57 | 147, 223: **1.52×** | 873, 1,897 | 1,421 |
| one disk at half speed | 16.5 in 102 | **11.5** | 67 | 133, 153: 1.15× | 412, 356 | 506 |

None of their 156,549 requests failed or was wrong. In the first run, two disks of another site [stalled by themselves](#a-rack) and counted as dead for a while. That made the small PUTs' 1.9 s, and is in the other figures too.
Without those 10 s, the small PUTs' p99 was 370 to 580 ms in each step of the heal, and the reads' 170 to 275. So **1.5× is not shown for this build**, and 400 ms is missed.

The disk at half speed was now named throughout the heal, and the rate rose from 9.1 to 11.5, just short of 11.7. We threw one earlier try at this run away, because our copy of a node's data was incomplete and repair was running before the kill.
It failed no request either. With even disks, four were still named as weak for 4 to 14 s each.

| the disks at 2× saturation for 60 s, after a third of that | served a second: reads | small PUTs | images | admitted ranges' p99, s | refusals' p99, s | largest gateway, MB |
|---|---|---|---|---|---|---|
| SDK | 1,609 | 341 | 14.6 | **1.26** | 0.21 | 1,905 |
| one try | 1,694 | 363 | 14.6 | **1.01** | 0.23 | 2,044 |

No request that was sent 5 s or more after the surge failed. Between 10 and 22 s after it, the SDK clients still had 49 tries of 13,500 refused, and read p99 was 0.4 to 0.65 s, where it had been 0.2 to 0.4 before the first surge.
No stripe was written again, and none went to three sites only. **Load alone still made up to 12 of the 64 equal disks count as weak**, and 7 or 8 were so 20 s later.
Filling the cluster with 6 images at once for each gateway had met 788 refusals for 3,925 images on 5729718, and now met none.

Not repeated on this build: the power cuts, the death under overload, and 4× saturation. Not tested on these machines at all: that one key cannot starve another, the console and the alert.

## The release

These runs are of c8742d8, with the set-up of [the whole load](#under-the-whole-load): 88 new machines, 312 GB stored at first, one catalog group, and a client of 3 cores in each site. All figures are **measured**.
Two things differ. The runs follow each other on one cluster, so earlier racks stay dead and the data grows by 40 GB each time. And we read each file system's maps of free blocks beforehand
(`/proc/fs/ext4/*/mb_groups`), because these machines mount with `no_prefetch_block_bitmaps`. No node but the killed ones then counted as dead, which supports [our guess](#a-rack) about the stalls.

### A rack in each of three sites

Each run had 50 s of load before the kill, of which the last 40 are "quiet". Afterwards we wiped the same machines, and repeated the first two runs with fc6bd8d and the same seeds.

| build, run | rebuilt, GB in s | **MB/s a disk** | none lacks two, s | read p99, ms: quiet, healing | small PUT p99, ms | failed | largest node, MB |
|---|---|---|---|---|---|---|---|
| c8742d8, site a | 16.6 in 91 | **13.0** | 48 | 126, 183: **1.45×** | 322, 550 | 0 of 89,515 | 1,821 |
| site b | 18.4 in 101 | **13.1** | 56 | 133, 182: **1.37×** | 332, 555 | **1** of 94,985 | 1,940 |
| site c | 20.4 in 105 | **13.9** | 57 | 145, 258: **1.78×** | 411, 767 | 0 of 97,001 | 2,128 |
| fc6bd8d, site a | 16.2 in 85 | 13.5 | 49 | 133, 246: 1.85× | 399, 965 | 0 of 84,671 | 1,217 |
| site b | 18.2 in 93 | 14.0 | 53 | 154, 242: 1.57× | 461, 621 | 0 of 89,517 | 1,203 |

No answer was wrong, the PUTs kept their rate, and no repair byte crossed between sites, by repair's counters and the gateways'.
**11.7 MB/s is met in every run. 1.5× is missed in one of three, and the small PUTs' 400 ms in all three.** In the run that missed 1.5×, the host took 9% of the healing machines' time,
and 22% of the worst one's, against 5 to 6% and 11% in the other two. Two other sites were also a rack short by then. We did not separate these causes.

**Most of the fall from 15.5 MB/s comes with the machines or the set-up, and not with the code.** Here fc6bd8d itself made 13.5 and 14.0, where it had made 15.5 and 15.6. The release is 4 and 7% slower than that, which two pairs
cannot tell from noise. It has the shorter tails in both pairs, and its nodes take 1.5 to 1.6 times the memory, of the 3 GB allowed. A healing disk made 93 to 100 reads a second, of 101 to 107 MB in all,
and its node used 0.4 to 0.5 of a core. In each run two to seven of the equal disks were still named as weak for a while.

**The one failure** was the start of an upload in parts, in a site that was not healing. The client got `EOF` after 97 ms, and no gateway's access log has the request. A gateway closes a connection
that has never carried a request after 20 s, as we saw with `openssl s_client`, and not after the 2 minutes of other idle ones. Go's client keeps such spare connections, ours for just 20 s.
So the request probably met that close. We did not prove it. An SDK would have tried again.

### The access log costs nothing that we can measure

For 60 s of the whole load with no heal, the gateways ran a scratch build that dropped its entries, unwritten, in every other 5 s.

| the log | a gateway's cores | reads: p50, p99, ms | small PUTs: p50, p99, ms |
|---|---|---|---|
| on | 0.447 | 76, 141 | 219, 313 |
| off | 0.444 | 74, 141 | 219, 302 |

From one 5 s to the next, the cores varied from 0.40 to 0.47. An entry took 254 bytes, and a gateway's disk had three writes a second. That is at about 40 requests a second for each gateway, on an uncapped disk.
The target's peak would give each nearly twenty times as many.

### Power cuts under writes, a heal and `regrow apply`

A fresh cluster of 74eb1c1 held 16 GB, with every process's folder on a file system that loses what is not synced. Each site had eight machines of one core with a rack of two nodes each, two gateways and a metadata machine of one core.
For 150 s the clients sent an eighth of the whole load, and 240 more small PUTs and four of 2 MB a second. Meanwhile `regrow apply` changed `scrub_rate` again and again, 69 times in all, so each cut came during one or just after it.

Site a lost power for 6 s, and then all 44 servers for 3 s. A rack of site b then lost it for good, and a repair limit of 15 MB/s made the heal last. During the heal b lost power, and then all servers twice.
As a control, each server wrote a file without a sync before the first cut of all, and all 44 lost it.

| acknowledged | lost or wrong | failed PUTs: whole, absent | `regrow check --read` |
|---|---|---|---|
| 29,255, or 4.1 GB | **0** | 187, 9,798 | 31,275 objects, none degraded |

`bench verify` read them all through another site, and again with site c and two more nodes off. None of the 9,180 reads during the cuts was wrong. All 69 applies succeeded, the last across a cut of all servers,
and their versions ran from 2 to 70 with no gap or repeat. Every living process ran version 70 within 13 s of the last start. The search of the access log worked afterwards, and the log of commands showed each gateway's gap.

**Seven of 296 restarts began one version behind what the process had run.** All were at the cut of site a, 0.3 s after they had taken version 7. They had a later one within 1.4 s of their start.
`atomicfile.Write` syncs the file and renames it, but does not sync the folder, so the rename lasts only once something else syncs. That fits: on each of the five machines where one node of two fell back, it was the one that had written later.
A backup and the certificates are written in the same way. It now syncs the folder too. The power cuts were not repeated after that.

**Service took a while to return.** After a cut of all, nearly every write failed until 3 to 7 s after the start, and some until 15 s, when the load ended. Most of those were told that the catalog could not be reached,
or got `SlowDown`. The metadata machines' one core was 83 to 88% busy. Repair also sent 117 MB between sites, where its optimum was 8 MB. Of that, 69 MB came before the rack was lost, after the first two cuts. We did not find out why.
