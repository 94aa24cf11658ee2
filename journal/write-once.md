# Write-once against a stolen certificate

**The problem.** One healer's certificate erased a write-once bucket in all four sites in 15 s. It deleted the references and logged the stripes as released,
and each site's healer believed the catalog. A forged swap does the same through strays, and a gateway could simply write a stripe again.
`test/forgery_test.go` has each attack. The options were weighed on paper, and only the last of each table was built.

## How a site knows that a stripe is write-once

| option | why not |
|---|---|
| Limit who may write which key | Healers must write tombstones and volumes, gateways must write objects, and an external etcd enforces nothing. |
| Ask the bucket's record | A gateway's certificate can change it, and nothing leads from a stripe to its bucket once the reference is gone. |
| A flag in the manifest | A bucket can be made write-once after its objects were written. |
| The bucket's hash in the stripe's id | Free to check, but it leaves too few random bits: 40 would collide about once in 20 years at 2,000 writes a second (arithmetic). |
| **The bucket's hash in the manifest, and a list on the nodes that only grows** | 10 bytes for each fragment, and one read in each site for each stripe that is freed, if any bucket is write-once. |

## Where the period is counted

| option | why not |
|---|---|
| The quarantine's notes in the cluster map | Any site's healer can date them back. |
| Signed notes | The site's healers share no key, and an old note could be played again. |
| On each node | Every node would read every manifest, and keep a durable timer for each. |
| **In the healer's memory** | A restart begins it again, which errs on the safe side. It is bounded, so very much garbage goes slowly. |

## What to warn of

The first design warned of every reprieved stripe. But recoding, lost races and aborted uploads make those all the time, and a standing warning is
ignored. A site cannot tell them from a forgery, so it keeps them all, and the status counts them all. The warning is only for those that the catalog's own objects contradict. That is
exact against a healer, which cannot change an object. A gateway's certificate can evade the warning, though not the wait, by pointing the key at other bytes.

Strays first had timers of their own. Giving reprieves to the stripes that the new holder lacks was less code, and stronger: a live stripe's reprieve never runs out.

The restore had to change too: it left an unchanged object's tombstone in place, and skipped whatever the log had released.

## Epochs

The same certificate could have another site's gateway seal a volume at 2^64-1. The nodes then objected to the map, and no restore could leap past that.
A gateway now seals only at an epoch that the map has. The map's record can be forged too, so nodes have a bound. A fixed one would only move the
problem to that number. This one follows the clock, 136 years ahead, so there is always room above it a second later.

## Junk under a true id

A gateway may write any id to any node that lacks it, and can have the map name that node. We knew of one attack that used this, and found three more while writing it down.
`test/junk_test.go` has them. Each erased true fragments within a minute before the change.

| attack | what was believed | now |
|---|---|---|
| Forge a swap to nodes that have junk. | The new holder lists the id, so it has the fragment. | The former node and the holder give SHA-256s of manifest and bytes. |
| Put junk on every spare node, and drain the holder. | The same, and the site's own healer makes the swap. | The same. |
| Give the junk an ordinary bucket's tag, and forge the stripe's death. | One holder's manifest says whose the stripe is on all. | Each node is asked about its own. That is 12 reads in a site for a freed stripe, where it was 1. |
| Give the junk another length, on most positions. | The true fragment is outvoted, so repair writes over it. | A node installs nothing over a write-once fragment. |

The options for the first two were weighed on paper.

| option | why not |
|---|---|
| Trust only the swaps that this healer made and remembers | Our first design. It costs no reads, but the second attack is such a swap. Distrusting what the target has already would redo every interrupted repair, across the links too. And a forged map can have the healer rebuild from helpers that are junk. After each restart it would also warn of honest swaps, in the same words. |
| Keep every former slot for the grace period | A drain frees nothing for a week, the warning is always on, and the true copy still goes in the end. |
| Compare manifests | Their digests are XXH3, for which a forger can make junk that matches. |
| A strong digest in the manifest | Every write and every rebuild would pay, in all buckets. |
| **Read both copies, and compare SHA-256s** | A move of write-once data takes two more reads, on top of its one read and one write (counted, not timed). It needs no memory of swaps, and an honest cluster never sees the error. |

**Back and forth.** With the slot on two nodes, a forger could have each dropped on the other's word, if the first order were slow. Sealing the holder does not do, since the forger may give both records one epoch.
So a node remembers the epoch at which it vouched for a slot, and refuses orders up to and including that one. Whichever epochs are chosen, one of the two orders is refused
(`TestTwoNodesNeverDropASlotOnEachOthersWord`). We did not stage the race itself.

