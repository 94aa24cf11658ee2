# The admitted limits, held against the fault model

docs/security.md had grown a list of what a thief "can still do". Some of it broke the fault model, and a limit that does so is a bug, however plainly it is admitted. The model is:

- A node is not trusted for the bytes that it returns.
- A healer can harm only its own site.
- Gateways, etcd members and operators are trusted, except that none can have write-once data erased before the grace period has passed with a warning.

Each limit was read against that, for default settings. A fate with no link was judged by reading alone.

| who | what was admitted | fate |
|---|---|---|
| a healer | lifts a fence; deposes other sites' leaders; spoils the map with junk or a false stamp | [fixed](bug-healer-lifts-fence.md) |
| a healer | moves other sites' slots; forges a volume's code or sites; so misleads a restore, or hides the warning of a lost object | [fixed](bug-forged-volume-that-is-written-to.md) |
| a healer | turns verdicts off, and then has a restore repeat an old delete | [gone with the code for 0.1.0](bug-early-verdicts.md) |
| a healer | fences a group; fails a write that is under way | [fixed](bug-healer-stops-writes.md) |
| a healer | puts slots into one rack | Fixed with the same bug, but for its own site's slots. |
| a healer | keeps an object that the catalog has lost from being repaired | Fixed with the same bug. |
| a healer | puts lost tokens back after a rollback. This had not been admitted. | Likewise. |
| a healer | reads names and fragments | Within the model, which promises no secrecy among the processes. |
| a node | stores junk that passes the check, also on neighbours, which can spoil a range of data without MACs while a site is out | [fixed](bug-junk-passes-the-check.md): `regrow check --read` finds it and has it rebuilt. It stays until that or a read meets it. |
| a node | spoils a whole read of data without MACs | Within the promises: the read ends in an error before its last bytes. |
| a node | is believed if a site and two more nodes are lost, or if only its site answers a repair | Beyond the code's tolerance, in which it counts as one more loss. |
| a node | reads any fragment; delays repair; misstates itself or its totals; claims a guessed slot; calls a bucket write-once | Within the model. Each costs time or space, and none a right answer. |
| a gateway | points a write-once key at other bytes with no warning | [fixed](bug-write-once-replaced-unwarned.md), as are [pieces whose key is absent](bug-write-once-pieces-unwarned.md) |
| a gateway | puts junk in the place of a dead disk's write-once fragment | The same cause as [a node's junk](bug-junk-passes-the-check.md). `regrow check --read` now reports it, but no vote discards a write-once fragment. |
| a gateway | lies in the status that it puts together; changes any metadata | Within the model. Other sites' gateways still warn. |
| anyone | reads S3 secrets in a backup | A bug of the backups, and not of these rules. |
| anyone | reads a stolen disk; floods a port; keeps an operator's certificate until the authorities are replaced | Outside the model. |

The ledger is the planned replacement of the catalog's groups by one log that cannot go back. Only limits on rollbacks and on two histories are left to it: [two that random histories met](random-histories.md#after-those-fixes), and
[the dates below a gap in the verdicts](bug-slow-clock-behind-a-backup.md). The three bugs that this reading left open are not among them. None had a fix of a few lines.

## The limits in full, at 0.2.0

The [security page](../docs/security.md) sums these up.

### What a node can still do

A node can call only its own site's processes, and none once it is out of the topology. In a repair, one node, the worker, may rebuild a batch of fragments for others. It can store them there only
under an **order** from the healer. The healer gives the worker a random **capability** for each receiving node, and that node asks the healer what the capability allows:
one node, one slot, and the batch's stripes with their lengths. The capability is void when the batch ends. Even under an order, a fragment that is there
is not replaced, unless most holders list the stripe with another length.

Whoever has taken over a node can still:

