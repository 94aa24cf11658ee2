# Where a ledger's processor time goes

Ledgers of eight cores [refused 9 to 30%](steady-hour.md) of the target's load. [Their loop](apply-loop.md) had been shortened since, but its work in all had not fallen, and zstd had been called out of reach.

All figures are from a quiet machine of 32 cores, with programs built without cgo, as they are shipped. Old and new ran in turn, three times each. Files were in memory, so none includes an SSD.

## Applying the log

This is `BenchmarkApply` on eight cores, as in the earlier entry. Each figure is the median of three profiles.

| µs for a transaction | before | at c2a1d95a |
|---|---|---|
| **in all** | **206** | **129** |
| Pebble's lookups, beside the loop | 94 | 50 |
| of those, decompressing | 34 | 2 |
| decoding, beside the loop | 26 | 24 |
| listing what to prefetch, beside it | 6 | 6 |
| collecting garbage | 22 | 9 |
| flushes and compactions | 6 | 7 |
| noting the pending keys, beside the save | 7 | 2 |
| **the loop's own goroutine** | **27** | **19** |
| of that, running | 21 | 13 |
| of that, saving | 5 | 4 |

**The roofline.** A transaction has seven keys to look up, and one of them is in a block that no cache has. Reading and unpacking that block takes about 8 µs, a probe of memory for each key about 7 in all, and five inserts 4.
With 10 to decode and 5 to run, the least is about 35 µs, so we are at four times that. Most of the rest is Pebble's setting up of an iterator for each level, and protobuf's reflection.
The target's 6,600 transactions a second now take 0.9 of a core, and an eighth of the loop. Eight cores allow 60,000, and the loop 52,000.

| transactions a second, in each round | 200 at a time | 25 at a time | µs in all, at 200 |
|---|---|---|---|
| before | 21,879, 19,101, 19,026 | 9,956, 8,362, 7,762 | 181, 197, 205 |
| only the codec | 19,277, 20,018, 21,288 | 9,460, 8,818, 9,700 | 159, 156, 146 |
| only the shorter loop | 24,880, 22,439, 23,653 | 10,838, 8,884, 9,465 | 180, 194, 191 |
| both | 25,427, 25,816, 23,771 | 11,565, 10,549, 10,747 | 144, 144, 159 |
| before, on a second machine | 16,802, 21,791, 19,602 | 9,246, 9,633, 7,544 | 226, 177, 201 |
| **both, and entries in parts,** in turn with that | **28,430, 33,581, 31,700** | **11,915, 12,288, 13,075** | 166, 136, 157 |

- **The codec** is MinLZ in blocks of 8 KiB, where it was zstd in 16. A transaction allocates 33 kB, and not 76.
- **The shorter loop** keeps a batch's writes in a hash table, and the pending keys in sorted runs that views share. Resident keys, and ranges of up to a pack's references, are found ahead.
- **Parts.** The second table showed what the first hides: the loop waited for half of the time, while one goroutine decoded the first entry and its rows were read. Entries are now cut into parts of 2 KiB.
- **Nothing was gained** in `BenchmarkPrunedPages`, whose ranges have 8,000 rows. [Pruning](pruning-by-the-clock.md) now sends 500.

## What the codec costs

| bytes for an object, in the last level | zstd, 16 KiB | MinLZ, 16 | **MinLZ, 8** | MinLZ's fastest level, 8 | MinLZ, 4 |
|---|---|---|---|---|---|
| an image in one PUT | 103 | 122 | **123** | 132 | 146 |
| the same, with a UUID for its key | 124 | 156 | **161** | 169 | 168 |
| an image in eight parts | 281 | 342 | **357** | 373 | 384 |

So a store, its checkpoints and its copies grow by 20 to 30%. Tables are written three to five times as fast. The index has twice the entries: by a rough sum 5 GB for the records of ten billion objects, in a default cache of 11.
A table names its own codec, and 0.3.0 has the same Pebble, so each reads the other's. Old tables stay in zstd until a compaction reaches them.

| not chosen | why |
|---|---|
| cgo | It would end the static program. |
| A pooled zstd decoder | It needs a fork of Pebble, and would leave the decoding itself, which is most of the 34 µs. |
| zstd in blocks of 4 KiB | A transaction still allocated 51 kB. |
| zstd for the references alone | It would halve the growth, but the store would have to know the catalog's kinds of key, and compactions would stay slow. |
| A cache outside Go's heap | Pebble has no option for it. Garbage is now 9 µs, of which blocks are about a third. |

## A whole lab

Five ledgers were stocked with eight million objects each (`internal/testbed/stock`). `regrow bench steady` sent 800 PUTs, 800 DELETEs and 3,600 GETs a second for 40 s, while packing, freeing and pruning ran. That is 40% of the target, and nearly all that one machine carries.

| | cores of the five ledgers | median DELETE in the last 20 s, ms | failed |
|---|---|---|---|
| before | 7.96, 7.92, 8.17 | 212, 194, 236 | none |
| after | 7.35, 7.69, 7.49 | 236, 227, 239 | none |

**That is only 6%, and no request was quicker.** The host took more of the machine in two of the later runs. This also has the one change to the port: calls run on 512 standing goroutines, since growing new stacks was 9% of a ledger's time under lookups.
By the figures above, applying the log is about a quarter of these ledgers' time, and the run is too short to compact the last level, which took a fifth on a billion records.

## What stands in the way

These are single profiles of five ledgers of eight cores, on separate machines.

| of their processor time | a light load, before | the target's load, after |
|---|---|---|
| cores of each | 0.6 | 3.5 |
| Pebble's lookups, for calls and for the log | 14% | 31% |
| of that, searching its tables in memory | 10% | 7% |
| of that, finding, reading and unpacking blocks | | 11% |
| the loop that applies the log | 6% | 8% |
| decoding the log | 5% | 6% |
| system calls | 14% | 9% |
| marking garbage | | 3% |

So the loop is busy for under a third of the time, and is no longer the limit. Lookups are the largest part. At light loads, much is paid for each entry and each poll, of which there are up to a thousand a second whatever they hold.

- **Batches of 10 ms, and not 5,** should halve those, for 2.5 ms more in each commit and lookup. It was not tried.
- **Smaller tables in memory** would be searched sooner, but each flush of scattered keys rewrites the level below. Not tried either.
- **Keeping the newest references, marks and entries resident** would spare about half of the lookups, which are the cheap ones: 5 to 10% of a ledger, by a rough sum. Not built.

A lab of 0.3.0 served from a store of the new tables, and a new lab from one of the old.
