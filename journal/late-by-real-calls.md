# Finding late peers from real calls

## The problem

[The first estimate](slow-peers.md) came from probes of one packet. A node with a narrow port passes those at once, and so does a site whose disks are all slow. [On separate machines](where-the-time-goes.md) a fifth of the nodes were starved, nearly every write met one, and at most four were named.
No row showed that, so we added some: `-narrow` limits a process's port, `-starved` lets it run 100 ms of each 500, and `site-disks-slow` slows all of one site's disks.

## What to time

| option | why or why not |
|---|---|
| A call's whole time | Mostly the disk's queue. A healing site would look late, and going round it sends more between sites. |
| Large probes for all, always | 300 nodes at 256 KiB twice a second is 150 MB/s for each watcher. |
| **A call's time less what the callee says it waited for its disk,** beside calls of that size to other peers | Chosen. It costs one field in each answer. What is left is the processor and the network. |
| **Trials:** calls of the doubted size that need no disk, only to a peer in doubt | Chosen too. Once calls avoid a peer nothing else shows its recovery, and behind a full port no real call may end for seconds. |
| **For a site's disks, the median time of one access,** beside the other sites' | Chosen. The nodes time it on real calls already, and a queue does not change it. |

`health.Latency` takes in probes and calls, and `health.Group` feeds it. Gateways and repair's workers name their late nodes in each poll. The healer calls a node slow on the word of one gateway or two nodes, so reads, placement, repair and the status all follow.
For another site's gateway only a trial decides, since a real call may wait unseen for memory that busy disks hold. Trials over a link are billed: two a second of up to 512 KiB for each pair of gateways, while that link is in doubt.

`slowLatency` is gone, and so are the healer's and the table's own records of past answers. The log's hedge tells the table of peers, and has no memory of its own.
Two limits remain, because a late peer can still be used and an absent one cannot: `absentAfter`, which now reads the one estimate, and the second after which a ledger's writes are sent elsewhere. The router no longer waits for that second to move its other calls.

## The rows

In virtual time, 8565c926 and 43f9c96e in turn on seeds 0, 1 and 2. Each figure is the worst of the three, for GETs and PUTs. The p99 is in ms, and leaves out the first three seconds. With no fault it is 62/500.

| row | bad seconds before | after | p99 before | after | by which change |
|---|---|---|---|---|---|
| `node-narrow=50KB` | 0/9 | 0/2 | 76/27,427 | 63/497 | real calls |
| `node-starved` | 0/4 | 0/4 | 80/1,316 | 69/1,185 | real calls, on two seeds of three; see below |
| `gateway-narrow=200KB` | 0/13 | 0/2 | 3,458/6,155 | 63/491 | trials |
| `gateway-starved` | 0/15 | 0/2 | 410/1,472 | 71/765 | trials |
| `site-narrow=200KB` (before: seed 0 alone) | 21/21 | 2/2 | 30,579/37,365 | 85/490 | trials |
| `site-disks-slow=10` | 16/16 | 1/2 | 1,466/4,503 | 86/549 | the site's access time |
| the same, and `node-starved@b` | 16/17 | 1/3 | 1,789/6,452 | 138/1,318 | both |
| `site-disks-slow=10`, of three sites | 16/18, and 195 requests failed | 2/16, and none | 2,280/11,789 | 310/5,183 | the site's access time |
| `ledger-late=500ms` | 1/1 | 0/1 | 84/542 | 83/520 | hedged lookups |
| `site-late=300ms` | 2/3 | 1/2 | 90/505 | 83/486 | hedged reads |
| `site-late=100ms` | 0/1 | 0/1 | 99/643 | 88/635 | |
| `site-late=10s` | 1/3 | 1/2 | 88/553 | 94/537 | |
| `nodes-late=10s` | 1/2 | 1/2 | 85/562 | 88/563 | |
| `site-late=600ms+ledger-late=400ms` | 1/2 | 1/2 | 103/555 | 99/549 | |
| `site-late=1200ms`, of three sites | 1/16 | 1/16 | 100/7,252 | 87/7,479 | |

Nine other rows of late or cut parts met the goal on all three seeds. `node-starved`, and the row that includes it, each missed on one. The last column is by reading, since each row has one fault.

