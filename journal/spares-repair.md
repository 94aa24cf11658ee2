# Repair from spare parities

## The problem

When 40 of a site's 300 nodes die at random, repair sent 0.53 bytes between sites for each byte rebuilt, which is the least that twelve fragments a site allow. And a site, a rack of another site and one more node lost data.
[Two spare parities](spares-code.md) can cure both, but they are a cache: any may be missing, stale, silent or junk, and none has a digest.

## Where the spares enter a repair

| option | why not, or why |
|---|---|
| A path of its own, which tries `SiteProgram` on ten whole fragments and else starts over with the usual plan | Not built. A stale spare would waste nine reads, five losses would get no help at all, and rot in a helper would be found too late to use a spare. |
| Fetch the spares first, and give them to the planner as pieces in hand, as for a relay | Not built. A batch would wait in two disks' queues in turn, while it holds its memory. |
| Spares as positions in `code.Set` | There is no room for them in the widest shapes, and they would have counted as witnesses wherever a set is passed on. |
| **The planner's own decoder gets the longer word.** A situation offers spares, and a plan names those that it reads, beside its sources | The decoder of a site recovers one more node for each spare, and the rest go to the other sites as before. So mixed plans needed no code of their own. |

Spares are fetched in the same round as the other pieces. The sums from other sites are for the highest lost positions, so they stay good when a spare fails and more are needed (`TestSumsStayGoodWhenASpareFails`).

A random test found one case in which a spare made a plan worse, by three fragments between sites: with half fragments in hand, the plain decoder can still regenerate, and the longer one cannot. So with pieces in hand both plans are made.

A junk spare shows only in a wrong result. Those stripes are tried again as a batch, without each spare and then without both. The slot is dropped only after the swap, and not if the volume has a gap: with a site gone, the rest of a bad spare may be all that can save its other stripes.

A second reader found that a stripe of release 0.1.0, which has digests but no proofs, could be given forged bytes by a node that claimed a spare of it. With another site out, nothing would contradict them. Such a stripe never has an honest spare, so whatever is made from one now counts as wrong.

## What it gains

Bytes between sites for each promised byte rebuilt. **The disks hold 1.87× with two spares,** so none of this beats the bound for 1.6×.

Projected by `regrow bench project --load tidewater --placement spread --work 1TB`: 300 nodes a site, the real core, and spares that are never dropped. Each figure includes 0.01 for clients' reads that other sites decode.

| lost | no spares | one | two | hours, with none and two |
|---|---|---|---|---|
| 40 at random | 0.528 | 0.191 | 0.072, 0.068 and 0.075 on three seeds (the first with `--work 2TB`) | 30.7, 29.7 to 30.2 |
| two half racks | 0.353 | | 0.010 | 32.2, 31.7 |
| a rack | 0.009 | | 0.009 | 34.2, 34.2 |

In pairs, which go with spares by default, 40 at random project to 0.054, 0.077 and 0.074 on three seeds, and two half racks to 0.009.

The projection does not drop spares for room. So the real roles also ran in virtual time, on 60 nodes of 64 MiB a site, 79.7% full, with 98% of the bytes covered and no clients. The test is in commit 6dc8bde5, and takes three minutes a run.
Eight nodes died. The survivors ended 92% full, and had dropped nine tenths of their spares by then.

| lost | the plans without spares | sent |
|---|---|---|
| eight at random, three seeds | 0.43, 0.52, 0.46 | 0.011, 0.022, 0.046 |
| two half racks | 0.49 | 0.000 |
| eight at random, in pairs | 0.43 | 0.030 |

Eight of 60 take five fragments of a stripe less often than 40 of 300 do, so these are below the projection. They show that the spares which matter outlast the dropping. 
At 300 nodes, in pairs, the scale test sent **0.060** for 40 at random (`-nodes 300 -spares 2 -load none -scenario random -dead 40 -slots 64 -fragments 4 -full 80`, seed 1). That is one run, of 31 minutes of a core and 19 GB. Only five of its 6,400 stripes lacked five fragments, so other seeds will differ.
Two half racks of a site of 60 sent 0.000 on three seeds.

