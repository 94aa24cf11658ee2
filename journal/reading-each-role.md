# Reading each role, and deleting what could not be justified

The code had grown from 41,000 lines to 60,000 in one step, and some faults had been cured twice. So readers who wrote
none of it went through each role from its entry point, with leave to delete whatever they could not justify.

**Little went: 121 lines, of 67,000.** The code is large because it does much, and hardly at all because it does things twice.
Making it much smaller would mean giving up features.

## What was read

The node and the gateway were read once, and all but the store, the disk's queue, `s3`, `check` and `admission` a second time. The healer,
the metadata, the command line and the operator's tools were read once. `ops/recovery` was being rewritten and was left out, as were `code` and the testbed.
Two tools went over the whole tree: `deadcode`, and a search for runs of five or more lines of the same shape. The first now finds one function that
the program cannot reach, and the simulator and tests use it. The second finds flags, constants and error checks, and no logic worth a name.

## What went

- A second export of the catalog, which only tests and the testbed called.
- Four ways to read an object with its parts, two ways to read many records, and three ways to turn extents into references. One of each is left.
- A goroutine, a mutex and a channel with which recoding waited for calm. It is one loop.
- Stubs for systems other than Linux, on which the program does not build, a method that nobody called, and four defaults that nobody needed.
- Copies of the list of absent states, of the most sites that a stripe has, and of the dialling of a group.
- Second meanings of "hold", "swap" and "turn" in names. In comments, "hold" is still ordinary English: a buffer holds bytes, and a condition holds.

## What stays, and why

| | |
|---|---|
| `core.Holder` and `core.Usage`, beside their twins in `protocol` | The core must not import the wire. Converting costs about ten lines. |
| `Catalog.Commit`, which no role calls | It is `Admission.Commit` without the guess: three lines, on which some forty places in tests stand. |
| `Catalog.Stock`, and a node's `Inventory` | Only benchmarks use them, but they need the package's insides. See [modelled-disk.md](modelled-disk.md). |
| The catalog's `Next`, `Page` and `Export` | They share one scanner, and differ where it matters: the check names an unreadable record, recoding skips it, and a backup fails. |
| Two places that make an etcd member's report of itself | They look alike, but one gives the ledger's seats and the other the group's. Merging them would have changed the guard's input. |

## Faults found

None that loses data or gives a wrong answer. One small one has since been mended: if the catalog's answer to `regrow key create` was
lost, the command tried again with a new id. That could leave a second key, whose secret nobody had seen.

The healer's scripts had lost a case when salvage became a job of its own: the former holder dies in the middle of the copy, and
restarts later. It is back, as the last story in `a_former_holder_returns.txt`. The core needed no change.

## Lines

These are lines of Go outside tests, with comments, at a88db21 and at cda3b13. For one role:

    git grep -c '' a88db21 -- 'internal/node/*.go' ':!*_test.go' | awk -F: '{n += $NF} END {print n}'

| | before | now | tidying | reading | everything else |
|---|--:|--:|--:|--:|--:|
| node | 5,690 | 5,857 | +2 | -30 | +195 |
| gateway | 7,989 | 7,961 | +34 | -53 | -9 |
| healer | 6,264 | 6,600 | +66 | +2 | +268 |
| metadata | 9,537 | 10,788 | -38 | -53 | +1,342 |
| operator's tools | 4,976 | 5,582 | +3 | +6 | +597 |
| command line | 3,612 | 3,779 | +12 | -4 | +159 |
| codes | 3,268 | 3,277 | +9 | 0 | 0 |
| testbed | 14,745 | 14,756 | +45 | +5 | -39 |
| shared | 8,516 | 8,952 | +86 | +6 | +344 |
| **all** | 64,597 | 67,552 | +219 | -121 | +2,857 |

**The total rose.** Features and cures landed meanwhile: smaller catalog records, re-forming a group, scheduled backups,
restoring group by group, and salvage as a job. The last three columns split the change by commit, with `git diff --numstat`:

- *Tidying* is the earlier commits that were meant to change no behaviour: 913ea82, b692cc2, 849b1e2, 039b4ea, 22b0ed6, f8d304d, baa0220 and c0030f0.
  They add lines, since a side effect on a line of its own and a comment that says why each take one.
- *Reading* is the commits described here: 2c88054, 0e7f132, a1ed53b, 60f6ac1, f98da55, 2a7f0ce, 72bb08d, 35a2c8f and 85b7977.
- *Everything else* includes two simplifications that did change behaviour: one budget for each link (066fa22, 36 lines fewer) and salvage as a job
  (8ec5aa1, 207 more). It also has whatever was edited in a merge.

*Shared* is the rest of `internal`: `cluster`, `rpc`, `role` and three small packages.
