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

All were single runs on 5 or 6 cores of a 32-core Xeon whose load was 100 to 250. **Trust the processor times and bytes, and not the rates.** The cache was 256 MiB, and the files fitted the page cache, so no read waited for a disk.

| | 1.5 million scene files |
|---|---|
| disk for an object and its reference | 116 B |
| log for a commit | 146 B |
| applying a commit | 118 µs |
| a lookup | 45 µs |
| a page of 1,000 keys | 0.8 ms |
| a page of 1,000 folders of 20 keys | 7 ms |
| peak memory | 500 MiB |

## What was tried for speed

Every read went through the code that merges a range with the batch's own writes, whose closures were allocated each time. A direct path for one key took a commit from 81, 73 and 82 µs to 67, 61 and 65 (100,000 objects, in turns).
Before that, a profile at 1.5 million objects gave 32 µs to compaction, 25 to reading ahead, 21 to decoding, and 27 to the part that runs on one goroutine. Reading ahead does not yet overlap the batch before.
