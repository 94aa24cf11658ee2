# Checking versions from outside

Versioning came with promises P96 to P103 of [the list](../test/outside/PROMISES.md). The outside check knew a key only as one value, so it could not see an old version go missing.
This was written by a tester who wrote none of the feature.

## The judge

| option | |
|---|---|
| Judge each version id as a key of its own, with the old search | Not built. It cannot tell which version must become current after a delete by id, or whether the order changes. |
| Give the old search a stack as its state | Not built. Its shortcuts assume that a replaced value never returns. Racing writes also stay in the state for good, so a hot key's states multiply without end. |
| A plain search over stacks, and keys that live briefly | Chosen. A key takes 14 changes, and none while 4 have no outcome. Listings prune the orders. It gave up in no run. |

The cost is that no key has many versions, or is very hot. A listing is no snapshot, so each thing that it says gets a moment of its own.
Eight clients now use versioned buckets in every scenario that has the usual clients, while a ninth enables and suspends versioning under them. The judge catches 31 doctored histories.
It passes 100 random right ones, and fails them once a version is taken out. No bug was planted in the program to show that the two new scenarios can fail.

## Runs on real processes

Nothing was excused. The machine's load was between 200 and 850 for most. `1d9413f` is the finished feature; the builds before it were merges of work in progress.

| build | what | seed | profile | faults | requests | of those, to versioned buckets | outcome |
|---|---|---:|---|---:|---:|---:|---|
| `692e64e` | `overtaken` | 85001 | hybrid | 4 | 4,321 | 1,279 | held |
| `692e64e` | `undone` | 85002 | local | 20 | 19,088 | 5,566 | **breach of disks**: see below |
| `71acc8b` | `storm` | 85004 | local | 34 | 25,145 | 6,293 | held |
| `71acc8b` | `undone` | 85003 | local | 16 | 25,763 | 7,337 | held |
| `71acc8b` | `packed` | 85005 | local | 18 | 27,064 | 4,720 | held |
| `f5dbace` | `moved` | 85007 | rs | 32 | 22,842 | 5,487 | held |
| `f5dbace` | `rollback` | 85006 | local | 14 | 18,235 | 4,505 | held |
| `f5dbace` | `recode` | 85010 | local | 8 | 19,676 | 4,942 | held |
| `f5dbace` | `merge` | 85009 | local | 7 | 12,084 | 2,897 | held |
| `f5dbace` | `reopen --earlier 0.1.1` | 85012 | mbr | 29 | 20,501 | 3,112 | held |
| `9e46f43` | `undone` | 85016 | local | 19 | 19,575 | 5,599 | held |
| `1d9413f` | `overtaken` | 85014 | local | 4 | 3,456 | 997 | held |

**The breach in 85002 is put down to the checker.** It found 86 stripes on the disks that it could not explain, and allowed 16. `restore --lost-objects` had set 69 objects aside, and the checker did not list that bucket,
since no earlier scenario did both. It now holds those objects' fragments to the same rule as all others. The lab was gone by then, so the stripes were not matched one by one. The later runs of `undone` left none over.

Scenarios that are not in the table have not been run with the new clients. `full`, `brim` and `churn`, which count on free space, are the likeliest to need attention.

A lab cannot cut power. So a throw-away simulation cut all four sites' power three times, just after markers and deletes by id were acknowledged, and once erased the catalog too. Every version was there, and none came back
(seeds 85101 to 85105). The first results of three of those seeds were cut from the output unread, so they were run again on the finished feature.

## Found by reading, and shown by tests

Both were mended before the feature was merged. Their tests are in `internal/meta/catalog/version_race_test.go`. No run of the outside check would have met either.

- **`restore --lost-objects` could lose a key's newest version.** If that one's record was only the current one, an older version that got its place back overwrote it.
- **A hot key starved writers.** With 70 ms a call, a write took 16 tries with equal clocks. It did not succeed in 5 s if its clock was 0.5 s behind, or if the bucket was suspended.

`undelete` was also given 56 odd objects: keys such as `..` and `a//b`, control characters, gaps in part numbers, empty last parts, null versions and every checksum. All came back with equal bytes and headers, and a second run did nothing.

Not checked from outside: `undelete` beside writers or with `--delete-new`, listings of versions with a delimiter, quotas, wrong clocks, `migrate` from a backup with versions, and versions whose records were really lost.
