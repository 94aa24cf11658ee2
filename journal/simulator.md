# A simulator for the healer's core

**Problem.** The healer's only tests were whole clusters on the wall clock. They took 16 minutes, met a few hundred faults, and could
not be replayed. The projection ran a copy of the healer's logic, with no batches, memory or seeks.

## Choice: one model, two uses

`bench simulate` and `bench project` drive the real core through one model of a cluster. A slot is a set of stripe numbers, so
the model knows what is on every disk, and the core knows only what it is told.

| option | why not (on paper) |
|---|---|
| The real nodes and gateways in virtual time | The tests of whole clusters do that. But the order of goroutines is the Go scheduler's, so a run does not replay, and an idle second of 64 nodes costs 0.2 CPU seconds. A second of this model, under faults, cost about 0.01 on a loaded machine. |
| A separate model of flows for the projection | It would answer the core's batches in a second way, and the faults would not test that one. |
| An audit that reports every missing fragment, as the real one does | It would mend whatever the core had missed. The model's audit reports only the losses that were injected as hidden. |

The safety check is the property of [the model](model.md), applied to the real core: a holder that lacks an acknowledged stripe is
known to lack it. It runs at every commit, before and after every swap, and on a random volume five times a second.

## What it found

Seeds 1 to 91, at the default of 1,000 faults each, came to 106,021 faults, 88 simulated hours, 361,000 swaps and 148,000 acknowledged writes,
with no violation. That was after the one fix below, and before b6dede7.

- **One inversion of order.** A volume with margin 9 began 0.9 s before one with margin 8. A job held back safer ones only until
  its first page was listed, and we took the cause to be a first page with nothing to rebuild. It now holds them back until its first batch.
- **No violation of safety, and no repair that never ended.**
- Twelve of the first 28 runs reported bytes sent across sites for impatience. Our check was wrong: a helper had said that it lacked the
  stripe, which is a good reason for a dearer plan. All twelve went when the check allowed for that.

## Seed 770020 lost a stripe

At 0c28ade, `regrow bench simulate --seed 770020` ended with too few fragments of a confirmed stripe. Five of its twelve were
destroyed, which the code survives. The holder of a sixth crashed in a loop, and was swapped out with a gap. It came back with
the fragment, and 130 s later its disk was destroyed. In between, nobody copied from it.

The first diagnosis was right: salvage began only after a batch had failed, and the job's batches were waiting for absent helpers.
It was not the whole of it. A copy between two nodes also waited for the gap's timer, for enough nodes to be sealed, and for the schedule to find
helpers for *another* position. And a holder that came back after its stripe was given up, but before the swap, was swapped out unasked.
`testdata/a_former_holder_returns.txt` in `healer/core` has three stories, and the old core ended each without the fragment.

| option (on paper) | verdict |
|---|---|
| Count a postponed batch as failed | It removes one wait of four. |
| Copy the stripes that the gap names, without listing | A gap names only 64. |
| A pass of its own, which lists whoever answers and only copies | Chosen. It is due whenever a position lacks a stripe and a node with a copy of the slot is present and has not been asked. It goes before repair and before the swap, and replaces the state `Salvaging`. It costs one more listing for each such node and attempt. |

**The injector also went too far, and we left it so.** `mayLose` looks at holders and targets only, so it destroyed a former holder's
fragment that the stripe could not spare. It would have refused the same fault before the swap. The window is now the time that one copy takes, unless
the slot's new node is away, but a seed may still hit it. A changed core makes another run of the same seed, so the scripts are the evidence for the fix, and the seed is not.

**So the checker may now excuse a loss, on two proofs.** The fragments whose last copies the faults erased, and that were not rebuilt since, must be too many to decode without.
And the last of them must have been back for less than `dead_after`, so the loss above, after 130 s, would still be a violation. A fragment that the system dropped counts
for nothing. The injector is unchanged. `TestSeedsThatFoundFaults` plays seed 770020 through its first storm, and allows no excuse. Its faults aim at the repairs
under way, so they are the ones that today's core draws, and not those of 0c28ade.

## 100,000 faults on the core that waits for absent holders

`regrow bench simulate --seed 2701000 --runs 20 --faults 5000` at 9dfdcd4 played 103,408 faults in 12 minutes. It excused 48 stripes, and had **one violation**.

In seed 2701019, five disks of an `rs` stripe of 12 were lost within 24 s, which is its whole tolerance. A sixth holder was in a crash loop, and was replaced. It then ran for 20 s, and lost its disk too.
So the faults did pass the tolerance. But the fragment had been there for longer than `dead_after`, which the checker does not excuse. Salvage began six times in those 20 s, and each time a node
that it needed was absent for a moment, and it began again. We left the checker as it is. A salvage that outlasts such moments would probably have saved the stripe.

## Salvage became a job of its own

The log of that seed shows why each attempt was slow and short. As a pass of the repair job, a salvage listed every node of the volume in all sites, and waited for the slowest, on every page.
It was cancelled by one missed poll of either node. The job's repair then started in its place, had to be stopped again, and the salvage began at the first page.

