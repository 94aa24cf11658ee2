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
| `node` (`node.go`, `rebuild.go`) | 52 | 4 of 51 | **32** |
| `gateway/object` (`place.go`) | 21 | 2 | **12** |
| `healer/reclaim` | 119 | 20 of 117 | **66** |
| all | 822 | 435 of 819 | **592** |

The first four rows are from before repair learnt to wait for holders that are away; the last three were run again since.
The store's last figure adds what five new tests catch, run alone, to a run of the others. It leaves out six later tests, which catch 15 mutants that we applied by hand.

## The survivors that mattered

No mutant showed a fault in the code. These would have lost or wrongly erased data, unnoticed by their package's tests, and now have one:

- A small write that the disk's queue refused was acknowledged.
- Compaction undid a write or a delete that had overtaken it.
- The store erased before its mark of that was written, opened without its seals, or listed a fragment whose file had been cut short.
- A node installed or acknowledged what it had not stored, took a write for a volume that it had not noted, took a seal that no map could lift, or dropped a slot for an operator (that test is in `test/races`).
- A write-once stripe was freed with no reprieve, or a stray slot was dropped although it had the last fragment of one.
- A stripe counted as dead on the word of a catalog that was behind.
- The store's mark of what it has erased was not synced, or was moved although the index could not be flushed.
- A scan took an error that may pass for rot, and a replay did not report rot.
- A node gave a census without an index, or did not say that its disk takes no writes. A store that could not save a seal had not failed.
- A new leader did not learn from the nodes which buckets were ever write-once. A reprieve ran on although its stripe was alive again.
- A held stripe was erased while most of its nodes were silent, or an operator accepted what was yet to be held.
- A stripe that one volume had refused did not go to another.

One new test failed with no mutant. After an error of the index, the store makes its unsaved removals again *before* it replays the log. So a fragment whose write and whose deletion were both unflushed comes back, whole, as it may after a crash.
That costs only space, but the store's invariant 2 promises more. That has [since been mended](bug-unsaved-removal.md).

## What still survives

Most fail on the safe side, by reading: without the check an error shows one call later, less is erased, or the work is only slower or said differently. That covers the core's 15, the schedule's 20, and most of the rest.
In `reclaim`, the package's tests still do not notice if the follower of the log forgets a page that most nodes missed, or if a new leader loses the quarantine's notes. By reading, both only put off erasing.

Four conditions change no result, and are still there. A fifth, in the schedule's `forecast`, is gone: a plan for nothing reads nothing.

| where | why |
|---|---|
| core, `troubles.of`: nothing is wrong elsewhere | The loop gives the same. It only saves time, for every volume at every tick. |
| core, `elsewhere`: skip this site | `troubles.of` skips it again. But without it, one node that is down here ends the shortcut above: `BenchmarkTick/quiet`, given such a node, took 6.9 to 8.0 ms, against 5.5 to 6.8 as it is (five runs each, on a busy machine). |
| schedule, `rebalance`: the target no longer receives | `improvement` asks that again. It only saves time. |
| store, `Seal`: already saved | The commit would give the same. It saves a sync for every page of a listing. |
