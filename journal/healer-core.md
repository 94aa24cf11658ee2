# The healer as a state machine

**Problem.** The healer was one struct behind one mutex, with a goroutine for each job. A job's phase was spread over seven fields,
eight rules could stop it and none of them logged, and it had no unit test. Its whole-cluster tests ran on the wall clock, and the
projection ran a copy of its logic.

## What goes in the core

These were decided on paper.

| option | |
|---|---|
| Only the schedule and the admission of batches, with a goroutine for each job as before | The smallest change. But the order of seal, list and swap, and the count of witnesses, are what a simulator should be testing, and they would stay outside. |
| Everything, down to each call to a node | A page of a listing is up to 48 calls with a rule for stragglers. A simulator would spend its time on them, and no decision about repair depends on one. |
| **Everything down to a page, a batch and a change to the map** | Chosen. `rpc/listing` gets a page, and has its own tests. |

Only a `Tick` runs the schedule, and the driver chooses when. An answer costs one scan of the jobs under way. At 300 nodes and 5,120 volumes
the first version's tick took 30 ms when quiet and 62 ms with a rack restarting, on a machine with a load average near 200
(`go test -bench Tick ./internal/healer/core`). Half of that was looking slots up in maps, which was then made cheaper.

**One way to stop.** The old healer cancelled all of a job's batches when one failed, gave them five seconds when it yielded, and listed
from the start either way. We first meant to put a postponed batch back at the head of its run, and to list again only after an error. That
would have been two mechanisms. Now every stop goes through one function and one table, and the job resumes at the earliest unfinished
page, where the lists show what is left. A lost answer then needs no special care.

**An invariant that breaks is a panic.** All of a leader's state can be derived again from the map and from polls, so a standby costs a few
seconds, while a confused leader might swap too early.

## What the scripts found

The first transcripts were read line by line before they were kept.

- When a dead node returned in mid-repair, the log said that the site was whole, and then sealed and compared the volume. The schedule looked for
  unverified slots only on the nodes that slots were moving *to*. The old healer had the same rule, and `healed_ms` was set there.
- Reading the old code for the port showed that a new leader decided before its first polls were back. Every target then looked silent and
  empty, which was the condition for giving it up. The core now waits until each peer has been polled once.

## Listing by digests

A clean restart of one node listed all 48 slots of each of its volumes: 110 s and 1,000 processor-seconds at full size.

| option | |
|---|---|
| Compare the digests that polls already bring, with no seal | Free, and unsafe: a write that the node took and then lost with its disk can reach the others after the comparison ([why](repair-protocol.md)). |
| **Seal, then compare digests, and stop if all agree** | Chosen. One call to each node, and one round trip between sites. |
| Where they differ, one node lists for all that share its digest | It may drop a rotten fragment between its digest and its list, or list nonsense, and would then speak for eleven. |
| **Two nodes list for them, and must agree** | Chosen. Otherwise all of them list. A node that is being filled always lists for itself. |

Measured in virtual time, where processors are free, with the real roles on reference disks: 4 sites of 48 nodes, and `leastOpen` raised so
that there were 1,100 nearly empty volumes and 275 slots on a node, about as many as at full size. A digest costs the same however full its slot is.

| restarted after 2 s | from the start until no repair was left |
|---|---|
| one node, twice | 1.1 s, 1.1 s |
| a rack of 6, which touches every volume | 4.2 s |

At that rate the 5,120 volumes of a full-size rack take 20 s. That is an extrapolation.

On real processes with the true number of stripes in each slot, `regrow bench restart --disk hdd --nodes-per-site 32` gave 2.7 s and 7 processor-seconds for one
node with 213 slots, and 5.7 s for a rack of 4. That was one run, with a load of 14 for each core, and the lab's lists are phantoms. It was not run with 300 nodes in a site.

**What it does not cure.** A node that missed one delete while it was away has another digest, and that volume is listed to its end, by three or four
nodes in place of 48. Digests of ranges would find the place, but the store keeps one for each slot.
