# Metadata that goes back in time

## The problem

Stop the five members of a group, copy their folders, start them, write 200 objects, and put the copies back. That is
the ordinary way to recover etcd. With the map, 73 of the 200 were gone for good within 10 s: volume ids were used again,
and the old slots were dropped as strays. With the catalog, all 200 answered `NoSuchKey`, the audit erased them, and the
status said healthy. The [guard](etcd-guard.md) cannot help, because it asks a member's peers, and they all agree.
Only something outside the group can remember. The nodes are the only other thing with disks.

## What could tell

These were weighed on paper. Only the last three were built.

| option | why not, or why |
|---|---|
| etcd's revision, kept on the nodes | A busy group passes it again. The model finds that case with `WITHOUT_RANDOM`. |
| Tell nodes of each commit before it is acknowledged | Exact, but every PUT would wait for one more sync on a spinning disk. |
| A counter for each gateway, written with each commit | Exact while the gateway runs, but one more key in every transaction. |
| **A random token every two seconds, kept on the nodes** | Survives a restart of everything. Blind between two tokens. |
| **A gateway's last receipt as a condition** | Every change already writes a receipt under a random key, so this is the counter with no extra write. It covers the time between tokens, unless the gateway restarts too. |
| **The volume ids and seals on the nodes** | For the map they are exact, however short the rollback. |

The tokens alone looked enough at first. But 200 small objects can be written between two of them, so the very test
above could pass unnoticed. `TestACatalogGoesBackBetweenTwoTokens` stops the healers to force that.

## Choices

- **Three nodes of a site get each token, the next three each time.** A sync on every disk for every token would be about
  16 accesses a second on each with 33 groups. This way it is about 0.17 in a site of 300. Both figures are arithmetic.
- **Sites vouch in the group itself**, so they need no calls between them, and a rollback takes the vouchers back too.
- **One site's objection stops the erasing, and two fence.** Ignoring a lone objection would lose a rollback that only one
  site saw. Fencing on it would let two foreign disks stop the archive. An objection stays until a restore, because after
  1,024 tokens the evidence would be too old to judge, and the alarm would have ended by itself.
- **A restore begins an era, in place of a list of ancestors.** Nodes that were down hold tokens that the restore never
  saw. All tokens of earlier eras are accepted, and a rollback to before the restore shows as a lower era.
- **The restore seals every volume on the nodes first.** It used to demand that gateways and healers be stopped. A
  gateway with the old map could otherwise write to a volume that was empty at the census, and so is not in the new map.
- **The merge asks the group for references.** A write whose reference is there was committed before the copy, so if it is
  not listed it was deleted, and must not come back. But a restore that fails may have written a reference and not yet its
  object. So only references from before the fence count. The test breaks the restore off at later and later points (six
  times in one run).
- **Tokens carry a note that changes when a bucket is made write-once.** The safe rule, to lock every bucket after every
  restore, would stop all overwrites although that setting hardly ever changes. Keys got the same shortcut [later](out-of-trouble.md).

## What went wrong

- The first whole-cluster test lost 9 stripes of acknowledged objects. The healers started together with the nodes, and a
  repair's question to the catalog buried and freed them before the fence, which the status showed after 1.9 s. A quick fence is no protection: the
  erasing itself has to wait for a later token. With that, the same test passes.
- The first evidence for the map was the ids of the slots on a node. But any node can have its neighbours install a
  fragment, so one node could have made its site object. Now a node notes the highest volume that a *gateway* wrote to.
- Tokens were first filed on the nodes by the group's number. A healer with its groups in another order would have
  fenced them all. They are filed by name.
- A healer first looked at a group and wrote to it in one loop. On a starved machine, seals then failed for want of a confirmed
  token. A write that took 5 s counted as a gap in the watch, and each gap asks for a new token. Now the looking goes on meanwhile.
- In the first model, taking out `COMPARE` or `NODES_FIRST` broke nothing, because each site had one healer. With a second
  one both are needed. With three tokens it has 12 million states and no error, which is too slow for the suite, so that runs two.

## Measured

| | | how |
|---|---|---|
| from starting the old copies until the status says fenced | 0.9 to 3.0 s | virtual time: `go test ./test -v -run GoesBack` |
| the same with real processes, the map and a catalog group at once | 1.3 s | `regrow bench faults --seed 3 --profile hybrid --rounds 2 --rate 50 --beyond` |
| idle traffic between sites, with two groups | 28 kB/s before, 39 kB/s after | `regrow lab links`, 30 s apart, on a lab of 4 × 6 nodes; one run each |

So the tokens cost about 5 kB/s for each group. Making none while a group is idle would save that, but then
a rollback of an idle group would not be reported, and it would be one more rule to get right.

## With the healers down

Only healers compared the nodes with a group. With them down, a gateway that had just started answered `NoSuchKey` for 50 of 50 lost objects,
and let `If-None-Match` overwrite one. `TestACatalogGoesBackWhileTheHealersAreDown` is that case. These were weighed on paper:

| option | why not, or why |
|---|---|
| Refuse to say "absent" once the last token is old | Any outage of the healers would stop every PUT of a new key. An old version of an overwritten key would still be served. |
| Gateways compare, but make no tokens | Blind to all that was written while the healers were down. |
| **Gateways run the same attester, four seconds behind the healers** | No new rule. While healers run, a gateway's attester sends nothing between sites. Each gateway now asks each node of its site for its tokens every 10 s: 30 calls a second in a site of 300. |

A comparison every 250 ms leaves a window, so the last token seen is also a condition of each call. At first only the quorum's calls had it. The
overwrite was then refused, but only after a local read had admitted it and its stripe was stored, and the restore made that the current version.
