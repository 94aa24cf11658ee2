# Getting out of trouble

[The fence](rollback.md) raised no false alarm in 116 tries. But the ways out of it had only been used on labs:

| what was tried | what happened |
|---|---|
| a restore at full size, scaled from a lab | 2 hours and 840 GB, and it started over if a node died |
| Ctrl-C during `restore --group` | a healthy group stayed fenced |
| four disks left from a pilot of the same cluster file | everything was fenced, also after they were wiped |
| restoring `catalog1` when nothing was lost | every S3 key stopped working |
| a site and one more machine lost | the archive stopped, and a restore from the backup brought back 185 of 200 deleted objects |

## A restore that scales

The first plan was to look only at the lost time: stripe ids carry their time, and the tokens say about when the group went back. It was dropped on paper, for three reasons.

- An object that was deleted and freed in the lost time has **old** stripes. A window would leave it listed and unreadable, which looks like lost data.
- A write may last seven days, and its id has the time at which it began.
- The group keeps 1,024 tokens. After a lone objection the fork may be older than those, and safety would depend on clocks for the first time.

| option | why not, or why |
|---|---|
| a window of time | See above. |
| the old steps, with the lists in a database on disk | Bounded, but as slow as before. Not built. |
| **one group at a time** | An id names its group, so a node can leave out 31 in 32. The census already has each slot's digest, so two nodes can speak for the 48 that are alike. The group is read once and not twice. |

So 29 billion list entries become 38 million, and there is still one way to restore. Two nodes speak, and not one, so that a faulty node hides nothing. If a slot has changed since the census, all of the volume's
nodes are asked: a write that had reached only the speakers would otherwise seem whole, fail to be read, and stop the restore. The backup got a section for each group, or restoring one would read all 32.

Only what was read from fragments is kept for a second run. It cannot go stale, since stripes never change. Lists and records can, and take minutes at most.

Measured once each, on 8 cores of a machine whose load average was between 200 and 360:

| | | how |
|---|---|---|
| list 18.7 million stripes in 5,115 volumes | 12.3 s | `go test ./internal/ops/recovery -run - -bench ALostHour -benchtime 1x` |
| read a group of a million objects against those | 14.2 s | the same |
| merge 225,000 objects | 18.2 s | the same |
| live memory | 759 MB | the same |
| a whole restore of 50 lost objects of 60 MB | 7.4 s, 3.9 GB resident | a default lab: write them, put back copies of `catalog1`, `regrow restore --no-backup` |
| and of 5,000 of 20 kB | 2.7 s | the same |

The benchmark has no network, no node's index and no replication. [recovery.md](../docs/recovery.md) adds these up to about 4 minutes for an average hour, against a goal of 5.
**An hour at the peak rate misses it**, at about 26 minutes: an ETag is the MD5 of all the bytes, and no fragment records it, so every lost byte passes through one machine.

## A fence on a lease

A sound group could also be merged into with no fence at all, but then each write of the restore would race clients and the healers' burials. A lease keeps the one way of merging.
Its price is that the group may open between any two transactions. Before, what a restore displaced was stored in one transaction and its successor in a later one. In between, one stripe was under two keys,
and deleting either would have freed it. So all changes to a key now go in one transaction, and one that does not fit first turns the pause into a fence.

The map cannot be paused, because its restore seals every node. So a map that is only named is first compared with the nodes, and left alone if it fits.

## An empty version that lost

A restore did not set an empty version aside, since it has no bytes to save. But it has a trace, which was then left with no owner. `status` took that for a lost object and advised another restore,
which put it over a key that had been deleted since. An independent check of the promises found it. Empty versions are now set aside like any other, which needs no second way to let go of a stripe.

Its test then found a fault of the same kind. An object that was deleted before the backup, and not yet freed, stayed deleted in the restore. But the new group did not get the backup's log of releases, so the next restore brought it back.
A restore now logs again those of the backup's releases that the nodes still hold.

