# Checking from the catalog to the disks

## The problem

Repair compares nodes with each other. If all of them lose a stripe, they agree. With every node's folder erased, the healers
compared empty lists, and `status` said healthy. If one site's nodes all lost a stripe without noticing, nothing rebuilt it.
With the patrol switched off, `TestWithEveryFragmentErasedNothingSaysHealthy` and `TestWhatAWholeSiteLacksIsRebuiltAndWhatAllLackIsNamed`
both end with `healthy true`. Only the catalog knows what ought to be there.

## The options

These figures are arithmetic, for 600 million stripes of 48 fragments. Only the last design was built.

| | cost of a pass | |
|---|---|---|
| read every object | 9.6 PB, three quarters of it over the links | The scrub reads the disks already. |
| one checker that asks all four sites | 36 GB over the links, at 20 bytes an id | It also stops when its site is out. |
| compare the slots' digests between sites | almost nothing | Digests agree when all have lost the same. |
| ask one node in each site | a twelfth of the lookups | It finds five of twelve lost in every site only 88% of the time. |
| **each site checks its own nodes against its own replica** | one small write a minute | Whatever is lost, is lost in some site. |

A site turns to the others only when one of its nodes lacks a fragment, or when so many nodes are down that a margin may be thin.

It runs in a gateway and not in the healer. A gateway has the catalog, the map and every site's view of its nodes, and may call other sites.
To have a fragment rebuilt it needs no word with the healer: it tells the node that the fragment ought to be there, and the node
reports that as it reports rot.

## The pace

The first idea was one pass in `audit_every`. That needs a count of the objects, and gives a day's 280 lookups a second to a node.
Now the pace is set for the node, at about 120 lookups a second, and the pass takes what it takes. A full 15 TB disk has up to 24 million
fragments, which makes 2.3 days (projected), whatever the number of nodes. Damage to a whole volume or more shows in the next second,
since the catalog's order is unrelated to volumes. If an index is not in memory, each lookup is a seek. So the patrol rests twenty
times as long as the median node took.

Measured in a default lab with 5,000 small objects, on a busy machine:

| | |
|---|---|
| idle traffic between sites, over 30 s, with the patrol and without | 38 and 42 kB/s: lost in the noise |
| `regrow check`, and `regrow check --read` | 0.6 s and 4.2 s |
| `regrow check` with 24 nodes destroyed: 3,787 unreadable, 1,213 in danger | 1.4 s |
| one of ten objects erased in three sites, until `status` names it (virtual time) | 1.5 s |

It has not been run against a catalog or an index of full size.

## No false alarms

Everything that erases a fragment first changes the catalog or the map. So the order is: ask the nodes, and then read both again, with a quorum.
If the version and the holders are the same, the fragment was wanted when it was missing. There is no waiting time, and no clock.

Silence needed a rule of its own. A node that times out on a busy machine would make objects unreadable, and a second timeout would
mend them. Silence now counts only if the node's healer says that it is down, and otherwise leaves a grade as it was. The first version
also believed a gateway that reached no other site. After a short cut, its wait for the catalog would have ended in success, and it would have
named everything. That was found by reading, and not by a test. Such a gateway now counts nothing as down.

## A list that is bounded, and forgets nothing

The names must survive a restart, so they are in the map's group, and so there must be few: 100 of each kind. A flag for "there are more"
could be cleared only by a whole pass, which would leave the cluster unhealthy for days after an outage. Instead the pass **stops** while
the list has no room for what it has just found, and goes on as names leave it. The price is that with 100 unreadable objects left
unattended, nothing further is checked. The status is an error all that time.

## A wrong guess

"Unreadable" was going to mean that the stripe cannot be decoded. But a small object lies in one or two fragments, and reads well while
those are there: 1,213 of the 5,000 above. The check asks the planner for the object's own bytes, as a read would.

## Out of reach is not lost

On a starved machine the status called 23 intact objects unreadable, and its advice included deleting them. Nodes that missed a poll counted as lost, and so did every
silent node in `regrow check`, which wrote its verdict into the status. There is now a grade between *in danger* and *unreadable*. Counting only what nodes say they lack would have been
simpler, but then a destroyed node would never make an object unreadable. So dead nodes counted too, until [a long stall named intact objects](bug-long-stall-looks-like-loss.md).
