# The baseline

The baseline is commit `1ae35cfd919679614036f5212b3be9ba93eff380`: the first on which `regrow bench heal` ran from
start to finish. Later versions are measured against it, in [docs/performance.md](../docs/performance.md).

One run each of `regrow bench heal --json --quiet 2s FLAGS`, on a 32-core virtual machine that ran nothing else.
64 nodes, 30 ms between sites, 1 Gbit/s links, 8 GiB and 400 range reads a second, unless the flags say otherwise.

| flags | cross-site per rebuilt (optimum) | heal | limit | MB/s | read p99, quiet → healing |
|---|---|---|---|---|---|
| `--profile mbr --scenario node` | 1.004 (1) | 2.09 s | 1.06 s | 95 | 81 → 414 ms |
| `--profile mbr --scenario rack` | 1.195 (1.096) | 3.40 s | 2.47 s | 114 | 72 → 218 ms |
| `--scenario rack --link 0` | 0.001 (0) | 1.12 s | | 383 | 135 → 136 ms |
| the same, `--data 16GiB` | 0.000 (0) | 2.69 s | | 321 | 74 → 206 ms |
| `--scenario node --node-rate 25MB --data 4GiB --read-rate 200` | 0.001 (0) | 2.86 s | 1.94 s | 39 | 72 → 76 ms |
| the same, `--scenario rack` | 0.001 (0) | 5.77 s | 3.88 s | 38 | 71 → 74 ms |

No read failed or was wrong. The bytes were right from the first run, and have not changed since. What was wrong was the
read tail, three to five times its quiet value whenever the processors were the limit, and 1.5 times the time that the
caps allow. [healing-speed.md](healing-speed.md) follows those two.

## The release against it

`c8742d8` was timed against the baseline, `1ae35cf`, and then against `c237af1`. Each comparison had a fresh 32-core virtual
machine, on which the two builds took turns, three runs each, with random seeds and no warm-up. Compare only within a table.

    go build -o bin/regrow ./cmd/regrow
    bin/regrow bench heal --scenario rack --link 0 --data 8GiB --quiet 2s --json

The old commits have no modelled disk, so all this is **measured** on the machine's own fast disk, where processors are the limit.
Every run is here, in order. Each rebuilt 417 to 447 MB. The machines ran nothing else, but their hosts did:
"host wait" is the time that the 32 processors together spent waiting for the host, in a whole run of 37 to 48 s.

| build | seed | MB/s | heal | cross-site per rebuilt | same-site | read p99, quiet → healing | host wait |
|---|---|---|---|---|---|---|---|
| `1ae35cf` | 407675315 | 251 | 1.72 s | 0.0010 | 5.50 | 111 → 238 ms | 58 s |
| `c8742d8` | 105058633 | 335 | 1.33 s | 0.0011 | 5.56 | 74 → 87 ms | 5 s |
| `1ae35cf` | 977895923 | 396 | 1.10 s | 0.0003 | 5.50 | 74 → 152 ms | 12 s |
| `c8742d8` | 473862502 | 318 | 1.36 s | 0.0008 | 5.56 | 75 → 96 ms | 35 s |
| `1ae35cf` | 922092416 | 342 | 1.27 s | 0.0000 | 5.50 | 73 → 165 ms | 25 s |
| `c8742d8` | 5539515 | 334 | 1.27 s | 0.0010 | 5.59 | 71 → 84 ms | 31 s |

| build | seed | MB/s | heal | cross-site per rebuilt | same-site | read p99, quiet → healing | host wait |
|---|---|---|---|---|---|---|---|
| `c237af1` | 639119836 | 233 | 1.91 s | 0.0000 | 5.50 | 75 → 425 ms | 2 s |
| `c8742d8` | 208308369 | **116** | 3.73 s | 0.0000 | 5.56 | 72 → 199 ms | 164 s |
| `c237af1` | 342199983 | 227 | 1.94 s | 0.0002 | 5.50 | 94 → 152 ms | 217 s |
| `c8742d8` | 307219049 | **96** | 4.57 s | 0.0001 | 5.54 | 119 → 374 ms | 317 s |
| `c237af1` | 131437107 | 246 | 1.74 s | 0.0004 | 5.50 | 117 → 111 ms | 182 s |
| `c8742d8` | 847253466 | 216 | 1.93 s | 0.0003 | 5.53 | 97 → 129 ms | 167 s |

No read was wrong, and no read or write failed, in any of the twelve runs. The second comparison was then made again with `6653d33`, on a host whose waits were 170 to 270 s in every run:

| in turn | MB/s | read p99 while healing, ms |
|---|---|---|
| `c237af1` | 102, 139, 436, 149 | 193, 153, 85, 153 |
| `6653d33` | 311, 113, 121, 137 | 108, 230, 284, 250 |

- **Against the baseline, the release heals no faster, and disturbs reads less.** The medians are 334 and 342 MB/s, well inside
  the baseline's range. Its read p99 while healing is 1.2 to 1.3 times the quiet one, against 2.1 to 2.3.
- **Against `c237af1`, the release was slower in six pairs of seven**. In the first three it had a median of 116 MB/s against 233. Its read p99 while healing was
  no better, with medians of 199 and 152 ms, and ranges that overlap. That host was busy, and on the quieter one the same
  release made 318 to 335 MB/s. But `c237af1` held its rate through waits of 182 and 217 s, so the release may lose more when
  processors are scarce. In the repeat each build's own runs differ threefold or more, which hides any such loss. The release was slower in three pairs of four, and its reads too.
- The bytes are nearly the same: next to none between sites, and up to 2% more inside the site.

These heals last 1 to 5 s, so starting and finishing weigh heavily, and three runs cannot show a small difference. Each build
ran its own version of the benchmark. The figures say nothing about spinning disks, for which the release was made, nor
about capped links or full size: see [docs/performance.md](../docs/performance.md).
