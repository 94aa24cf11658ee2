# Formats that grow

**The problem.** In 0.1.1, 75 structs were stored or sent as CBOR arrays, which one more field makes unreadable. No reader could migrate, no process knew which release its peers ran, and every refusal was a text.
So eleven new facts had been hidden in fields that meant something else, and two bugs stayed open only because a process of 0.1.0 might still be running.

## Keeping releases apart

| question | options | chosen |
|---|---|---|
| Does 0.2.0 run beside 0.1.x? | Keep both layouts of 41 messages. Or stop the cluster once. | A full stop. Old processes cannot be taught to check anything, and the code that allowed for them let a stolen healer turn verdicts off, or free with no permit. |
| Where is the cluster's format kept? | A key in the cluster map. Or a field of the signed topology. | The topology. Nodes never read etcd, a restore can take the map back, and a healer can write to it. Editions already reach every process, only rise, and lie in each one's folder, so it can refuse to start with no other running. |
| What does a call state? | The caller's release. Its whole range. Or its range from the cluster's format on. | The last. With the whole range, an old node that slept through a rise would go on answering: it still has the old format, which its callers know too. |
| Where? | In TLS's protocol name. Or in the call's name. | The name, at 4 bytes a call on a line, and next to nothing over HTTP/2, which indexes the path. A mismatch in TLS gives only "no application protocol". This way 0.1.1's own `status` prints our sentence. |
| At etcd? | Only the member checks. Or the client too. | Both. An old member serves anyone, so one `apply` by the new program would have put a record into a running old cluster that none of it can read. |
| Who must agree to a rise? | Every process. Or all but dead nodes. | The latter: at three deaths a day there is always one. |

etcd's own transport carries no header of ours. So an old member that is left running cannot be kept out of Raft, and a new member refuses to start beside it instead, before it has written anything.

## Records

| option | finding |
|---|---|
| A frozen copy of each old struct, and a function to convert it | Plain, but eight copies, and more for each record that holds one, such as a backup's header. Not built. |
| A method on each type that takes both layouts | Needs no version, but every later read pays for it. Used only for an extent, which lies in stripes that no version covers. |
| One migration that turns element n into key n, led by the type | Chosen: about 100 lines, and only old records pay. |
| Rewrite all records at the upgrade | Not needed, and backups and labels would still have to be read. |

The catalog could not simply take a new version. etcd compares a group's stamp, a bucket's record and a revoked key by their bytes, and the version is the first of them. The same holds for a fence's tokens.
So only references and the fence's own record have a new one. Objects, parts and uploads had keys already. One place compared a stored reference with the bytes of "cancelled", and now decodes it.

## The bytes

Encoded sizes of the same values, under the default profile. Keys cost about what leaving out zero fields saves.

| | 0.1.1 | 0.2.0 |
|---|---|---|
| an open volume | 303 | 303 |
| a node's standing | 12 | 11 |
| `spread`: question, answer | 889, 14 | 892, 15 |
| `sum` | 73, 14 | 76, 11 |
| `compare` | 102, 12 | 106, 9 |

By count, a key's id adds 5 bytes to each extent in the catalog, and it and the cluster's id add 16 to a label.

| between sites, one run each | 0.1.1 | 0.2.0 |
|---|---|---|
| repair of 500 small objects, for 159,000 bytes rebuilt | 161,024 | 161,051 |
| the same, if one site's list differs | 164,368 | 164,410 |
| `TestCrossSiteBytes/mbr`: for each byte written | 1.0866 | 1.0866 |
| read whole | 0.6398 | 0.6398 |
| rebuilt | 1.0061 | 1.0056 |
| idle, bytes a second | 45,562 | 49,854 |

The idle figure ranged from 40,735 to 50,207 over eight clusters of the new code with various profiles, so one pair of runs does not show whether it has changed.

## The hidden facts

