# Holding what nothing refers to

**The problem.** After the catalog was put back from an old copy, the audit erased 200 acknowledged objects, and logged nothing.
The fence now catches that cause. But a bug or a slip of the hand can lose records too, and the healer believed silence as
readily as a record. The options below were weighed on paper; only the last of each was built.

## Where to keep the hold

| option | why not |
|---|---|
| Bury the stripe, and free it later from a second log | Repair skips buried stripes, so what is held would decay. A slow write would be refused, too. |
| A digest for each volume of "the unreferenced set" | Small, but to check it at the end takes point reads of the whole volume, and one new leftover restarts the period for all. |
| **Ids, in a note for each volume in the cluster map, and no tombstone** | It must be bounded: 524,288 in a site. What does not fit is not erased, so the bound errs on the safe side. |

## What the period is counted in

The cluster's time (see [clocks](clocks.md)) would resist one site's clock. But a cluster that is off for a week would wake up with every
period over, and nobody would have seen the alert. So the note counts the time for which the site has had a leader, and a period ends
only by the count that has been *saved*. A deposed leader cannot save, so it ends nothing.

## What counts as unusual

The hard part is that deletes must not count, and a delete soon leaves no trace: an old object's tombstone and reference are pruned within ten minutes.

- A deleted object looks unreferenced until the log is followed. So a suspect is examined only once the follower has passed the moment of suspicion.
- A node that missed a delete has the stripe alone. It is held, but only stripes on most of their nodes count.
- The follower used to move on even if no node had heard it, as when a site starts and its healer is first. Those stripes would look whole and
  unreferenced. Its cursor now stays behind such a page. Blocking there was rejected: one volume without its nodes would stop all deletes from freeing space.
- A stray slot after a swap is ordinary, and a returning node has terabytes of them. We first thought of comparing its contents with the new holder's, but
  deletes since the swap make them differ. So a volume remembers its former holders.

A floor of 128 stripes keeps a killed gateway from raising the alert in a small cluster. In `regrow bench faults --seed 3 --profile mbr --rounds 2`,
with 23 faults, one site held 4 stripes in all, and none alerted.

## What the tests found

We took it that a restore would bring back whatever was held. It did not: with the object's record gone and its reference still there, the restore
took the write for deleted, and 150 held objects stayed lost. It now sets such writes aside, unless the log says that they were released.

A test that deleted the references of a gateway's latest writes got the group fenced, rightly: the gateway knew that it had acknowledged them.

## A few lost objects

A rollback too short for the fence lost the records of 100 objects. That is under the floor of 128, so they were erased after the period with no warning.
Lowering the floor to one would stop the erasing whenever a gateway died in a large write. A stripe cannot tell whether it is a whole object, but its labels can: the last
run of an object says so. Healers cannot read data, so they report the stripes, and the gateway that makes the status reads the labels, once.

That made failed writes matter. When the catalog is out, a write is refused and its release fails too, for the same reason, so each outage would have
named every object in flight. The gateway now keeps those releases, and repeats them.

## Limits at 0.2.0

- Fewer than 129 lost stripes do not stop the erasing, so act on the warning within the period. The period begins when [the audit](../docs/reclaim.md#the-grace-period) finds them, up to a day after the loss.
- A site keeps track of 524,288 quarantined stripes, and 16,384 in one volume. Any more are left untouched until a later audit, so a very large amount takes several periods and several `resume`s to go.
- An audit takes about 131,000 unknown stripes from a node that lists mostly what no other has, and leaves the rest to later ones.
- The log of deletes is kept for a day beyond `reclaim_after`. To a site that was away for longer, what was deleted meanwhile looks unreferenced, so it may raise the warning.
  If most holders of a volume in a site were away that long, and were replaced, their old slots stay for `grace_period`, with no warning.
