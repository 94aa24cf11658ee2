# Wider shapes of `local`

**Problem.** A node or a rack costs `local` nothing between sites, but 40 nodes at random cost 0.53 for each byte rebuilt. [Only width lowers that](set-aside.md), and width makes every day dearer.
We had only arithmetic for both halves, so we built the two nearest shapes and ran them beside the default.

## What it took

Little. Clay is a Reed-Solomon word in each plane with a coupling on top, so the same decoder with one plane and no coupling handles any number of parities.
We expected to search for a polynomial that gives four sites 20 points each. But without regenerating layers the code across sites is plain Reed-Solomon, for which any points will do.
The planner, the nodes and the gateways did not change. The old shapes' stored bytes and messages did not either: the extra parities go in the high bits of the number of sites.

Clay for 10+3 would have 243 planes, and for 20+4 it would have 4,096. So neither regenerates. One parity is refused, since it does not survive a site and two more nodes.

Placement did need a change. With 24 fragments on eight racks, the half rack's nodes would have held twice their share. That led to [shares by size](placement.md#the-small-rack), which helped the default too.

## Side by side

**Between sites**, for each byte rebuilt. The first figure is **measured** on the link meter, with 1,200 real processes and no clients; it is one run, of fewer than 300 volumes, so chance moves it by some 0.05.
Each was within 0.003 of what its plans needed. The second is **projected** for a full archive, and the third **computed** by `regrow plan`.

    regrow bench heal --scenario random --fragments-per-site 20 --local-parities 4 --seed 1 --nodes-per-site 300 --node-capacity 256MiB \
        --data 8GiB --object-size 8MB --read-rate 0 --write-rate 0 --link 0 --gateways-per-site 1 --scrub-rate 1 --audit-every 1000h --dead-after 15s

| | 10+2 | 20+4 | 10+3 |
|---|---|---|---|
| 40 at random | 0.515, 0.52, 0.53 | 0.274, 0.33, 0.30 | **0.212, 0.18, 0.18** |
| half of each of two racks (19 and 19 in the lab, otherwise 20 and 20) | 0.271, 0.34, 0.36 | 0.130, 0.17, 0.17 | **0.027, 0.06, 0.06** |

**Hours to heal**, **projected** under `tidewater` for nodes that hold 15 TB (`regrow bench project --load tidewater --scenario S`, with the same two flags).
The same archive takes 8% more of the disks with 10+3, which these hours leave out.

| | 10+2 | 20+4 | 10+3 |
|---|---|---|---|
| one node | **1.71** | 3.96 | 1.82 |
| its download, for each byte rebuilt | **5.6** | 20.5 | 10.2 |
| a rack | 47.9 | 75.3 | **44.9** |
| half of each of two racks | 45.8 | 80.6 | **43.5** |
| 40 at random | 42.6 | 75.1 | **40.9** |
| clients' share of a disk: one node lost, and a rack | **23%, 36%** | 33%, 60% | 24%, 37% |

**Tails**, **measured in virtual time**: the real roles on the reference disk under `tidewater`, with 32 nodes a site, of which a rack of 4 dies. One run each. Processors cost nothing there.

    REGROW_TEST_LARGER="--nodes-per-site 32 --fragments-per-site 20 --local-parities 4" go test -tags projection ./test -run TheProjectionAgrees/tidewater -v

| p99 in ms, before the loss and while healing | 10+2 | 20+4 | 10+3 |
|---|---|---|---|
| reads | 73, 109 | 75, 132 | 75, 103 |
| images | 1,269, 714 | 1,382, 949 | 1,091, 761 |
| small PUTs | 294, 366 | 336, 565 | 339, 371 |
| a healthy disk is busy, with about 7% for the scrub | 28% | 37% | 28% |
| MB/s rebuilt for each disk | 7.9 | 6.7 | 8.4 |

No request failed. The images' first figures are of some 85 uploads, and say little. The last row is of 16 volumes, so a few disks finish alone: the projection for that lab is 11.4, 7.0 and 11.1, and
[the test fails for two of them](projection.md#why-it-was-a-third-too-hopeful).

We tried the same on real processes, on a machine with eight waiting threads for each core. 10+2 healed at 3.8 MB/s with the disks idle 43% of the time, and 331 requests were refused. That measured the machine, so we stopped.

## What wins where

A burst of 40 costs Tidewater about $5,400 with 10+2, $3,100 with 20+4 and $2,000 with 10+3.

- **10+2 stays the default.** It alone regenerates, and three deaths a day are 96% of a year's repair.
- **20+4** stores no more, survives any 20, and saves $2,300 a burst. But every heal takes 1.6 to 2.3 times as long, a degraded read asks 20 disks, and a small object has 24 copies. It is for an archive that is seldom read, or disks that do not seek.
- **10+3** is better than we had guessed. It heals a rack as fast as 10+2, with the same tails, since more of a burst's stripes lack two and so share their ten reads. Its cost is the 8% of storage, $62,000 a year, which takes 18 bursts a year to earn.
- **Finer power domains** do better than either where losses follow them. With 12 or more in a site, such as 15 of 20 nodes, no domain has two fragments of a stripe, and any two cost nothing between sites.
- **`pooled`** was not built. It would reach 10+3's 0.18 at 1.6 times storage, with 192 syncs for an image. 20+4's 96 already took a rack from 48 hours to 75.

`regrow plan` takes the lowest yearly bill among the shapes that heal every expected kind of loss within its target, or within 15% of the quickest. We first meant to go by the bill alone.
That picks 20+4 from the first burst a year, to save $800 of $5.2 M at over twice the time to heal.