## A bucket that forgot it was write-once

`bucket write-once` marks the bucket's record as spreading, copies it to every group, and then clears the mark in the first group alone. A restore of that group took the record from the copies, mark and all.
The rule was still enforced, but the bucket no longer claimed it, so later backups saved it as ordinary. The same independent check restored one of those and deleted the objects. A restore now clears the mark once it has spread the record.

## Disks from a pilot

A random id for each founding was weighed. It needs a rule for who is foreign: the four disks, or a group that was started on the pilot's folders. Eras already order histories, and already follow the clock. So founding
begins one, and a pilot's tokens are simply old. A node's highest volume id needed its epoch beside it, for the same reason. If the pilot's clock was ahead, its disks still fence, and a restore ends that.

This brought out another fault. A new cluster makes tokens while it waits to be founded, which made its nodes look used, so it was never founded while one node was down.

## Keys

Tokens carry a second nonce, which changes with each revocation. The group's keys and the backup's are judged apart. A group that was once restored from a backup has forgotten
which keys it revoked, so an older backup would bring one back although the group is current. The last step of `TestKeysStillWorkIfNoRevocationWasLost` is that case.

At first two silent nodes in each of two sites made the nonce unknown, since a token reaches only three. With 300 in a site that is an ordinary day. So a token with a new nonce now goes to all of a site's nodes,
and the site vouches once half have it. That costs each disk one sync for each revocation.

## Re-forming

- **The operator asks a running member.** A command on the survivor's machine would be simpler, but 33 groups have their survivors on many machines, none of which may run the merge.
- **The log is applied first, all of it.** A snapshot restore takes only the database, which lags the log by up to 100 ms. And a follower learns that an entry is committed only later, so its last
  entries may have been acknowledged. That is safe only if the old log never votes again, so retiring it is the first step, before anything is changed.
- **Forcing a new cluster on the old folder is not enough**, although that is how the log is applied. It keeps the cluster's id, so the old members' messages would be accepted.
- **The new group serves with one voter.** Waiting for three would keep the archive down until a new machine is set up, with two members at hand. So the guard's quorum follows the voters that the group has had.

A review by someone else found three faults in the first version, and proved the first two on real members:

- A member that was seated under a new name looked like a late founder: blank, and unheard of. Three of them, started with no leader, elected one on an empty log, and the true members then gave up theirs. The ledger now has the founders' names.
- Generations were compared across foundings, so one old re-formed folder retired a healthy group that had been founded since. Dating foundings too would only have turned that round. Now they are compared only within one founding.
- A member that was still checking its folder counted as lost, so after a power cut the quickest member would have won.

**Under write load it refused for good.** The writes under way when a site is lost leave stripes on two sites. Those cannot be decoded, and the silent site might have completed them, so the restore
asked for `--accept-loss`, which `reform` did not have. But an acknowledged write reached every node. So such a stripe is now in doubt only if the slots that answer could not decode a whole one either. A slot counts
for that if it holds something, and the map has it on that node with no rebuild and no gap. Counting every slot that answers would have taken half-rebuilt ones for proof. A stripe that a record names is in doubt all the same,
since a node can lose one fragment. `reform` has the flag for what is left, such as a volume whose first write was cut short.

Nothing can stop an old majority that hears from no new member. The tokens on the nodes fence it, as they do any group that is behind.

## The fence itself

The watcher moved into package `fence`, which now needs neither the wire nor the map, and so has tests of its own. What remains elsewhere is the pure rules, the node's file, and one check each in the catalog and the map.
No detector was removed, because each covers a rollback that the others cannot see:

| detector | the only one to see |
|---|---|
| tokens on the nodes | a rollback across which every process restarted |
| ids and epochs on the nodes | the same for the map, between two tokens |
| a process's own last token, receipt, or change of the map | one between two tokens, or while the nodes that hold them are down |
