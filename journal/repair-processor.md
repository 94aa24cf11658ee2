# Repair's processor time

**Problem.** In a lab's heal under load, the nodes took 40 s or more for each GB rebuilt, where the design needs 11. We aimed for 20. **Nothing that we tried made it less.** What changed is that we know whose time it is.

## Whose time it is

That figure counts the nodes of all four sites, which serve clients and scrub on modelled disks whether or not anything is lost. `bench heal` now also gives what the damaged site's nodes took beyond
as many of the others, and the same over the second half of the bytes, when their buffers are in place. Both still include the reads of lost fragments, and the model of the disks.

    regrow bench heal --scenario rack --disk hdd --load tidewater --data 48GiB --seed 1

On a 32-core machine that ran nothing else, in turn. The lab's own processes keep it busy, with a load of 1.5 to 2.1 for each core.

| seconds a GB | all nodes | beyond the other sites | the same, second half |
|---|---|---|---|
| c973064e | 88.5, 71.7, 67.4 | 33.1, 26.2, 25.6 | 20.3, 19.7, 19.3 |
| reusing any idle buffer of up to twice the size | 68.5, 66.7, 68.0 | 25.8, 25.5, 27.0 | 18.5, 19.1, 19.7 |

So about three fifths of the nodes' time is not repair's. These heals last 20 s, and we have not measured a longer one.

## The roofline

A rack moves 7.1 bytes inside the site for each one rebuilt. `BenchmarkFetch` in `internal/rpc/wire` gives 1.0 s a GB for both ends of TLS over loopback, so that alone is 7.1 s. The rest adds about 4:
reading and checking 6.7 GB, SHA-256 of 1.3, the code, and the write. A third of the bytes rebuilt are read as ten whole fragments and not eleven halves, which [spares a disk](streaming.md) and costs 1.5 of the 7.1.

The damaged site's nodes in the middle of a heal, by `perf record -e cpu-clock -g`, with 32 GiB on a busy machine:

| % of their time | no clients | `tidewater` |
|---|---|---|
| TLS: the cipher, and its copies | 29 | 20 |
| sockets | 22 | 17 |
| the store's checksums and copy | 13 | 11 |
| new buffers, and collecting them | 7 | 16 |
| the runtime's scheduler and monitor | 8 | 8 |
| SHA-256 | 4 | 4 |
| the code's kernels | 4 | 2 |
| thin files and the modelled disk | about 4 | 8 |
| page faults, which lie within the rows above | 8 | 15 |

## What was tried

| change | alone | |
|---|---|---|
| Reuse any idle buffer of up to twice the size | within the spread, above | It would also loosen the bound on memory. Not kept. |
| Join TLS records into writes of 64 KiB or 1 MiB, not 192 KiB | 1,936 to 2,040 and 2,224 to 2,392 µs for 2 MiB, against 1,991 to 2,149 | No clear gain, and a loss. |
| Read 256 KiB ahead under TLS | 2,101 to 2,230 µs | As [before](transport.md), the copy costs what the calls did. |
| Another library's CRC-32C | 18.2 to 19.0 GB/s, against 18.3 to 19.4 | The heal gets less, probably because the checksum is the first to read a slice. |
| `MADV_POPULATE_WRITE` for new buffers | 0.41 to 0.48 s for a GB of new memory, against 0.52 to 0.54 | About 2% of a short heal. |
| Huge pages for them | 0.02 to 0.15 s | Up to a tenth of a short heal, and nothing once the buffers are in place. A node whose memory is all page cache may stall to compact it. Not built. |

The last five rows are from small benchmarks on a busy machine.

**Wrong guess.** We expected waste: hashing twice, small messages, needless copies. The second hash is 0.6%, and planning 0.1%. The helper's one avoidable copy is 2% once its buffer is warm.
With no clients, half of the time is TLS and the sockets. To cut that takes TLS in the kernel, a record layer of our own, or fewer bytes at the disks' expense.
