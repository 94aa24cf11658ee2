# A segment counts at once if its holders' tokens are known

## The problem

A ledger whose machine was suspended can wake and store a segment after the others have lost their disks and gone on from the nodes ([the bug](bug-suspended-ledger-acknowledges-lost-history.md)).
The fix had a majority confirm each segment after it was stored, by a poll or by an empty entry, whichever came first. That cost every change a round trip between sites. It also cost each segment an entry, and under steady load each segment repeated the one before, which was still being confirmed.

## The design

Each node keeps a random token in memory. It draws a new one when it starts, and before it answers a survey. It returns the token with each file of the log, once it could list that file.
A ledger that is given new tokens waits for a barrier, which is an entry that it proposes afterwards. From then on a segment with the same tokens counts at once, since a survey that had missed it would have changed one. NFS's write verifier works in the same way.

`model/tokens.pml` was written first. It holds in 2.8 million states, and fails without any of its seven rules.

## The options

| question | chosen | not chosen, and why |
|---|---|---|
| Where is the fence? | In the nodes' memory. | A seal on disk. With ten holders off it reaches two, and those can go back to old copies within the tolerances. A spike with no fence at all took a PUT from 198 ms to 165, which was the gain to aim for. |
| What does a barrier confirm? | The sum of a volume's tokens, with the volume, its epoch and the log's epoch. | Each node's token, which would spare most barriers. But a volume that is opened after a survey can lie wholly on nodes that the survey has not asked. The model shows that loss as `THE_VOLUME`. |
| Which lists draw? | All but tidying's, which must say so. A caller that forgets costs only a barrier. | Every list. Five ledgers list about once a minute each, so many segments would wait. |
| How does a token travel? | In the answer to a call of its own, `write-log`, from the third cluster format on. | In the answer to `write`, which is a bare number that 0.2.1 must still read. A second call after the write would double a segment's calls. |
| Does the poll stay, to confirm new tokens? | No. It was a rule of consensus that no model covered. | Keeping it would make a volume's first segment about a trip and a half quicker, and need no etcd. |

Claims and the deletion of failed attempts always take a barrier. They are rare, and no client waits for the second.

## What it gains

Small PUTs in virtual time, on four sites 30 ms apart, for 20 s. The commits are 94dd63a5 and this one, which has no other change.

| disks | PUTs a second | median, ms | p99, ms |
|---|---|---|---|
| no delay | 3 | 167 → 137 | 253 → 282 in the first 20 s, and 282 → 282 in the next |
| no delay | 40 | 173 → 143 | 198 → 168 |
| spinning | 3 | 230 → 212 | 440 → 409 |
| spinning | 40 | 405 → 376 | 477 → 458 |

A lone write logs one entry where it logged two (`TestOnlyNewTokensCostABarrier`).

## The cost

- A ledger's first segment in a volume waits for etcd, as does the first after a holder's restart, a repair, an election or a survey. A backup makes a survey. While etcd has no leader, the keys in such a segment get 503.
- Until `regrow upgrade finish` there are no tokens, so every segment waits for a barrier.
- If an operator accepts the loss of a whole volume whose holders in fact run, no survey reaches them. A replaced ledger beside them can then acknowledge the changes that were stable when it was cut off. It can make no new ones stable. [Gateways' tokens](bug-survey-misses-all-holders.md) now stop that.
