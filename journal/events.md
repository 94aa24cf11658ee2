# Events

**Problem.** Nothing told a pipeline that a scene had arrived. The access log needs an operator's certificate, and has no ETag, version id or cursor.

| option | why not |
|---|---|
| The gateway posts after the commit | A gateway that dies between the two loses the event, and a dead receiver has nowhere to wait. |
| Watch the catalog | Watches live in memory, and would show packing as a change. |
| Read the ledgers' log | It is dropped after two checkpoints, and has rows, not the reasons for them. |
| **A row in the change's own transaction** | One more put for each rule that matches, and no call. The row is in the log with its change, so a restore has both or neither. |

Only the last was built. The rules are in the bucket's record, which every change already reads and compares, so a rule holds from its acknowledgement, even for a write under way.

**Delivery** is a background job with a shard for each webhook. It looks at the outbox in its own site, and asks a quorum only if that has rows. That read waits for the log on the nodes, so nothing is announced that could be undone.

- **No cursor is kept between passes.** Rows are named by their gateways' clocks and may commit late, so each pass begins at the start, and a row leaves only by being deleted.
- **One record to a POST.** Batches would be quicker, but S3 sends one, and receivers that read only `Records[0]` would lose events in silence. 64 posts at once make up for it.
- **The place moves on after failures too.** The jobs' own cursor does not. With it, 64 events that a receiver always refuses would have stopped all later ones.

**The bound.** Writers do not count the outbox, which would be one hot row for all of them. The job trims it, and so does `prune`, for a paused job or a webhook that has left the file. The range delete and the gap are one transaction.
The first design trimmed by the backlogs' estimate. That extrapolates from samples, so after a burst and a quiet day it could be far too high, and drop events that there was room for. The trim counts every row, and rests 20 times as long as that took.

**Times.** In a lab of 32 nodes, on four cores of a busy machine, an event after a quiet spell came 29 to 942 ms after its PUT's answer (7 tries). A backlog of 20,160 went to a receiver on the same machine in 7.5 s, which is 2,700 a second for one webhook (one run).

**Left open.** A gateway works its shards in turn, so with more webhooks than gateways one that hangs delays another by 10 s or more in each round.

## With real clients

On a lab, mc added, listed and removed a rule with a suffix, and OpenTofu with the AWS provider 6.46 applied one, planned no change and destroyed it. The receiver got the creation and the removal of each matching object, and nothing of the others. mc's default events include `get`, which is refused with a message that names it.
