# What was suspected of the restore

Each of these had been read in the code, or seen once, and not shown.

| suspicion | outcome |
|---|---|
| A restore passes over a volume of copies whose holders are all silent, or were emptied and used since. | Real. It now stops if the map or a backup can tell: `TestARestoreMissesNoVolumeOfCopies`. With neither, nothing says that a disk which holds data is a new one. That takes the loss of all twelve holders, and is among the [limits](../docs/recovery.md#limits). |
| It takes disks of an earlier cluster with the same certificates for its own. | Real, and [fixed](bug-restore-takes-foreign-disks.md). |
| With no map it stops for a half-freed first stripe. | Real, and [fixed](bug-partial-stripe-stops-a-restore.md). |
| With a silent site it picks the wrong third site. | Real, and [fixed](bug-restore-wrong-third-site.md). |
| It points a record at a half-written recoded copy. | Real, and [fixed](bug-restore-half-written-copy.md). |
| It accepts a backup of an earlier cluster of the same name. | Real, and [fixed](bug-restore-foreign-backup.md). |
| A merge leaves set-aside objects whose stripes are on no node. | Shown with the order forced, and [fixed](bug-set-aside-of-erased-stripes.md). |
| An upload whose completion got no verdict does not get its owner back. | Real, and [fixed](bug-cut-completion-spoils-upload.md). |
| A full archive still takes `CreateMultipartUpload`, whose verdicts use the room that is kept for deletes. | Real, and [fixed](bug-full-archive-takes-uploads.md). |
| It asks for `--accept-loss` if most of the backup has merely been deleted since. | Real, and [fixed](bug-deletes-stop-a-restore.md). |
| A dozen dead nodes that are left in the cluster file make a restore of the map ask for `--accept-loss`. | So it is, by reading, if each site has three. That is right: they could be the twelve holders of a volume, and with no map nothing says that they never returned. It is among the [limits](../docs/recovery.md#limits). |
| A delete without a receipt can lose to a PUT that an unnoticed rollback has lost. | Real, and [fixed](bug-crowded-delete-loses-to-lost-put.md). |
| Writers can pass a tiny catalog quota, and deletes then get 503. | Real, and [mended later](bug-writers-pass-a-tiny-quota.md). |
| A bucket that was made in the lost time comes back without its settings, and so may be less safe. | It is not. It is private, and if it was write-once it refuses changes: `TestAWriteOnceBucketThatWasMadeInTheLostTimeIsNotOpened`. Only its quota and CORS rules are gone, as [the guide](../docs/recovery.md) says. |
| The copies of a verdict can dwindle unseen. | Real, and [fixed](bug-audit-misses-verdict.md). |

The bucket that `labtest` makes has no verdict until the first `audit_every` is over, so most cluster tests do not exercise one. With it made through a gateway instead, all 77 simulated tests that restore passed, once each.

## True, but no promise is broken

A tester of restores raised these. Neither has a test.

- **A healer of 0.1.0 never ends a [guess](bug-restore-disowns-absent-site.md).** By reading, that is so if the map is restored with 0.1.1 before the healers are upgraded. The guess then lasts until the position is next compared, as when its node restarts.
  Until then a node with an old copy of the slot, or one that lies, can claim it. The slot is compared afterwards and completed, and the displaced copy stays until the volume is whole. So no fragment is erased, and a liar gains no more than by being a repair's target.
- **0.1.0's own restore stops on data of 0.1.1,** with "some writes make no sense". Seen on real processes. It does not know verdicts, and gives nothing up. Use the restore of 0.1.1.
