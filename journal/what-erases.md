# What erases, and on what evidence

**Reviewed.** An engineer who wrote none of the code went through every place that erases, releases, overwrites or drops something, and asked what evidence it acts on.

The worst bugs of 0.1.0 had one root: "I did not see it" was taken for "it is gone". The places below were found by searching the product for every call that removes or renames a file,
deletes a key in etcd, or frees a stripe, and by following their callers. *Sound* means that reading found no way for it to destroy what is still wanted. It is not a proof.
The labs and benchmarks, which erase only their own folders, are left out.

## Clients' requests

| place | what it destroys | evidence | verdict |
|---|---|---|---|
| a commit or a delete (`catalog/object.go`) | the key's record | The client asked, and the transaction checks its condition, the bucket's state and write-once. | sound |
| a copy onto its own key (`s3/write.go`) | the key's record | The key still has the version that was read. | [mended](bug-self-copy-undoes-writes.md) |
| a completion or an abort (`catalog/multipart.go`) | the upload, and the parts that were not chosen | The upload and its parts are unchanged since they were read. | sound |
| deleting a bucket (`catalog/bucket.go`) | the bucket and its open uploads | Every group was closed to it, and then found empty by a quorum. It is not write-once. | sound |
| a release (`catalog/release.go`) | nothing | It is a hint. Freeing asks the stripe's owner again. | sound, but see the restore |
| recoding (`gateway/recode`) | the write on three sites | The copy has the catalog's MD5, and the record still has that write. | [mended](bug-recode-copies-forged-bytes.md) |

## Pruning the catalog

| place | what it destroys | evidence | verdict |
|---|---|---|---|
| `expireUploads` | an open upload | No part for 7 days by the cluster's time, or its bucket has gone. The group's history is confirmed first. | sound. A part that lands between the look and the abort ends with it, as it would a moment later |
| `trimLog` | a large object's part keys | No reference of those parts is in use, and no restore has come since. In 0.1.0 an entry in the log was enough. | [mended](bug-part-keys-leak.md) |
| `raiseFloor`, `forget` | tombstones, receipts and spent references | The floor has first been raised, so those writes can no longer commit. The owner lists nothing of the blob. | sound |

## Healers

| place | what it destroys | evidence | verdict |
|---|---|---|---|
| freeing what was released (`reclaim/free.go`) | a stripe | No owner lists it, a tombstone has beaten any late commit, and two sites have since vouched for the group's history. A record that cannot be read counts as alive. | sound |
| the end of a quarantine (`reclaim/keeper.go`) | a stripe that nothing refers to | **Silence**, for the grace period, during which the status warns. Then as above. An unusual amount stops it. | by design. It is the one place that erases on absence alone |
| the end of a reprieve (`reclaim/writeonce.go`) | a dead write-once stripe | As for a release, and the healer has itself reported it for the grace period. | sound |
| `Sift` (`reclaim/repair.go`) | nothing at once: repair skips a stripe, and it is buried | A verified holder lacks it, and it is not committed. The freeing still waits for a confirmed history. | sound |
| dropping a slot that has moved (`reclaim/strays.go`) | a former holder's slot | The site's part of the volume is whole without it, and the new holder has promised to keep its slot, and lists every stripe that is not buried. The slot has not changed since. Write-once ones are compared byte for byte. | sound for objects, now that the first weak spot below is mended. Verdicts are [copied to the new holder first](bug-forged-swap-erases-verdicts.md) |
| freeing verdicts (`reclaim/verdict.go`) | verdicts | A whole pass of the audit found nothing older that a restore could take for an object. | sound, now that the second weak spot below is mended |

## Nodes

| place | what it destroys | evidence | verdict |
|---|---|---|---|
| the scrub (`node/scrub.go`) | one fragment | Its bytes were read, and do not match their digest. A failed read discards nothing here. | sound |
| a dispute (`gateway/dispute`) | one fragment | It does not match the manifest that more than half of all positions have. A write-once one stays. | sound |
| a write or a rebuilt fragment with a known id (`node/writeonce.go`, `install.go`) | the stored fragment | A write never replaces it. A rebuilt one does only if a healer ordered it, its length differs, and it is not write-once. | sound |
| giving up a record or a file (`node/store`) | fragments | The file is missing, short or unreadable, in the folder that was opened, on a disk that is seen to work. | [mended](bug-folder-away.md) |
| erasing and compacting (`store/reclaim.go`) | bytes | The deletion or the new copy is durable first. | sound |
| rebuilding the index (`store/recover.go`) | the index | It is corrupt. It is only a cache of the segments. | sound |

## etcd members, and the operator's files

| place | what it destroys | evidence | verdict |
|---|---|---|---|
| rejoining (`meta/disk/log.go`) | a member's log and database | The others have a leader, and its own files are damaged, old or outvoted. A lack of room or permission is no damage, and a log that is ahead of the group's is set aside. | [mended](bug-full-disk-erases-sound-log.md) |
| re-forming (`meta/disk/reform.go`) | nothing | The old files move to a `history-` folder. | sound |
| `regrow init` (`rpc/pki`) | keys | It makes only what is missing, and refuses if an authority's key is there without its certificate. | [mended](bug-init-replaces-authority.md) |
| scheduled backups (`recovery/schedule.go`) | the oldest backup | More than `keep` whole files have its form of name. A group in doubt is not backed up. | sound |
| `regrow backup FILE` | that file | The operator named it, and the new one is whole. | sound |
| the access log (`gateway/logbook`) | its oldest file | The log is full. A search then shows a gap. | sound |

## A restore

It changes no fragment. But what it leaves without a record is erased later, by the healers.

| place | what it destroys | evidence | verdict |
|---|---|---|---|
| dropping a record (`recovery/fill.go`) | an object | Holders that are known to have had the stripe lack it, or a verdict has replaced it. A sound group drops none for missing stripes. | [mended](bug-restore-no-guard-for-merges.md) |
| leaving a partial stripe out (`recovery/evidence.go`) | perhaps an object | The same, or no disk that was not heard could complete it. | mended twice more in this review: former holders, and empty disks that healers had taken in, passed for witnesses |
| displacing a version (`recovery/verdict.go`) | nothing | The loser is set aside. | sound |
| pointing a record at a recoded copy (`recovery/copies.go`) | the original | The copy is at least as nearly whole. | mended in this review: any copy that decoded was taken, even one that was half written |
| believing and making releases (`recovery/pass.go`) | stripes | A log or a verdict says so, and no upload that was open can have meant a sibling in the same stripe. | [mended](bug-restore-released-pack.md) |
| dropping a volume from the map (`recovery/holders.go`) | its stripes | Only one site shows it, no map or record names it, and too few disks are empty to explain that. | [mended](bug-restore-one-site-volume.md) |
| emptying a group before it is filled (`catalog/restore.go`) | all its records | It has no stamp, and either no object, bucket or S3 key, or a restore's mark that it was being filled. In 0.1.0 the absent stamp was enough. | [found in this review, and mended](bug-restore-empties-unstamped-group.md) |

## Weak spots that it found

None was shown to lose an acknowledged object within the tolerances.

1. If the map is restored while a site is silent, a volume of three sites that no backup knows could be given to the wrong third site.
   That is [mended](bug-restore-wrong-third-site.md).
2. A version that a restore has set aside has an owner, so it holds back no verdict. A second loss, restored without a backup from after the first, could make it current.
   That was run, and is [mended](bug-set-aside-version-returns.md).
3. `--accept-loss` does what it says. It is the operator's word, in the place of evidence.
