# What the tests would not notice

**Problem.** A review forced each condition in the healer's core false, and 47 of 177 went unnoticed, among them a failed seal and a failed swap.
`go run ./internal/testbed/mutate` now does that, and drops each sync, in the code that decides what is durable, installed, swapped or erased. All of a package's mutants are compiled into one test binary.

## The scores

These count only each package's own tests, and for the schedule the core's scripts too. The simulator, `test/races` and the clusters catch more, but take minutes for each mutant. We tried `test/races` for two packages, and stopped it unfinished.
"Before" is the same code without the tests that were written for survivors. A mutant that runs out of time counts as caught; on a busy machine that may flatter the store, where 37 did.

| package | mutants | caught before | now |
|---|---|---|---|
| `healer/core` | 209 | 145 | **194** |
| `healer/schedule` | 83 | 53 | **63** |
| `cluster/volume` | 23 | 19 | **22** |
| `node/store` | 315 | 192 | **203** |
| `node` (`node.go`, `rebuild.go`) | 51 | 4 | **28** |
| `gateway/object` (`place.go`) | 21 | 2 | **6** |
| `healer/reclaim` | 117 | 20 | **57** |
| all | 819 | 435 | **573** |

The store's last figure adds what its five newest tests catch, run alone, to a run of the others. The scores are from before repair learnt to wait for holders that are away.

## The survivors that mattered

No mutant showed a fault in the code. These would have lost or wrongly erased data, unnoticed by their package's tests, and now have one:

- A small write that the disk's queue refused was acknowledged.
- Compaction undid a write or a delete that had overtaken it.
- The store erased before its mark of that was written, opened without its seals, or listed a fragment whose file had been cut short.
- A node installed or acknowledged what it had not stored, took a write for a volume that it had not noted, took a seal that no map could lift, or dropped a slot for an operator (that test is in `test/races`).
- A write-once stripe was freed with no reprieve, or a stray slot was dropped although it had the last fragment of one.
- A stripe counted as dead on the word of a catalog that was behind.

## What still survives

Most fail on the safe side, by reading: without the check an error shows one call later, less is erased, or the work is only slower or said differently. That covers the core's 15, the schedule's 20, and most of the rest.
These could do harm, and have no test in their package:

| where | if it were gone |
|---|---|
| `store`: the folder's sync in `setErased` and at the start, and the failed flush in `markErased` | After a power cut at that moment, an old index could be believed. It would list fragments that were erased, whose reads fail their checksums. |
| `store`: errors in the middle of a scan (`scan.go`, `readLive`), and `scan.junk` in replay | Compaction could take a live record for rot, or rot could go unreported until the scrub. Either costs one fragment. |
| `store`: a seal's failed save does not fail the store | The seal itself is still refused. |
| `node`: a census while the index is being rebuilt | A restore could miss that node's slots. |
| `node`: `Broken` is not reported | Its slots would not be moved off. |
| `reclaim`: the nodes' memory of write-once buckets | `TestForgedRecordsEraseNoWriteOnceObjectBeforeTheGracePeriod` catches the one of the three that we tried. |
| `reclaim`: a held stripe is erased although most of its volume's nodes are silent; an operator's acceptance from the future | Both still wait for the grace period and the catalog. |
| `gateway/object`: the loop that tries other volumes | No test of the package runs it. Every cluster test does. |

Five conditions look redundant, and are still there:

| where | why |
|---|---|
| core, `troubles.of`: nothing is wrong elsewhere | The loop gives the same. It only saves time, for every volume at every tick. |
| core, `elsewhere`: skip this site | `troubles.of` skips it again. |
| schedule, `rebalance`: the target no longer receives | `improvement` asks that again. It only saves time. |
| schedule, `forecast`: nothing is lost | A plan for nothing reads nothing. |
| store, `Seal`: already saved | The commit would give the same. It saves a sync for every page of a listing. |
