# Each "cannot" of the security page, tried again

An engineer who wrote none of the code went through [docs/security.md](../docs/security.md) with a lab's own certificates and keys. Ten attacks worked. Nine are mended, and one now raises a warning.

"Real" means processes on loopback with the embedded etcd. "Virtual" means the simulation, whose etcd checks no roles. "Read" means that nothing was run for this review, although the suite may test it.

## What worked

| who | what it did | run | now |
|---|---|---|---|
| a node | Rewrote its copies of the verdicts. After a loss of the catalog, the restore released 30 of 30 objects. | real | [mended](bug-restore-believes-one-node.md), and run again |
| a node | Rewrote its copies of small objects. The restore took their hashes, and whole GETs gave wrong bytes. | real | the same |
| a node or a healer | Showed a later token with an old nonce. A revoked key worked after a restore. | real | [mended](bug-one-token-revives-a-key.md), and run again |
| a healer | Forged a move of slots during a long PUT, which was acknowledged with none of a stripe's fragments left. | real | [mended](bug-forged-swap-erases.md), and run again: the PUT gets 503 |
| a healer | Swapped a slot back and forth until both nodes had dropped it. | virtual | the same: 120 swaps erased nothing |
| a healer | Wrote other sites' records, which then erased their quarantines at once. | real | [mended](bug-healer-writes-others-records.md), and run again |
| a healer | Logged quarantined objects as released, with the same effect. | real | the same |
| a healer | Changed the catalog's era, in its key or in the head token, and fenced the group. The restore set current objects aside. | real | the same |
| a healer | Turned verdicts off, under a healthy status. | real | It still can, and the status warns. |
| a healer | Forged a move of slots that held only verdicts, and every site dropped them. | virtual | [mended](bug-forged-swap-erases-verdicts.md) |

## What held

| who | cannot | what was tried |
|---|---|---|
| the network | read or change anything, or pose as a process | Real: TLS 1.2 is refused by a node, a gateway, a healer and a member. No traffic was captured or altered. |
| no credentials | do anything but the listed | Real: every call at a node, a gateway and a healer, both ports of a member, and nine unsigned S3 requests. All were refused. |
| an S3 key | touch other objects, or use another port | Only the above: a key is no certificate. Signatures and grants were not tried again. |
| a node | make others' calls, open etcd, or learn S3 keys | Real: of all calls, only `install`, `help`, `sum`, `redeem` and `check-in` open, and none in another site. A member refuses its certificate at both ports. |
| a node | replace or erase another's fragment | Real: `install` with five kinds of made-up ticket was refused. |
| the console | call a node, open etcd, or change anything | Real: only `status` and `trade` open. Its pages were not tried. |
| a healer | give an order in another site | Real: only `census`, `census-of`, `compare`, `probe`, `inspect` and `time` open there. Read: `inspect` discards nothing for it. |
| a healer | learn or make S3 keys, or change an object, an upload or a bucket | Real: a read, a put and a delete under every printable prefix of the catalog, a compaction, and the peer port. Forged hints for listings changed no listing. Read: the rule that a tombstone only grows. |
| a healer | end other sites' processes | Virtual: 17 kinds of forged record in the map. None ended. |
| a gateway | have a write-once object erased early, or with no warning | Real: it deleted three objects' records, buried and released their stripes, and called `discard`. The status warned, and all fragments stayed. |
| a removed gateway or healer | do anything | Real: a node, another site's gateway and etcd each refused a client that had worked before the removal. |
| another account | read keys or data | Real: the modes in a lab's folder leave only the cluster file readable. |

## Weak spots that were only read

- A healer may write any token of the group's own era, and all sites hand those to their nodes. If it keeps writing old nonces until the group is lost, a restore might take a backup's keys for current. That was real, and is [mended](bug-forged-token-revives-a-key.md).
- A restore goes by the tokens' dates to tell which receipts may have been pruned. With forged dates, an old delete could count as lost. That misleads only about a key that was written since with verdicts off. But a date in the future undid deletes, which is [mended](bug-forged-date-undoes-deletes.md).
- If the catalog has lost an object's record but kept its reference, a healer's tombstone makes that look like a delete, and the audit frees it with no quarantine. That was real, and is [mended](bug-tombstone-skips-quarantine.md).
- Nothing checks that a volume's nodes differ. A healer might gather a site's fragments on one disk, which erases no stripe but lowers its margin. That was real, and is [mended](bug-forged-volume-doubles-a-node.md).
- A node that listed made-up stripes during a repair had each recorded as dead, and nothing bounded how many. That was since shown and [mended](bug-made-up-stripes-fill-catalog.md).
- A delete of an absent key stores a verdict, which no quota counts. That was real, and is [mended](bug-verdicts-fill-the-disks.md).

## Not looked at

Your own etcd, HTTPS at the S3 port, the replacing of authorities, and floods. The [tags](../docs/security.md#forged-bytes) that keep a node from changing a range came later, and were reviewed [with their fix](bug-hostile-node-wrong-bytes.md).