- **A cluster's id** is 63 random bits. It could not go into a token, whose bytes etcd compares, so it travels beside one. A cluster of 0.1.1 keeps its ten bits. New eras begin at a whole second, so none seems to hold an id.
- **A MAC's key** is named in the extent. It must come from the catalog, or a node could turn the check off. `regrow init` still avoids the bands of earlier keys, for what 0.1.1 wrote.
- **Removed names** are a signed field. An old edition cannot be migrated without the authority's key, so it is passed on as it is.
- **A guessed holder, a fold, a stray's digest and the node that ended a page** have fields.
- **The keys under `N` keep their bytes.** They shared the tally's prefix to inherit its access rule, and healers now have a list of what they may write. Moving up to 65,536 keys in each group would gain nothing.

## What went wrong

- **The id was lost with the map.** A healer that started with no map handed out the catalog's tokens with a zero id, nodes stored that, and the restore preferred it to the backup's. A second reader reproduced it.
  A node now keeps its id within an era, and a restore falls back on the backup's: `TestTheClusterKeepsItsIDThroughALostMap`.
- **Tests leaned on the allowances for 0.1.0.** A dozen freed fragments with no permit, and would have gone on with nothing freed. The races' proxies refused `manifest`, `inspect` and `kept`, which healers took for answers, so two audits
  hung whenever one site was quicker than the others. Passing on the first two was a wrong guess at the cause, and `kept` was what they needed. Others had statuses with no list of members that are up, or turned verdicts off to set themselves up.
- **A refusal's code does not pass through a handler**, since it is about another call. The races' proxies therefore lost "your list differs", repair named its stripes in full, and a test of promise 5 read 1.165 for 1.034.

## Tried on real processes

Labs of 56 nodes were filled by the released 0.1.0 and 0.1.1 with 36 objects of 0 to 20 MB, a delete and an open upload. Under 0.2.0 each started healthy with nothing rebuilt, and served every object whole and by range.
Each then took writes, overwrites, deletes and the rest of that upload, healed three or four destroyed nodes, and came back whole from the old backup after all metadata was erased.
The old `apply` was refused, also with `--offline`, where it says only that it finds no healers. An old member did not start on its folder.
The other way round, 0.2.0's commands and a member were refused by a running lab of 0.1.1, which went on.

## One client for any gateway

Eight places looped over a site's gateways, and a ninth over its healers. They differ in order: the last that answered, the least busy, or one chosen by the volume. A client with an option for each would have been as long as the loops.
So `rpc/failover` has only the two loops, in turn and hedged, and the memory of who answered. Callers give the order and the time limit.

## Where the layouts of 0.1.0 and 0.1.1 are read

| what they stored | read in, under `internal/` |
|---|---|
| structs as arrays | `base/versioned/positional.go`, for the cluster map, backups, the catalog's references, a fence and a node's `witness.*` |
| a guessed holder, as a former holder with no node | `meta/clustermap/format.go` |
| a cluster's id, as ten bits of its era | `cluster/lineage/cluster.go` |
| a MAC's key, as a range of stripe numbers; extents with no key id and no framing | `cluster/stripe/stored.go` |
| MACs in a table in front of the extent (0.1.1) | `gateway/object/tables.go` |
| removed names, in a comment of the signed topology | `cluster/topology/edition.go` |
| stripes with no MACs and no proofs (0.1.0) | `gateway/object/vouch.go`, `stripeio/gather/fold.go` |

## Where a format is enforced

A program outside the cluster's format is stopped in four places. Each error says `incompatible releases of regrow`.

| where | how |
|---|---|
| at its start | It reads the format in its own copies of the topology. |
| regrow's own ports | Each call states the formats at which the caller works, from the cluster's on. The two ends must have one in common. A server logs its first refusal of each caller. |
| an etcd member's client port | A client states its formats in its user agent, and the member in its answer to each probe. Either refuses the other. |
| an etcd member's peer port | A member does not start if its group needs a later format, or if a peer still runs 0.1.0 or 0.1.1. |

Your own etcd checks nothing. There a program of 0.1.0 or 0.1.1 fails once it meets a record of the cluster map that it cannot read.