| option (on paper) | verdict |
|---|---|
| Keep the pass's cursor over a stop | One more special case, and it would still wait for the whole volume's lists. |
| Never cancel its calls | A batch whose message was lost would be waited for for ten minutes. |
| A small job beside the repair, with its own two lists | Chosen. It needs no intent, seal or place, keeps its page and its batch, and gives a call up only if a node was absent and 5 s have passed. The swap need not wait for it, since the gap keeps the source. |

The price is that repair and salvage may now make the same fragment at once, and that a gap may be recorded for a moment before the copy closes it.
The schedule lost all its cases for salvage, and then its states too: it ranks and places, and `core/admit.go` says which jobs run. For that step the trace of six seeds was the same before and after,
once two ties were broken alike in the old code: targets are no longer chosen for running jobs first, and a job that is swapping gets them too.

`regrow bench simulate --seed 2701000 --runs 20 --faults 5000` was then run twice, on 10 cores of a crowded machine:

| code | faults | excused stripes | violations | minutes |
|---|---|---|---|---|
| with these changes | 104,764 | 33 | 1, in seed 2701017: [the check was wrong](changed-tests.md#the-round-of-patience-judges-only-its-own-batches) | 15 |
| 6f74635, which also has one budget for a link and the mended check | 105,359 | 33 | 0 | 24 |

Seeds 770020, 1083280549 and 967636314 passed at 6f74635 with 1,000 faults each, and no excuse. As before, a changed core draws other faults from a seed, so the evidence for the fix is the story of
the moment's absence in `testdata/a_node_answers_only_polls.txt`. A source can still lose its disk before the copy is made, if the slot's own node stays away or a message is lost and no poll with it.

## No loss is excused

The excuse made up for an injector that went past the tolerance. So the injector was mended, and the excuse is gone: every acknowledged stripe must be whole at the end of each round.
The same two proofs now hold a fault back. It may not take the disk of a former holder whose fragment a stripe cannot spare, until that node has been back for `dead_after`. After that it may, so a slow salvage
still fails the run. A stripe that used to be excused must now be salvaged and repaired.

`regrow bench simulate --seed 2701000 --runs 8 --faults 5000` then played 43,001 faults, with no violation.

## Can it fail?

`go test -tags planted ./test/planted -run Caught/scheduling` plants ten bugs, and `TestTheCoreWithstandsFaults` must catch each
with the right words. That is two seeds, one storm each. At first it caught eight.

| missed | why | change |
|---|---|---|
| Each answer clears a node's absence | `dead_after` was 10 s, so a node that is down for 11 s in 12 died of one absence. That round proved nothing. | It is 15 s. |
| A job clears a mark that is newer than its listing | We guessed that faults rarely hit a repair under way, and aimed half of them there. It was still missed. The node's next poll raises the mark again, so the core is wrong for only half a second. | The check also runs when the core has had the swap's answer. |

## What it cannot show

The nodes, the listing, the catalog and the driver are models, written from their contracts. A worker in it keeps no pieces over a change of plan, so
the check of impatience is about the plans chosen, and not about bytes. Disks are full only by a fault, no volume is opened, and the cluster file never changes.

## A batch whose answer is lost

The first run with three parities (`--seed 14 --local-parities 3 --faults 300`) did not heal in the 12 minutes that a round allows. The shape was not the cause.
The network lost one batch's answer just before the faults ended, and the worker, the helpers and the leader all stayed well. Only the batch's time limit ends such a call, and that was 15 minutes.
In other runs a later fault had always stopped the job first.

The limit is now ten minutes, so such a loss still held one volume up for that long. The core had no sooner sign: polls said that a node is well, and not which batches it has.
On a real network the connection gives one. Each call has a TCP connection to itself, which either delivers the answer or breaks, and Go's keep-alive finds a silent break in 150 s. The simulator leaves that out, and so is harsher.
Polls [now list the batches](suspicions-repair.md), which cuts the wait to 30 s. A much shorter limit would end batches that are waiting for a starved link.

## At the release

`regrow bench simulate --seed 2702000 --runs 20 --faults 5000` made 106,490 faults at ba6b4c2, and found no violation. `go test -tags planted ./test/planted` caught all 47 bugs at cbd8cb0.

## Faults that last

It had seen none of the ways in which repair stood still for good. Its storms demand a heal only once their faults have ended, and that ends the standstill too. It also lacked full disks, nodes that answer only polls, nodes that keep
freezing, sites without a healer, and whole sites that blink or come back empty. `lasting.go` has those, and the rule that whatever can be rebuilt is, while the other faults last. Three old bugs are now among the planted ones, and each is caught.

The new rounds found three faults in the fixes themselves, which are mended. A failing target that had no replacement held up the other slots, a helper that failed as a worker got its targets blamed, and a dead node's slot could not take the target of an emptied one.

`regrow bench simulate --seed 8810001 --runs 28 --faults 600` then made 28,126 faults, with one violation, at seed 8810006. That was the round's own mistake. A whole site was still being rebuilt over slow links when the twelve minutes ran out, with one volume
left. That round now gives the site up to twice as long again, while bytes are being rebuilt. The demand that the pause gives way has its twelve minutes as before.
