# No verdict is freed until backups cover it

**Decision.** Backups are always on. A site frees a verdict only once the scheduled backups of two sites began after it. A restore whose backup is older than that fetches a gateway's.

## The problem

Verdicts are a redo log, and a backup is its checkpoint. But the log was cut by age, whether or not there was a checkpoint, and a cluster file with no `backups`, or an empty one, took none.
Whatever fell between the last backup and the oldest verdict had to be guessed from the fragments. Three marked tests showed wrong guesses: [dates moved](bug-restore-moves-dates.md),
[deleted objects returned](bug-old-nodes-outlast-deletes.md) and [checksums were lost](bug-restore-drops-old-checksums.md). The manual admitted two more: ended buckets and uploads came back, and up to a day's S3 keys and settings were lost.

## What was weighed

| option | outcome |
|---|---|
| Hold verdicts until the latest backup, and do no more | Not enough, by reading: both marked tests restore from an older backup or from none, as an operator with last week's copy would. |
| Hold them until the oldest backup that is kept | It mends seven files and no other, and a week of verdicts at the target's rate is up to 1.8 TB. Not built. |
| Refuse any backup that is too old | Safe, but `--no-backup` is in the runbook, and would stop working in every cluster over three days old. Kept only for a named file with nothing later in reach. |
| Fetch the gateways' latest when the nodes say that they have freed past the backup | **Chosen.** Both marked tests pass unchanged. It also spares the operator a copy from a gateway's machine: `regrow restore` needs no file. |

- **Two sites**, since the metadata may be lost together with a site. All sites would stop the freeing whenever one is out.
- **A covering backup was not enough.** It has a delete only as an absence, once the day's log of releases has been trimmed. The restore took the old holders' stripe for a write without a verdict. Now such a write is set aside if it began `abandon_after` before a backup that leaves no gap.
- **Settings.** Each site hashes them every 10 s from its own members, and takes a backup when the hash differs from its last backup's. The release, the root key and the groups' eras are in the hash, so one mechanism also gives a backup after an upgrade, a new root key and a restore.
  A trigger in each command would have missed the settings that come through S3. A gateway keeps the last backup of each period, or seven new keys would push out a week.
- **Secrets.** The S3 keys are encrypted under a key derived from the root key. A key of its own would have had to reach every gateway before the upgrade, and whoever has the root key can do all that the others can.
  The price is that a backup from before the root key was replaced needs the old one.

## A wrong turn

At first a stale or locked backup was a doubt, which `--accept-loss` waived. A review showed two faults. That flag also waived doubts which the operator had not been shown yet, and an object on nine nodes that were only off was given up.
And an older backup could no longer bring back a record that the later ones lacked. Both now go by `--trust-backup`.

## What is left

These limits of [recovery](../docs/recovery.md#limits) wait for a numbered log in the place of verdicts: a rollback that goes unnoticed, and a key that was changed in two histories. A group that is started on a copy older than the verdicts is such a rollback, and its restore fetches no backup unless it is run with no file.

Two more rows stay, and neither concerns an acknowledged change: what a client got no answer for may or may not take effect. Settings can still be lost for as long as the backup after them takes, which at full size is projected at over an hour.
