# A rack's heal: the verdict on 0.2.0

**Problem.** Seven changes were made to heal a rack twice as fast, and each was judged alone, mostly by projection. Nobody had timed them together on real processes.

**Result.** With uniform keys on sound disks, the projections meet their goals. The real lab gained about 17% over 0.1.1, and misses its goals for the rate and for read p99 in every run.

The build is 7fc7baf1, which is 344cb13a with the flag `--zipf`. *Lab* is this command on a 32-core machine that ran nothing else:

    regrow bench heal --scenario rack --disk hdd --load tidewater --data 64GiB --quiet 3s --seed N

Skewed adds `--zipf 1.1`, aged `--aged`, and slow `--slow-share 0.02`, which delays two nodes by 500 ms, one of them in the healing site.
The projection has no keys, no age and no late nodes. Its nearest to slow is `--half-speed-disks 6`: 2% of the site's disks, which the model does not drain.

## The verdicts

The uniform lab ran three times, and the projected rack on three seeds. **Everything else ran once.** An aged run heals twice.

| | goal | uniform | skewed | aged | 2% slow |
|---|---|---|---|---|---|
| repair's own bytes between sites, a rack in the lab | 0.002 | **met**: 0.0002 at most | met | met | met |
| the same with offloaded reads | 0.02 | **met**: 0.004 to 0.007 | met: 0.005 | met: 0.005, 0.007 | met: 0.008 |
| repair's own, one node | 0.002 | projected 0; not measured in a lab | not measured | not measured | projected 0 |
| 600 TB, projected hours | 34 | **met** only when rounded: 34.01, 34.01, 33.98 | not measured | not measured | **missed**: 42.9 |
| the same with pairs | 28.5 | **met**: 28.3 | not measured | not measured | **missed**: 42.3 |
| until no stripe lacks two | 22 | **met**: 21.9 | not measured | not measured | **missed**: 35.2 |
| 499 TB with pairs | 24 | **met**: 23.9 | not measured | not measured | **missed**: 35.2 |
| one node | 1.5 | **met**: 1.40 | not measured | not measured | met: 1.42 |
| the lab, MB/s a disk | 14 | **missed**: 11.3, 10.8, 11.6 | **missed**: 9.9 | **missed**: 10.3, 11.8 | **missed**: 9.4 |
| in virtual time, with 48 GiB | 16 | **missed**: 13.5 | not measured | not measured | not measured |
| read p99 over quiet, in the lab | 1.15 | **missed**: 1.30, 2.22, 1.45 | **missed**: 2.26 | **missed**: 1.91, 1.56 | **missed**: 1.61 |
| the same where processors are no limit | 1.15 | **missed**: [1.21](order-of-jobs.md#the-length-of-a-slice), not repeated | not measured | not measured | not measured |
| read p99 when quiet, ms | 0.1.1's 100 to 107 | **met** within the spread: 119, 87, 97 | 95 | 97 | 115 |
| clients' share of healthy disks, by `plan` | 18% | **met**: 17.6%. The lab counts 18 to 27% | lab: 23% | lab: 23% | lab: 31% |
| processor-seconds a GB, beyond the other sites' nodes | 20 | **missed**: 24.9, 24.9, 25.7 | **missed**: 34.3 | **missed**: 27.6, 24.0 | **missed**: 25.7 |
| projected time over real, in virtual time | within a tenth | **met**: 1.01; 0.95 with large objects only, 0.96 with no clients | not measured | not measured | not measured |

0.1.1 was not run with the variants, so their quiet p99 has no verdict. In the second half of a heal, processor time was 17 to 23 s a GB. `plan` gave 1.00 to 1.07 times the projection.
No request of this build failed in any run, and no read was wrong.

**The projection agrees with virtual time, and not with real processes.** Those heal about a sixth slower than virtual time. Scaled to 600 TB, the lab gives 55 to 59 hours, against the projected 34.
Most of that gap is the lab's size, since the same model gives this lab 13.3 MB/s and a full site 18.9. We put it down to two things: its 16 volumes cannot be ordered, and its few writes share no syncs. No real heal has checked those two gains at full size.

## Beside 0.1.1

In turn, with seeds 431, 432 and 433.

| | 0.1.1 (d38de1f) | now |
|---|---|---|
| MB/s a disk | 5.3, 9.5, 9.8 | 11.3, 10.8, 11.6 |
| read p99, quiet → healing, ms | 106 → 681, 100 → 163, 107 → 148 | 119 → 155, 87 → 194, 97 → 140 |
| small PUT p99 while healing, ms | 3,761, 931, 827 | 965, 1,365, 774 |
| failed requests | 630, 0, 0 | 0, 0, 0 |
| accesses for each MB rebuilt | 9.2, 5.7, 5.2 | 3.8, 4.1, 3.8 |
| all nodes' processor-seconds a GB | 129, 71, 70 | 66, 67, 66 |
| seconds that the processors waited for their host | 790, 56, 1 | 201, 19, 2 |

The first pair was disturbed by the host, 0.1.1 far more, so the 17% is from the other two. **Read p99 is no better than 0.1.1's** beyond the spread.
[Block framing](block-framing.md) had already given 10.6 to 11.1, on another day. So in this lab the six later changes gain 3% or so together, which is within the noise.

## Where the lab's disk time goes

| a survivor's time, % | 0.1.1, its last two runs | now | skewed | slow | no clients |
|---|---|---|---|---|---|
| repair | 45, 45 | 51, 49, 54 | 44 | 44 | 86 |
| of which moving its bytes | 36, 37 | 43, 41, 45 | | | |
| clients | 43, 40 | 31, 35, 33 | 35 | 35 | 0 |
| the scrub | 1, 1 | 2, 1, 1 | 1 | 2 | 1 |
| idle | 11, 13 | 16, 15, 11 | 20 | 20 | 12 |

- 14 MB/s needs about 53% on repair's bytes. That is ten points more, which is most of the idle time.
- About half of the idle time is in the first 2 s and the last 3 or 4 s of a heal of 22. Between them the disks were idle for 10, 8 and 5%.
- Clients take a third, where the projection at full size begins with 24%.
- The machine's load was 2 or more for each core in every run. So the slowest reads also wait for processors. We did not separate that from the disks.

With no clients the lab healed 20.6 MB/s a disk, where an [earlier build](earlier-figures.md#before-020) had 20.4 with twice the data.

## What a request costs in a small lab

`regrow bench costs --node-capacity 64GiB --seed 1`, one run of each build on a busy machine. These nodes are too small to take turns.

| | 53c3d42† | 63c0ecd9 |
|---|---|---|
| accesses: a small GET; 1 MB of an image; of one in parts | 1.05; 1.41; 1.52 | 0.98; 1.42; 1.47 |
| syncs for a small PUT | 1.09 | 1.06 |
| syncs for an image: one PUT; parts together; parts one at a time | 50; 67; 408 | **65; 92**; 429 |

So an image costs such a lab about a third more syncs than in that old build. We did not find out why, nor when it began.

## The projections in full

    regrow bench project --scenario rack --load tidewater

**These are projected, not measured.** The healer's real core runs on [a model](../docs/benchmarks.md#regrow-bench-project) of 4 × 300 spinning disks, and repair may use half of each 40 Gbit/s link. The profile is `local`.

| lost | `--scenario` | no clients | under the whole load | no stripe lacks two after | bytes between sites for each rebuilt | limited by |
|---|---|---|---|---|---|---|
| one node, 15 TB | `node` | 1.11 h | **1.40 h** | | 0 | the busiest disk |
| a rack, 600 TB | `rack` | 26.3 h | **34.0 h**, or 18.9 MB/s for each disk | 21.9 h | 0.009 | all the disks |
| the same, with one disk at half speed that is not yet drained | `rack --half-speed-disks 1` | 26.4 h | 34.2 h | 33.2 h | 0.009 | all the disks |
| the same, with six | `rack --half-speed-disks 6` | | 42.9 h | 35.2 h | 0.010 | the slow disks |
| a rack, in pairs | `rack --placement pairs` | 21.8 h | 28.3 h | 28.3 h | 0.007 | all the disks |
| the same, with 499 TB, at which writes stop | `rack --placement pairs --holds 12.48TB` | | 23.9 h | 23.9 h | 0.007 | all the disks |
| 40 nodes at random, 600 TB | `random` | 23.9 h | 30.6 h | 20.6 h | 0.53 | the disks |
| a site, 4.5 PB | `site` | 5.9 days | | | 2.50 | the links |

The last row needs gateways that keep [nine links](../docs/repair.md#a-lost-site) busy. What a rack sends between sites is clients' reads that other sites decode, and none of it repair's own. One node's repair downloads 5.8 bytes for each byte rebuilt. [Wider shapes](../docs/codes.md#shapes) of the code send less between sites when many nodes die at random.

**How far to believe it.** `go test -tags projection ./test/sim/repair -run Projection -v` heals a rack with the real code, on 16 modelled disks a site and in virtual time, and then projects the same small cluster.
In one run each, the projection took 0.96 times as long as the real code with no clients, 0.95 with only large objects, and 1.01 under the whole load.
It knows nothing of processors, and real processes on one machine heal about a sixth slower than in virtual time. `regrow plan` uses the same model of disks and clients, and is within 7% of the projection for this cluster.
