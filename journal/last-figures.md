# The last figures of 0.2.0

**Problem.** The headline figures predated the ledgers, whose log is stored on the same disks that repair uses.

Each comparison had a fresh 32-core machine that ran nothing else, on which the two builds took turns with the same seeds. "Host wait" is the seconds for which its processors together waited for their host.
No request failed in any run, and no read was wrong. These builds lack versioning, and the gate that a site's relays share.

## A rack on spinning disks, beside 0.1.1

    regrow bench heal --scenario rack --disk hdd --load tidewater --data 64GiB --quiet 3s --seed 441|442|443

| | 0.1.1 (d38de1f) | ffdd49be | goal |
|---|---|---|---|
| MB/s a disk | 8.6, 9.2, 9.9 | 11.5, 11.4, 9.5 | 14: **missed** |
| read p99, quiet → healing, ms | 101 → 188, 101 → 157, 95 → 145 | 109 → 141, 100 → 126, 103 → 238 | 1.15 times: **missed** |
| bytes between sites for each rebuilt | 0.0000 | 0.0039, 0.0056, 0.0052 | 0.02 |
| of which offloaded reads | | 0.0039, 0.0052, 0.0050 | |
| accesses for each MB | 6.0, 5.7, 5.2 | 4.0, 3.9, 4.7 | |
| repair's processor-seconds a GB | | 25, 26, 28 | 20: **missed** |
| host wait | 50, 16, 77 | 24, 2, 179 | |

The median gains 23%, and agrees with the [verdict before ledgers](rack-verdict.md). The third run was slower than 0.1.1's. It also waited longest for its host, which may be why.
An earlier set of six runs was lost to a mistake in the command that printed their figures.

## Beside the baseline

    regrow bench heal --scenario rack --link 0 --data 8GiB --quiet 2s --seed 451|452|453

| | [the baseline](baseline.md) | 95a10392 |
|---|---|---|
| MB/s | 235, 127, 339 | 278, 275, 302 |
| read p99, quiet → healing, ms | 76 → 197, 85 → 397, 80 → 121 | 107 → 156, 44 → 142, 42 → 111 |
| bytes between sites for each rebuilt | 0.0006, 0, 0.0001 | 0.0030, 0.0006, 0.0018 |
| host wait | 46, 234, 33 | 216, 82, 18 |

On a fast disk, where processors are the limit, **no gain shows**: the median is inside the baseline's range, and in the least disturbed pair the baseline was quicker.

## Bytes between sites, by profile

    regrow bench heal --profile P --scenario node|rack --data 3GiB --slow-share 0.02 --read-rate 200 --seed 7

| | 0.1.1: node; rack | 6728e9c5: node; rack |
|---|---|---|
| `local`, two runs | 0.0018, 0.0020; 0.0022, 0.0012 | 0.0030, 0.0044; 0.0017, 0.0028 |
| `hybrid` | 0.0024; 0.196 (optimum 0.194) | 0.0038; 0.218 (optimum 0.216) |
| `mbr` | 1.006; 1.22 | 1.008; 1.21 |
| `msr` | 1.505; 1.59 | 1.507; 1.60 |
| `rs` | 19.03; 16.1 | 19.03; 14.9 |

**The headline is worse: 0.003 to 0.004 for a node, where the goal was to stay at 0.002.** These heals last about a second, so the meter's figure is a few hundred kB of metadata.
Our guess is that the ledgers' steady talk is the difference, since the heal of 22 s above sent at most 0.0004 beside its offloaded reads. It was [traced later](suspicions-settled.md), as K69.