## Left open

See [security.md](../docs/security.md#write-once).

**A key that points at other bytes is counted, but raises no warning.** All that tells it from a lost race is in the catalog or in the new stripe, and the forger writes both. The one thing that cannot be forged is the old stripe's age.
But a write may take a week, an upload longer, recoding frees stripes of any age, and a healer's restart finds old garbage anew. A limit on the age would be a standing false alarm, or weeks long.

**Junk in the place of a dead disk** has no true copy to be compared with. Finding it takes decoding each stripe and checking its parities.

## The warnings and their price, at 0.2.0

A thief could also forge the move of a slot to another node. So a slot's former node drops it only once the new one has **the same bytes** for each write-once stripe, or their reprieves are over. Both nodes read
the fragments and give their SHA-256. If those differ, both copies stay, and `status` lists the error `replaced-write-once`. A node that has answered for a slot in this way refuses any older order to drop it.

`status` counts the reprieved stripes of each site, as does `regrow_site_write_once_erasing_stripes`, and `--json` names their objects under `check.erasing_write_once`.
Normal use leaves some such stripes: a write that was tried again, an aborted upload, the old copy of a recoded object. Those raise no warning only if the key has **the same bytes** in other stripes.
The gateway that gives the status reads both from the nodes, since any record could be forged. It also checks that the key's stripes would get a reprieve and a warning in their turn.

| warning | is raised for a stripe |
|---|---|
| `erasing-write-once` | that its key still uses; that is the last of an object whose key is absent; whose key points at a stripe that was written for another; or whose label could not be read for five minutes, although the nodes may have enough of it |
| `conflicting-write-once` | whose key has other bytes now, that is a piece of a write whose key is absent, or that could not be compared for five minutes. A theft leaves this, but so does an upload that was aborted and not sent again, or a write or a part with other bytes that failed, was replaced or lost a race. So may an aborted upload in parts over 16 MiB that is sent again in parts of another size. |

`regrow restore --lost-objects` undoes the forgery: in write-once buckets it records every object's stripes again, and ignores all records that call them garbage. If the key has another object by then, the old one goes into `regrow-set-aside`.

**The price.**

- Once any bucket is write-once, freeing a stripe of any bucket costs one disk read on each of its nodes.
- A slot that is drained or rebalanced has its manifests read once more, and its write-once fragments twice more, behind clients and repair. Its old space comes back only then. A dead disk's repair costs nothing extra.
- A gateway compares up to 1 MiB of reprieved bytes a second, within the links' budget for repair, and only when a status has listed them. So the warning for a large object may come with a later status of that gateway.
  For a week after a large recoding, each gateway that is asked for the status reads up to 180 GB a day for this, and compares only 90 GB a day of it. A forged object of the right size among those may be missed.
- A reprieve's time is counted by each healer for itself, and saved in the file `reprieves` in its own folder, where nobody else can write. A restart loses ten minutes of it at most. A healer that loses its folder begins again.
- A site counts 2 million reprieves at once, so it frees at most that many stripes in each period. After a long outage of a site, recoding can leave more, and `three_site_bytes` stays up until they are gone.
- With more than 256 reprieves, the status reads another sample of them each minute, so the warning for a few forged ones among very many may come late or not at all.
- Repair does not rebuild a stripe that is recorded as dead, reprieved or not.
- A bucket that takes the name of a deleted write-once one is treated as write-once here. So are all buckets, once 4,096 have been.

## The audit

The audit is how a site finds garbage that no record mentions. Once in `audit_every` (24 hours) it goes through all its stripes that are older than `abandon_after` (6 hours), the oldest first. It finds
those that nothing refers to, and fragments that a node lacks without knowing it. Its place is saved every 10 s, and the next
leader goes on from there. `status --json` shows its progress under each site's `audit`.

Asking the catalog about every stripe would be too much work. So the audit merges all volumes' lists into one, and compares that in bulk with the catalog's own sorted list. It asks about a stripe on
its own only if some node lacks it, and for a sample that covers every stripe in at most 64 passes. That sample finds the rare stripe
whose gateway died between replacing an object and logging the old one. A site with under 100,000 stripes is checked that way in every pass.

| load on the catalog, for 600 million stripes a day | reads a second | calls a second |
|---|---|---|
| stripe by stripe | 20,800 | 326 |
| in bulk | 321 | 12 |

Those are counts measured on 400,000 stripes in a real etcd, and scaled. A range counts as one read, so the catalog still
passes over each reference once a day for each site. The command is `go test ./internal/healer/reclaim -run - -bench Audit -benchtime 1x`.
