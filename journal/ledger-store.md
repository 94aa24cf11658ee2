# The ledger's store

Each [ledger](ledger.md) applies the log to Pebble, through etcd's transaction API. `internal/ledger/kv` lists where the two differ.

## Decisions

| question | chosen | instead of, and why |
|---|---|---|
| The past | Recent changes in memory, sorted by key only when someone reads the past | Versions on the disk would double the writes, for a read that happens only when an answer was lost. So a logged transaction may not read the past, since ledgers remember different stretches. |
| A weight's account | A prefix of the key, given by its length | A name would cost each row its bytes. Buckets, packs and uploads are all prefixes already. |
| How a weight arrives | An extra field of etcd's put, and so in the log | A function that the store calls would make the totals depend on the release that replays the log. |
| The digest | A sum of the rows' hashes | A running hash of changes cannot be checked against the disk, nor computed for a migrated store. |
| A huge transaction | Fails alike everywhere past 131,072 keys or 64 MiB | Every ledger applies it while all else waits. Only rows that the transaction sees are counted, so caches cannot change the outcome. |
| Counting past a limit | Up to 1,024 keys | etcd counts the whole range, which is why the catalog keeps samples. The catalog needs 1,000, for a key's open uploads. |
| A write-ahead log | None | The ledger's log is one. The store is flushed before that is trimmed. |
| An entry that cannot be read | The ledger stops | To skip one from a later release would make its copy differ. |
| Leases | Any ledger proposes to end a term that it has seen run out | The store reads no clock. Only a restore's pause uses them. |

## Its proof

The catalog's tests run on both stores, but for one about etcd's own quota. Random commands, reads of the past and watches get the same answers as from a real member. That found one difference: etcd leaves the lease out of a read of keys only.
Other tests cut the power at every write, and demand the same results for any options, grouping and restarts.

## Figures

The benchmarks record the real catalog's transactions, with a weight on each object, and apply them 100 at a time with compaction running.

    CGO_ENABLED=0 go test ./internal/ledger -run '^$' -bench . -benchtime 1x -timeout 0 -objects 5000000

All were single runs on 3 to 6 cores of a 32-core Xeon whose load was 50 to 250. **Trust the processor times and bytes, and not the rates.** The files fitted the page cache, so no read waited for a disk.

| keys | scene files | scene files | UUIDs | UUIDs |
|---|---|---|---|---|
| objects, in millions | 1.5 | 5 | 0.5 | 2 |
| cache, MiB | 256 | 256 | 32 | 32 |
| disk for an object and its reference, B | 116 | 114 | 152 | 154 |
| log for a commit, B | 146 | 146 | 142 | 142 |
| processor time to apply a commit, µs | 118 | 108 | 120 | 196 |
| commits a second | 14,500 | 12,500 | 16,300 | 10,700 |
| processor time for a lookup, µs | 45 | 88 | 91 | 128 |
| for a page of 1,000 keys, ms | 0.8 | 1.3 | 1.1 | 1.2 |
| for 1,000 folders of 20 keys, ms | 7 | 15 | | |
| for 1,000 of the 28,800 large folders, ms | 13 | 67 | | |
| peak memory while applying, MiB | 500 | 761 | 225 | 241 |

The first column is from before the change below. Memory should rise only until the cache and the 64 MiB of history are full, with as much again for Go's collector. With the small cache, four times the objects took 7% more.

`BenchmarkLog` runs four ledgers, five members of etcd and the clients in one process, 30 ms apart and without TLS. It had 6 cores, and 160,000 commits.

| offered a second | failed | median | 99th percentile | between sites for a commit |
|---|---|---|---|---|
| 8,000 | none | 112 ms | 504 ms | 855 B |
| 20,000 | 31% | 2.4 s | 4.0 s | 774 B |

In the second row the processors were short, and even the clients fell behind their schedule, from which the times count.

**Not shown:** 20,000 commits a second, 100 million objects, ten minutes of steady compaction under the whole log, and reads that go to an SSD.

## What was tried for speed

Every read went through the code that merges a range with the batch's own writes, whose closures were allocated each time. A direct path for one key took a commit from 81, 73 and 82 µs to 67, 61 and 65 (100,000 objects, in turns).
Before that, a profile at 1.5 million objects gave 32 µs to compaction, 25 to reading ahead, 21 to decoding, and 27 to the part that runs on one goroutine. [Later work](apply-loop.md) has those steps overlap.