In one more such run, in pairs, a whole site was erased with all its processes, and in another site a rack of eight and one more node. Ten seconds after those were dead, all 994 objects could be read, and no stripe was recorded as lost.

Without mixed plans, a stripe with five losses or more would get no help. That computes to 0.12 for 40 at random, and was not run.

## The order of jobs

The margin leaves spares out, so among equals the volume with the fewest begins first. That is decided where the next job is chosen, and not in `Job.Urgency`.
There it would stop running jobs whenever a node dropped a spare, which in a full site happens throughout a heal. The rack above shows that the order costs no time.

A batch also reads a spare in place of its busiest helper, if the spare's node has less to do. Together with the order, that brought the time until no volume lacks two fragments from 22.4 to 21.9 hours for a rack. The two were not measured apart.

## Too few witnesses

With a site out and three lost in another, the holders that answer cannot decode, so a repair refused to list the volume. It now goes on if this site's holders and spares give its whole share, and the other sites' could with spares of their own.
[The model](../model/README.md#a-spare-makes-up-for-a-holder) shows that a spare must not count as a witness, and that the witnesses must be vouched for.

- **A wrong first rule** asked for one verified witness, as the design did. After a restart of every node none is verified, and none can become so without a listing, so the objects would never have returned. Most holders on their own disks now count too, as they do for any repair.
- **The first model failed,** because it let two listed nodes lose their disks during one write. The protocol has always assumed that one keeps its disk.
- **The erased site gave its stripes up.** If it starts again before the damaged site has swapped, it has no plan, and would record every stripe as a gap, to be tried again up to four hours later. It now waits for a site that has fewer losses and may have spares, for 16 times `dead_after` at most. The healer's simulator shows those gaps without the wait.

## Who may call a stripe lost

| who | what it does now |
|---|---|
| a repair, which records a gap | It first tries each spare whose node is not dead. A new leader does not know an absent node's spares, and so may record a gap that a later attempt closes. |
| the check, whose advice is to give an object up | It asks the site's nodes for spares, and calls the object unreachable if they have enough. |
| the warning about write-once stripes, and the sifting of buried ones | They assume that the spares are there, which errs towards warning and rebuilding. |
| a gateway that is asked whether it still wants a stripe, or completes an upload | Unchanged, though the design named the first. Those writes are not yet acknowledged, and refusing them loses nothing. To accept them would rest a promise on a cache. |

## The catalog's log

Its newest segments are whole copies by default, and outlast the same faults. With `copies_up_to: 0` they are coded and have no spares yet, so the nodes' log gets a hole. A first test erased all ledgers eight seconds after the repair, and they rightly refused to open.
A checkpoint or a merged segment that has no spares yet is in the same position.

At first a ledger stored the missing part again at its next comparison, and the status said healthy meanwhile. That took a minute, and by reading up to an hour in an idle cluster. The cause was that repair gives up such a file without recording a gap, since most are of writes that failed.

| option | why not, or why |
|---|---|
| Record a gap, as for any stripe | Not built. It would be tried again for up to four hours after the ledger had replaced the file. |
| The swap waits until the log is whole | Not built. A ledger believes no list while a volume's holders are silent, so each could wait for the other. |
| The status compares the log itself | Not built. Each call would list every node's files. |
| **The healer records its doubt, and has a ledger tidy at once** | The status has the error `log-unchecked` from before the swap until a round has found the log whole. A new leader inherits the doubt. |

`TestSparesOutlastASiteARackAndANode` now erases the ledgers as soon as the status is healthy, where it waited 65 s.

## A doubt after every repair of a coded log

At first each blind swap raised the doubt. With `copies_up_to: 0` most swaps are blind, so one node's loss left the status unhealthy, and the check sent 1.20 bytes between sites for each byte rebuilt, where 1.07 are allowed.
Starting the check at each swap made the status later still. Now a coded volume raises no doubt if a witness vouches for its list and no segment was given up, which gives 1.00.