- **Read any fragment**, of other sites too, as repair does. That is held to the links' budget for repair, and takes from it.
  By asking for [relays](../docs/repair.md#a-lost-site) it can also take from the budgets between other sites, whose own repairs keep at least half.
- **Keep junk in the place of its own fragments**, but [put none on its neighbours](bug-drain-keeps-junk.md) while another holder in its site answers.
  Such junk comes with a forged **manifest**, the record of a stripe's digests that is stored with each fragment. It matches that, so the scrub passes it, but [`regrow check --read` finds it](../docs/security.md#forged-bytes).
- Give wrong pieces, hold up the fragments that others install, and say that a batch is done or cannot be done. That delays repair, and can leave a fragment missing until its slot is next compared.
- Misstate its own share of the repair totals, up to what it could have done. It cannot lower a total, nor add to the bytes between sites without sending them.
- Lie about itself, which has its own slots rebuilt or moved, and list stripes that do not exist, which are quarantined. Repair writes no record for those
  while most holders answer. A list that never ends costs a repair or an audit a bounded number of pages, after which the node counts as silent.
- After a restore of the map, claim a slot of its site whose holder has not answered since, in each volume of which it has no other.
- Say that any bucket was once write-once. Its site then frees that bucket's deleted data only after the grace period.

It cannot hold up clients by announcing questions that it never sends: each caller but a gateway or an operator has memory of its own for them.
What it says of itself is cut short, and cleared of control characters, before it goes into the status.

Its manifest does not travel to another site on its own word. When a repair has no helper in its own site, the worker asks a holder in a
second site for a hash of each manifest. If only one site answers, that site is believed. If they disagree and no third site decides,
two holders outweigh a single one, and otherwise nothing is copied. A rebuilt fragment must match its **proof** in the manifest, a SHA-256. Stripes that 0.1.0 wrote have only digests, which
a forger can match. So what is rebuilt of them with another site's help is tested against all the other holders, which holds while three fragments are to spare.

### Forged bytes

A node can change a block so that its checksum still matches. So each block also has a **MAC**, an HMAC under a key that gateways derive from `root-key.json`, which no node has.
A gateway gives out no block before it has matched its MAC. The object's record in the catalog names the key of its MACs, so a node cannot turn the check off.

What 0.1.0 stored has no MACs, and those of an earlier `root-key.json` are of no use. Such data is [verified by other sites, or by its MD5](bug-new-root-key-drops-macs.md).

Writing an object again gives it MACs, and so does recoding. Repair and a restore keep them.

The records that 0.1.1 wrote can tell only 59 keys apart, and `regrow init` draws a new one that differs in this from the last 58. So make it in the cluster's own `pki` folder, and never by hand.
Otherwise, one time in 59, reads of that data log `it does not have its MAC`, and fail while a site is out.

### When junk is in place

A read whose bytes fail their checksum or [their MACs](../docs/security.md#forged-bytes) is tried again without each of its nodes in turn, and then without each whole site. So is a repair. That gets past
any junk in one site, as long as the others are enough to decode. It may fail on junk in two sites.
The gateway logs `a read is right only without some helpers`, with their names.

After such a read the gateway fetches the stripe's manifest from every holder. If more than half of all the stripe's nodes have the same one, the others test their
bytes against it and discard what fails, and repair rebuilds that. The gateway logs `some holders of a stripe have a forged manifest`, with the positions.
A gateway's or operator's certificate can use the same call
to have any fragment of an ordinary bucket discarded, as it already can by forging a delete.

`regrow check --read` finds junk that no read has met. Each holder tests its bytes against its proof, and gives a hash of its manifest. A fragment counts as missing if it fails,
or if more than half of the stripe's nodes have another manifest. The command then holds the same vote as a gateway, to have it rebuilt. If the holders differ and no manifest has such a majority,
it lists the object as unreachable and discards nothing. These limits remain:

- The scrub and the background check compare no manifests, so `status` counts junk as sound. Run `regrow check --read` [after a theft](../docs/security.md#after-a-theft).
- A node that is still in a thief's hands can give the true hash, whatever it holds.
- No vote discards a fragment whose manifest names a write-once bucket, or whose bytes are right under a forged manifest. Every `check --read` lists its object as degraded.
  `regrow explain` shows the node, for objects up to 1 GiB. Replace that node's disk to have the fragment rebuilt.
- Stripes that 0.1.0 wrote have no proofs, so junk that was made to match the true digest passes.

### What a healer can still do

Nodes and gateways obey only their own site's healers. Another site's healer may only ask what they hold, and have a gateway seal and list a volume at an epoch that the map has given out.

The embedded etcd refuses a healer everything but this:

| in | a healer may |
|---|---|
| the cluster map | read it; open new volumes; change its own site's part of a volume; take a share over, or call a takeover off; write its own site's leader, totals and records, and what it knows of its own nodes; store a topology, whose signature every reader checks |
| the catalog | read the records of objects, uploads and buckets, but no S3 key; record a stripe as dead, which counts for nothing while an object lists it |
| the map | write [tokens](../docs/metadata.md#how-a-rollback-is-noticed); vouch and object for its own site; fence the group; use its own leases |

It cannot lift a fence, set up an erased group, or take back an objection or the record of a dead stripe. Your own etcd enforces none of this, unless you set up its users and roles.
A healer's certificate is then as strong as a gateway's, and can have every site erase an ordinary bucket in seconds.

Whoever has a healer's certificate can still:

- **Stop writes everywhere**, until you [remove that healer](../docs/security.md#after-a-theft) and run a restore. It can fence the map, close volumes to writes, or fail a write that is under way by recording its stripes as dead. Such a write is never acknowledged.
- **Take over one share of each volume that its site is not in**, and then erase that. The donor goes by the new holders' lists, and does not compare bytes, even of write-once stripes. A volume so loses one site's share at most.
- **Lay out new volumes badly**, such as in one rack of each site, until rebalancing spreads them. No node gets two slots of a volume.
- **Make a rollback of the map worse.** It can put lost tokens back, so that only the processes that ran through the rollback notice it. And it can keep an object that the catalog has lost from being repaired.
  That object stays in [quarantine](../docs/reclaim.md#the-grace-period) for the whole grace period, with a warning.
- Read every object's name, and have its own site's nodes fetch any fragment.

### Write-once

A write-once bucket is meant to keep its data even if a certificate is stolen. Each site [decides for itself](../docs/reclaim.md#write-once-buckets) whether a stripe is of a write-once bucket, and counts the grace period itself. So it does
not help a thief to forge the records of deletes, a bucket's record, the healers' records and their times, or a volume's record, and that holds with your own etcd too. A node
lets nobody write over a write-once fragment, and takes orders to erase only from its own site's healers. A gateway can write junk under a stripe's id to nodes that lack it,
and have the map name those. The true fragments then stay, and `status` lists `replaced-write-once`. **Someone must read the status within the grace period:**
after it, the data goes. What remains:

- A gateway's, member's or operator's certificate can turn the setting off, so that clients' deletes are accepted. Those do raise the warning.
- The same certificates can put junk in the place of a fragment whose disk has died. Nothing is erased, but that fragment is not rebuilt, and only `regrow check --read` and `regrow explain` show it.
- `status` is put together by one gateway, which can lie if it has been taken over. Ask gateways of two sites.
