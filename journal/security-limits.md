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
| a healer | fences a group; fails a write that is under way | [open](bug-healer-stops-writes.md) |
| a healer | puts slots into one rack | Only for new volumes now. It goes with the same open bug, since a healer opens volumes for all sites. |
| a healer | keeps an object that the catalog has lost from being repaired | Left to the ledger: it takes a rollback. |
| a healer | puts lost tokens back after a rollback. This had not been admitted. | Left to the ledger, likewise. |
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

The ledger is the planned replacement of the catalog's groups by one log that cannot go back. Only limits on rollbacks and on two histories are left to it: the two above, [two that random histories met](random-histories.md#after-those-fixes), and
[the dates below a gap in the verdicts](bug-slow-clock-behind-a-backup.md). The three bugs that this reading left open are not among them. None had a fix of a few lines.
