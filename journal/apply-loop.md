# The loop that applies the log

On [a billion records](steady-hour.md#what-stands-in-the-way) this loop was nearly always busy, and every commit and lookup waited for it. The task was to shorten it without changing any result or format.

## The benchmark

`BenchmarkApply` loads two million packed objects, which take 223 MB, under a cache of 64 MiB. The real catalog then writes, packs, deletes, buries and prunes on that store, and the benchmark replays those 63,000 transactions, 200 at a time. Every replay must end with the recorded digest.

    CGO_ENABLED=0 go test ./internal/ledger -run '^$' -bench 'Apply|PrunedPages' -benchtime 1x -objects 2000000 -cache 64 -recording /tmp/steady

The files were in memory, so no figure includes an SSD. The replay is too short for the last level to be compacted. All runs had **three cores of a busy machine,** and the same program varied by a quarter. a92b028d is the earlier code with this benchmark.

## Where the time went

| µs for a transaction, in one profile of each | before | now |
|---|---|---|
| **the loop's own goroutine** | **60** | **26** |
| noting the keys that are not yet on the nodes | 24, on the loop | 6, beside the save |
| listing and sorting what to prefetch | 12, on the loop | beside it, and not sorted |
| running | 18 | 20 |
| saving | 5 | 4 |
| unpacking | 19, while the loop waited | 21, beside it |
| Pebble's lookups | 74, while the loop waited | 75, beside it |
| of those, decompressing the last level | 31 | 31 |
| collecting garbage | 18 | 16 |

My guess had been that lookups on the loop were the cost. There were next to none. The largest part was the tree of pending keys, which was copied whole whenever an entry reached the nodes.

**The roofline.** A small object's commit looks up 5 keys, its move to a pack 9, and its delete 8. A test holds those counts. The digest needs each row that is replaced, so a change of a scattered key must read a block of the last level. That comes to about one block a transaction, or 45 µs.
All work together is about 165 µs, so n cores apply at most n × 6,000 a second, and the loop alone allows 38,000. Those meet at six cores.
Before, the steps took turns: 60 + 93/n µs, or 14,000 a second on eight cores and never over 17,000. These ceilings are computed. The target's load is 6,600.

## What each change gained

Each row adds to the one above. There were three rounds, with all programs in turn.

| | transactions a second, in each round | allocations for each |
|---|---|---|
| before | 10,049, 10,724, 12,197 | 341 |
| settled keys are dropped only when the tree has doubled | 10,295, 10,159, 13,253 | 326 |
| later entries are unpacked and prefetched while earlier ones run | 11,705, 13,101, 13,505 | 328 |
| pending keys are noted beside the save, and resident spans found by bisection | 12,462, 16,682, 16,059 | 328 |
| **as it is now:** an entry's reads do not hold up the next one's | **12,661, 14,664, 15,190** | 335 |

Three cores allow 18,000, so this shows only a part of the gain. **The processors' time in all hardly fell:** from 153 to 185 µs before, and from 156 to 188 now. A ledger whose cores are all busy gains little.

- **The first change** is lost in the noise here. In a test with 20,000 pending keys, it takes an entry from 10,638 allocations to 124.
- **The last costs about 7%** against letting only four entries read at once. But a quiet archive's log has one command in an entry, so its replay would then have four reads under way. On a disk that takes 1 ms, that is 4,000 a second.
- **Preparing 32 entries at once** made the first as late as the last. With 1,200 transactions at a time it gave 14,600 and 15,000 a second, where four at once gave 16,900 and 18,500.

On a quiet machine with `GOMAXPROCS=8`, a92b028d made 11,262, 11,035 and 10,483 transactions a second, and fb01c86a in turn 18,753, 18,999 and 18,198. That is 1.7 times as many, for 9% more processor time each. We had computed twice or more.

## What lost

- **A parser for transactions without reflection** (234d7c95) gave 14,559, 17,175 and 14,516 beside the fourth row, and 300 allocations. It saved about 4% of the processors' time, for 150 lines in which any difference from protobuf would split the ledgers.
- **Not built:** filters on the last level would take 25 GB at ten billion objects. Smaller blocks there would enlarge an index that already outgrows the cache. One iterator for many keys seeks in every level, where a lookup stops at the first that has the key.
- **Out of reach:** Pebble makes a zstd decoder for each block, which is about half of all bytes allocated. It has no option for that.

## Pruning

A page of marks is checked and deleted by a range from the start of all marks. Pebble steps over every key that was deleted there lately, and it did so three times: to prefetch, for the condition and for the delete. The last two now go on from the prefetched rows.
In `BenchmarkPrunedPages` a page of 8,000 held the loop for 84, 76 and 70 ms before, and for 43, 30 and 30 now.

**Pruning's own rate was not raised.** By a sum from that hour's counts, a page takes about eight writes in a row, six of them for its references. So the rate follows a write's latency: 2,650 marks a second at 400 ms, and twice that at 200.
Twice the writers would leave five rounds, and put twice the rows ahead of a client's change. Trimming the log beside the marks would starve it, since its deletes of parts fail whenever the floor rises. Neither was tried.

**Not shown:** that the hour's load now passes on ledgers of eight cores. It was not run again.
