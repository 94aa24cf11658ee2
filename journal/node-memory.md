# One setting for a node's memory

**Problem.** A node had 512 MB, and left its index to the page cache. But repair and the scrub stream through that cache, so on a full disk a lookup is a second seek.
With stand-ins for the rest of the design, that took a rack under load from 10.9 to 7.4 MB/s a disk (modelled). And 512 MB allowed only short runs.

`node_memory` is now divided into fixed shares: 48% of what the program leaves for the index, 31% for batches and 5% for others' pieces. The healer reads the same setting, and cuts its batches to fit.

| for the index | |
|---|---|
| The page cache | What we had. Nothing keeps the index in it. |
| Pebble's cache of blocks | Not built. It fills by one seek for each block, and again after every compaction. |
| **Whole tables in memory, under Pebble** | A table never changes, and is read in one run: 7 s for 1.3 GB, by arithmetic. What does not fit is read from the disk, and the log says so. |

| `bench heal --scenario rack --disk hdd --load tidewater` | the largest node, measured | MB/s a disk, modelled |
|---|---|---|
| 3 GB, the default | 1.2 GB | 11.4 to 12.6 |
| `--node-memory 512MB --data 16GiB` | 299 MB | 5.5 |

A lab's index is tiny, so these leave its share unused. No node has been measured with a full index and a heal together.

## Buffers

Large buffers go back on a shelf. When no buffer there had the right size, stale ones of other sizes were dropped, so that one stream never held more than it needed.
Under a mixed load, sizes take turns, and each pushed the others out. In one run that stored 32 GiB and healed, eight gateways allocated 80 GB.

| % of the processors' time in a heal at fc6bd8d, from Go's profiler | a healing node | a gateway |
|---|---|---|
| system calls: sockets and files | 20 | 14 |
| TLS | 14 | 7 |
| copying, with its page faults | 13 | 7 |
| getting new buffers, and giving their pages back | 13 | 14 |
| collecting garbage | not counted | 16 |
| checksums and digests | 5 | 7 |
| the code's own kernels | 1 | 2 |

| rule | cores while healing: 8 gateways, 62 nodes | largest node, GB | |
|---|---|---|---|
| always drop | 8.1, 9.4 | 1.0 | The machine was so busy that the disks waited for it. |
| never drop while a quarter of the memory is free | 6.1, 8.3 | 1.7 | One stream of 1 GiB took a gateway to 285 MiB, and `TestAHugeObjectStreamsThroughLittleMemory` allows 256. |
| **the same, only for a size that was dropped and then needed again** | 6.3, 7.5 | 1.2 | That stream takes 241 MiB. |

The last two rows also have longer slices and runs, and rebuilt a fifth faster. Near its limit a process drops buffers as before.

The rates above are of the build on which this was decided. [The merged code measured less](earlier-figures.md#before-020).
