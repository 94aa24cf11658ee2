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