In those runs a starved ledger, and a starved etcd member, still missed the goal as badly as before. The rule for [bursts](#wrong-guesses) mended both. These are one run each, on seed 0:

| row | bad seconds before that rule | after | p99 before | after |
|---|---|---|---|---|
| `ledger-starved@a` | 12/15 | 0/2 | 432/1,391 | 83/511 |
| `etcd-starved` | 0/8 | 0/1 | 160/853 | 63/471 |

It should mend `node-starved` too, but that was not run again. Nor were the rows of paused and killed parts, of overload, or any row on real processes.
The outside check's `lagging` held on real processes for a narrow node, a starved node, a late gateway and a late ledger, on a machine so busy that a quiet write took seconds. It was stopped before its starved leader and its two late sites.

## What stands in the way

**A site whose disks are all four times slower is still waited for:** `site-disks-slow=4` has 15 bad seconds for PUTs, and a p99 of 240/1,795 ms. Lowering the bound from 30 ms an access to 21 changed nothing, so we took that back.
We did not log what the site reports. Probably a queue's overlapping commits share their syncs, so that each access is counted as shorter than it is. Only the writes' whole times show such a site, and a healing site has the same.

**Where many machines are noisy, avoiding them has a price.** On separate machines under the peak, a node that was stopped 85% of the time was found slow, and no site was called late. But up to 8 of a site's 40 nodes were slow at once, from stolen processor time.
Clients' reads then took 13 to 14% of a disk during a heal, against 9.5%, and 434 volumes were open, against 100. The heal made 14.7 MB/s a disk, against 17.3, in one run each. Nothing yet bounds the share of a site that may be slow.

**At the full peak, going round a late site costs as much as losing it.** With a site 700 ms late the p99 was 1,142/4,296 ms, since each read of its data takes 30 disks. To wait would be cheaper there, and reads do not weigh that.

## Volumes kept open for each site

They still gain nothing. We made a site 700 ms late three times in one cluster, so that only the first had to open volumes without it. The PUTs' p99 over the fault was 1,957 ms, and then 1,816 and 1,847, with 2, 2 and 1 bad seconds. The time goes in noticing, and in the writes that are under way.

## Hedges

- **A lookup** that is overdue, after 100 ms at least, goes to another ledger too. That costs one more call over a link, and 1.5 s of probes to the other sites' ledgers.
- **A read** leaves a site once its own call and a probe of that site are both overdue, and decodes from the others. That sends twice the range, besides what the first call had sent. A read that is merely overdue waits, or a heal's busy disks would be billed.
- Each comes out of a `health.Budget`: a tenth of the calls, 20 a second, and a burst of 500. Decoding takes about 30 calls, so a burst covers some 16 reads of one gateway. That is the first second at a lab's load, and not at the peak.

They matter only in a fault's first second. Over the whole fault, the GETs' p99 fell from 640 to 150 ms with a site 300 ms late, from 881 to 213 with a late site and ledger, and from 335 to 141 with a late ledger. Bytes between sites were within 0.03 of what they had been in those rows.

## A starved etcd leader

Raft keeps a leader that gets one heartbeat out each second. Each member now times its own waking from sleep, and a leader that is late beside most of its peers hands over as it does before it stops. The simulator has no Raft, so `TestAStarvedLeaderHandsOver` uses real members. A leader with a slow disk and a sound processor still leads.

## Wrong guesses

- **That a disk's last three calls give its access time.** A synced write takes 44 ms and a read 8, and each healer sees a burst of writes at another moment. So sound sites were called late during a plain fill. Each call now counts as the accesses that it makes.
- **That real calls would show a narrow port soon enough.** One large write fills it, and then nothing ends: with a narrow gateway PUTs waited 17 s. An overdue call now raises the doubt, and a call leaves a late gateway or site when it would have left a silent one. That made it 3.2 s, and a segment's worth of bytes in the ledger's probes 1.9 s.
- **That a paused node could count as late.** It was still held out when it returned, so the next read had to use slow nodes, and waited 5 s longer for each silent one. `TestAReadDoesNotWaitOutEachSilentNode` caught that. An absent peer is now forgotten.
- **That two late answers in a row show a starved process.** The probe that follows a late answer finds it running, so every other one is quick. Two within 1.5 s now count.
- **That trials over a link were too rare to count.** On a starved machine `TestBenchHeal` found 1.46 bytes between sites for each byte rebuilt, where 1.33 are allowed. By reading, clients' overdue calls set trials off, and the meter gave those to repair. They now count as clients' bytes, and none crosses a link while all probes are noisy.

## The leads

| lead | outcome |
|---|---|
| `billed_bytes` fell while a link flapped | A silent site was left out of the sum. A gateway now keeps each site's last figure. |
| `remaining_bytes` was 0 during a rebuild beside a late site | [Mended later](bug-emptied-site-has-no-bytes-left.md). It was so with or without a late site, when all of a site's disks are emptied at once. A demand for it in `TestASiteIsRebuiltBesideALateOneInThriceTheTime` failed on the merged code, and was taken out again. |
| With all of a site's nodes 3 s late, nothing was rebuilt, for want of "room" | They are past a poll's limit, so they count as absent, and the site as out. The status now says that no node that answers has room. |
| Packing sent 2.3 times the writes under overwrites | By reading: with `pack_after` at 4 s, packs lost a quarter of their objects within seconds, and were packed again. We did not measure it again. |
