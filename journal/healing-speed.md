# How fast repair may go

This is about the first store and healer, up to c237af1. [streaming.md](streaming.md) and [healer-core.md](healer-core.md) say what replaced them.

**Problem.** At the [baseline](baseline.md), read p99 tripled while a rack healed uncapped, and a capped heal took 1.5 times
what the caps allow. Priority at disks and links was there from the start (`pace.Gate`), and it held: with disks as the
limit p99 did not move. So the damage came from something that has no gate.

Figures here are single runs of `bench heal` on a 32-core virtual machine whose host had other tenants. They guided the
work. The repeated, alternating runs are [at the end](#the-repeated-runs).

## What the first profile showed

A system-wide profile of an uncapped `local` rack: the processors were 80% busy. The largest item, 17%, was page faults
on receive buffers. Sixteen jobs with six batches each had about 1 GB of buffers in flight, to rebuild 430 MB in all. TLS
came next, with one `write` and one wake-up for each 16 KiB record. The coding itself was a few percent.

Our guess before looking had been fsync, or the Clay arithmetic. Both were wrong.

## Bounding the work in flight

| option | local rack, uncapped: MB/s | p99, quiet → healing |
|---|---|---|
| no bound but six batches a job (baseline; two runs) | 161, 383 | 76 → 341, 135 → 136 |
| a fixed window of 8 batches for the site | 230 | 84 → 174 |
| a fixed window of 24 | 228 | 81 → 283 |
| a window that follows probe delay (b0def12) | 310 | 82 → 173 |

A fixed window also has no right size: 16 nodes and 300 need different ones, and so do 2 cores and 32. So the healer pings
a random node every 4 ms while repair runs, and shrinks the window when more than a quarter of the pings take over 8 ms.
A ping meets the same run queues and sockets as a read. A batch that mostly waits, for another site or a slow node, counts
for a fraction.

We considered running repair on threads of low priority. In Go a starved thread keeps its processor slot, and stalls the
process's reads and its collector with it, so we did not build that.

The same commit corks TLS records into writes of 192 KiB. We did not measure that apart from the window.

## The lab was part of the tail

The window alone left p99 at twice its quiet value, and shrinking it to 8 did not help. A read makes one hop through a
node and some twenty through the gateways, the link emulator and etcd. On one machine all of those queued behind the nodes,
which they cannot do in a real cluster. The lab now starts nodes at nice 10, and gives every role a few threads instead
of 32 (1161996). Alternating, three runs each, p99 while healing: 226, 111 and 98 ms before; 84, 92 and 97 after; quiet 73 to 100.
The rate went from 275-355 to 269-284 MB/s. This is a change to the lab and not to the product, and part of the gain over
the baseline is due to it.

## Waves

Timing each step of each job showed batches flowing at 700 MB/s, but only for half of the heal:

    ms after the deaths    0-320        320-1120     1120-1200    1200-1530   1530-1600
                           seal, list   15 volumes   list again   15 volumes  swap

The first listing took 200 ms, on cold connections. The second wave could not start listing until the first had nearly
finished, because the schedule kept safer volumes out while endangered ones ran. With capped disks the same rule left disks idle.

Now the jobs that are next in the queue list before they are needed, and order is kept one level down: batches are admitted
by margin (ce9c9d6). At first we simply ran twice as many jobs, all in step. Then a small site had no queue left to reorder, and
the test of repair order rightly failed. Now the second half takes only the room that the first leaves. Listing uses the connection that polls keep warm, and takes 100 ms.

## The busiest disk

With capped disks a heal ends when the busiest disk does. Targets were chosen by rack first. In a site of 16 nodes that
sends a third of all slots to the dead node's rack mate. Now the schedule adds up what each disk must read as a helper,
and takes the best rack only among the nodes that would not finish last. No rack ever gets more than its share, and
rebalancing evens out the rest later. Jobs advance in step, so that the mix of disks stays the one that was planned. The
scrub, which took 8% of a 25 MB/s disk, slows down twentyfold while repair uses it.

| `local`, `--node-rate 25MB --data 4GiB`: heal ÷ limit | reads a second | rack | node |
|---|---|---|---|
| baseline | 200 | 1.49 | 1.47 |
| targets by disk work, scrub yields | 200 | 1.36, 1.41 | |
| and no waves | 100 | 1.15 | 1.29 |

The last row has half the client load, which the limit does not count, so not all of that step is ours. About 0.25 s of any
heal is round trips between sites: seal, list, swap. That is 13% of the node run, and nothing at 15 TB.

## Slow helpers

Doing without one slow helper costs `local` nothing on the links, so at first it always did. But it then reads 10 fragments
and not 5.5, and with capped disks the heal took 1.33 times as long. Now it goes round a slow helper only while the disks
have time to spare. Otherwise it waits, and other batches fill the wait.

## A wrong guess that broke a promise

A node used to give up on a helper after a time that grew with the margin, one to four seconds in a lab, and then plan again at any
price. With 1,200 nodes on disks capped at 500 kB/s, helpers that were only queueing looked stalled. A rack with an optimum
of zero sent 3.1 bytes across the links for each byte rebuilt. A timeout cannot tell busy from broken, and the healer's polls
can. So a node now waits ten seconds and then a minute, and the healer stops a job as soon as one of its helpers falls silent.
It then weighs price against margin. The same run now sends nothing.

## The tail was the disk

We had put the remaining tail, up to 3 times its quiet value, down to the processors. That was wrong: a timeline of the heal showed ten idle
cores throughout, and with the lab in memory p99 went only from 72-77 to 83-107 ms. A read confirms its version through
[an empty entry](etcd-latency.md) that five etcd members must sync, and in a lab they sync behind all of repair's writes. A ping touches no disk,
so the window never knew.

| option | |
|---|---|
| Overlap etcd's ReadIndex rounds, which need no sync | etcd runs one at a time, and has no interface for more. |
| Ask the leader, with plain ReadIndex | A flat tail, but only because every read gets slower: 2.64 round trips at the median. |
| Run the lab's etcd without fsync | It would hide the same fault on any machine where etcd shares a disk. |
| **Let the window see the disks** | Each node learns its disk's best from its own writes, and reports how long the last one queued (`pace.Lag`, a663faa). |

It has a price. When the host throttled the disk, the window fell to 3 and a long heal ran at 318 and 356 MB/s, against 614 and 570 before. So the lag now
counts only while gateways are sending clients' data to other sites. Stalls of 150 ms that are not our doing still show, in quiet runs too.

## Sizes and targets

Three runs each, in turn, of `bench heal --scenario rack --link 0`, with pings sent to the nodes that lead batches:

| batch, ping target | MB/s | p99 while healing, ms |
|---|---|---|
| 8 MB, 8 ms | 430, 444, 343 | 87, 81, 249 |
| 8 MB, 20 ms | 402, 395, 383 | 246, 189, 217 |
| **16 MB**, 20 ms | 481, 451, 520 | 83, 84, 81 |
| 8 MB, 30 ms, a larger window | 460, 407, 476 | 99, 89, 85 |

Larger batches make fewer calls and syncs. Under a budget of 5 kB/s they then showed no progress for three minutes, which the console's test
found, so a batch is now a sixteenth of the links' backlog if that is less, and at least 64 KiB.

Pinging only the leads seemed right, since the queues are there. On [separate machines](real-machines.md#twice-the-machines) it kept the window from growing
with the site, so pings go to any node again, against 10 ms. That may have cost one machine some of the gain above.

A batch goes to whichever of its holders has less to do: before, one node led 45 batches and another 9. A job's limit of six batches now counts
by weight, so one whose target is slow by 500 ms keeps more in flight. With two slow nodes the heal went from 3.0 s to 2.5, against 0.9 without.
The rest is at least three delays in a row (list, gather, install), and the memory that a lead holds while it waits.

## Helpers lead too

With two slow nodes, `mbr` took 3.3 to 6.5 s for one node, where its links allow 0.4. It needs every helper in its site, so each batch waits 500 ms, and
only many at once can hide that. A log of every batch showed 118 handed out in the first 0.2 s, and then a long tail on one node. The sixteen volumes had
only six targets, and one had four of them. A lead takes in 10 MB for each batch and holds 72 MB, so that node worked through its share seven at a time
while the rest of the site stood idle.

More memory would break a node's 256 MB. But nothing says that the holder must lead: any node can gather, and pass the fragment on for one more byte
inside the site. Three runs each, in turn:

| | only holders lead (ed3002d) | **a helper, when the holder's memory is full** | also when the holder is busy |
|---|---|---|---|
| `mbr`, a node, 2% slow: s | 5.1, 6.5, 3.3 | **1.5, 1.5, 1.5** | |
| read p99 meanwhile, ms (72 when quiet) | 75, 73, 75 | 134, 81, 157 | |
| `local`, a rack, 2% slow: s | 1.6, 2.0, 2.0 | 1.5, 1.4, 1.9 | |
| `local`, a node, none slow: s | 0.56, 0.66, 0.69 | 0.87, 0.66, 0.79 | 0.80, 0.65, 0.82 |

In the last row the middle column handed nothing to a helper (5.5 bytes inside the site, as before), so we take its difference for noise. The last column
gained nothing on one machine, where processors are the limit, and was dropped. It is one condition in `schedule.Leads.Pick`, and may pay on separate machines.
The tail is worse in the short heal: the same work now meets a third as many reads. The bytes between sites did not change.

It may cost a little where nothing is slow. An `mbr` rack with no caps (`--link 0 --data 4GiB --read-rate 200`) healed at 135, 109 and 127 MB/s at 4885e7f,
against 143, 130 and 142 at 0d44a62, in turn. The 109 came with a busy host. We keep it: a site of 300 always has a slow node, and `local` hands nothing on without one
or the links to wait for.

## What is left

With no clients, 20 GiB and the disk out of the way, the rate is 790 to 860 MB/s, and three times Ceph would be 880 to 1,110. One such heal took
27 processor-seconds in the damaged site for 1,275 MB, which is 7 GB through TLS:

| | seconds |
|---|---|
| AES, at both ends | 5.0 |
| copies, in the kernel and in TLS | 5.6 |
| the rest of the socket calls | about 3 |
| scheduling, allocation and page faults | 3.6 |
| checksums, opening files and the index | about 1.8 |
| decoding, storing, handshakes and all else | the rest |

The 32 virtual cores encrypt only 11 times as fast as one does. Our own [transport](transport.md) took 8% off a large transfer, and reading ahead
under TLS nothing. To go much faster takes fewer bytes inside the site, which is the code's floor; or a faster cipher than Go's, and this kernel has no
TLS of its own; or no TLS inside a site, which we will not trade.

## The repeated runs

All were measured on an otherwise idle machine of 32 cores and one disk, with `--json --quiet 1s --dead-after 2s` unless they say otherwise.
† marks runs in which our cores waited for the host a second or more for each second of the run, or nearly so.
[A later page](earlier-figures.md#fast-disks-beside-ceph) says how Ceph was set up, and what its two figures are.

### Healing with no caps, beside Ceph

    regrow bench heal --scenario rack --link 0

Two of a site's 16 nodes die, and 430 MB are rebuilt under 400 reads a second. The rows of each group ran in turn on one machine.
At most 0.001 bytes crossed between sites for each byte rebuilt.

| | rebuilt MB/s | read p99, quiet → healing, ms |
|---|---|---|
| 4030c32 | 322, 332, 335 | 81 → 87, 73 → 82, 75 → 94 |
| c985b2d | 375, 361, 396 | 73 → 88, 75 → 97, 75 → 89 |
| c985b2d, `--small-share 0.7` | 373 | 73 → 92 |
| | | |
| 1ae35cf, the baseline | 231, 324, 404, 316 | 78 → 254, 81 → 247, 72 → 101, 82 → 329 |
| 4030c32 | 352, 356, 344, 329 | 76 → 93, 267 → 87, 72 → 82, 83 → 301 |
| d23540f | 373, 466, 368, 379 | 78 → 88, 73 → 81, 73 → 177, 72 → 218 |
| | | |
| 0d44a62 | 399, 344, 428, 373, 403 | 76 → 89, 84 → 223, 73 → 86, 72 → 209, 78 → 189 |
| **dbf7d97** | **377, 331, 464, 295, 448** | **85 → 98, 90 → 259, 85 → 83, 84 → 280, 72 → 88** |
| | | |
| 0d44a62 | 357, 297, 353 | 86 → 187, 77 → 201, 74 → 124 |
| 8a646ec | 290, 338, 291 | 90 → 216, 76 → 183, 219 → 353 |
| | | |
| f4e7af8 | 422, 376, 365 | 73 → 80, 81 → 86, 72 → 325 |
| f55bb00 | 417, 390, 372 | 72 → 88, 79 → 178, 81 → 260 |
| | | |
| ce7bfd6, `--dir` in memory | 484, 488, 464 | 71 → 98, 72 → 87, 71 → 95 |

The gain over 4030c32 is about a tenth, and lies within the baseline's range. Tails of 200 ms come with stalls of the one disk, which
etcd shares with the nodes, and they also come when nothing heals. A quarter of a second of each heal is round trips between sites.

Ceph is measured with no clients and no delay, and only while data flows. The nearest that we come to that is a longer heal, of 1.07 GB,
still timed from the death until healthy:

    regrow bench heal --scenario rack --link 0 --rtt 0 --read-rate 0 --write-rate 0 --data 20GiB

| | rebuilt MB/s | cross-site per byte rebuilt |
|---|---|---|
| 4030c32 | 554, 594, 669 | 0.000 |
| **c985b2d** | **618, 763, 713** | 0.000 |
| | | |
| 4030c32 | 570, 614, 742 | 0.000 |
| ce7bfd6, which held back for the disk even with no clients | 356, 318, 758 | 0.000 |
| ce7bfd6, `--dir` in memory | 821, 856, 792 | 0.000 |
| Ceph, one OSD | 292 (53) | 4.48 |
| Ceph, one OSD, steered by hand | 280 (58), 216 (40) | 0.10 |
| Ceph, two OSDs, steered by hand | 274 (90) | 4.01 |

On another day Ceph's best was 370. So the median, 713 MB/s, is **1.9 to 2.4 times Ceph's best, and not 3**. It is 48% of the 1.5 GB/s that the
disk took (`dd if=/dev/zero of=FILE bs=16M count=128 conv=fsync`), and 375 MB/s is 27% of that run's 1.4. Even in memory the
processors stop us short: 5.5 bytes pass through TLS for each one rebuilt. [The profile](#what-is-left) is above.

### Healing against caps

    regrow bench heal --scenario node --link 0 --node-rate 25MB --read-rate 100      # and rack
    regrow bench heal --scenario node --profile mbr --link 200Mbit --data 6GiB --read-rate 50 --write-rate 0.5

Seconds taken ÷ the least that the caps allow. The fixed quarter of a second weighs more in a short heal, so both sizes are shown.

| | c985b2d | it took, s | ce7bfd6, half the data | 1ae35cf, half the data |
|---|---|---|---|---|
| `local`, node | 1.15, 1.22 | 4.5 | **1.25, 1.31, 1.30** | 1.51 |
| `local`, rack | 1.13, 1.15 | 8.6, 8.9 | 1.25, 1.20, 1.20 | 1.39 |
| `mbr`, node | 1.10, 1.08 | 4.3, 4.0 | 1.14, 1.17, 1.13 | 1.22 |
| `mbr`, rack | 1.12, 1.09 | 10.1, 10.6 | **1.26, 1.26**, 1.24 | |

In turn with 0d44a62, whose figures are in brackets, 4885e7f gave 1.18, 1.20 (†) and 1.13 for the `local` rack (1.13, 1.13, 1.17), and 1.16, 1.13 (†) and 1.07 for the `mbr` rack
(1.22, 1.06, 1.16). Read p99 rose by at most 1.08 times for `local`, and 1.47 for `mbr`.

In turn with f4e7af8, f55bb00 gave 1.14, 1.14 and 1.16 (1.13, 1.19, 1.14) for `local`, and 1.15, 1.12 and 1.13 (1.11, 1.14, 1.12) for `mbr`.

In the table's runs, read p99 while healing was at most 1.28 times its quiet value in these runs. With `--slow-share 0.02` a `local` rack took 1.09 times as
long (6f4d1ff). `regrow plan` then multiplied its heal times by 1.2, the median of the twenty runs after the baseline.

### When both links and disks are capped

    regrow bench heal --scenario random --nodes-per-site 19 --node-capacity 256MiB --data 8GiB --object-size 2MB \
        --node-rate 4MB --link 40Mbit --read-rate 5 --write-rate 0.1

Three of 19 nodes die, and a quarter of the stripes lose three fragments and need the links. Each run had its own machine of 8 cores, and the default `--quiet` and `--dead-after`.

| | heal, s | ÷ what the caps allow | until no stripe lacks three, s | read p99 while healing ÷ quiet |
|---|---|---|---|---|
| 9a9cfa9 | 59, 59, 53, 57, 57, 60 | 1.18 to 1.35 | 42, 47, 35, 40, 33, 38 | 1.1 to 1.8 |
| **650859b** | **51, 53, 52** | **1.14 to 1.17** | **29, 25, 23** | 1.5 to 1.6 |

The third column is from polling `regrow status`, and starts at the first byte rebuilt. The damaged site ends nearly full, so in most runs one to three writes
failed; those that we looked at were refused for lack of room.

### A cold disk

What a cold disk is asked for, by the kernel's count, when one node is lost (ce7bfd6, single runs). Each request is at most one seek.
The bytes are more than the plans read, because the kernel reads ahead and a `local` helper reads through the gaps between its planes.

    regrow bench heal --profile P --link 0 --data 3GiB --cold --scrub-rate 1kB --read-rate 0 --write-rate 0

| | `local` | `hybrid` | `mbr` | `msr` | `rs` |
|---|---|---|---|---|---|
| bytes read for each byte rebuilt | 10.5 | 13.9 | 34 | 54 | 52 |
| requests for each MB rebuilt | 43 | 18 | 120 | 119 | 70 |
| rebuilt, MB/s | 185 | 113 | 66 | 39 | 33 |

A `local` rack read 7.1 bytes for each, in 12 requests a MB. The projection of that time counted neither the gaps nor seeks.
