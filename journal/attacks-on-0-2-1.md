# Attacks on 0.2.0, and on the fixes of 0.2.1

Each part was tried on real processes by a model that had written none of it. A run was made once unless it says otherwise. The machine was crowded throughout, with a load of 70 to 290 on 32 cores, so the times say little.

## On 0.2.0

| part | found | held |
|---|---|---|
| nodes, repair and garbage | [copies after a blackout](bug-blackout-stops-repair-of-copies.md), [reads beside silent nodes](bug-read-waits-out-silent-nodes.md), [unused parts](bug-unused-parts-keep-their-room.md), [a quarantine after a move](bug-quarantine-outlives-a-move.md) | Fifteen power cuts that drop unsynced data, on ext4 and btrfs. A full archive that loses a rack. Six racks lost on five sites, with faults of helpers, healers and gateways. A site of eight killed under load. Ten or eleven nodes erased, with three codes. Repair's order. Erasing after `reclaim resume`. |
| clients' requests, checked against the promises | [reused revisions](bug-lost-revisions-are-reused.md), [a revoked key's slow write](bug-write-outlasts-its-key.md), [a remade bucket](bug-limited-key-remakes-bucket.md), [a hot key's conditions](bug-hot-key-conditions-starve.md), [a late failure in the log](bug-late-failure-logged-as-success.md) | Eight seeds and about 51,000 acknowledged changes broke only the last of those, and showed [a read change undone](bug-a-read-change-is-undone.md). A ninth, on tiny disks, timed out and was not traced. The checker gave up 21 searches, and never met the late landings or the mixed GET. |
| the operator's tools | [a drain beside maintenance](bug-drain-beside-maintenance.md), [old trust at a founding](bug-old-trust-splits-new-map.md) in both groups, [packed objects after a backup](bug-backup-loses-packed-objects.md), [another cluster's backup](bug-migrate-takes-foreign-backup.md) | 3,500 checked requests beside drains, new disks, maintenance, `reform` and restores. `certs renew` past a real expiry. Replacing the first S3 key and the authorities. `apply --offline`. `migrate FILE` with versions and open uploads. |

The record of requests covered P2 to P5, P11 to P22, P24, P27, P30, P40, P58, P60 to P62, P86, P94, P96 to P99 and P101, at least in part. It did not cover durability, repair, overload, full disks, clocks, TLS, restores, upgrades or stolen identities.

## On the fixes

| fixes | found | held |
|---|---|---|
| versions, `undelete`, and reads that wait | Four ways in which [reads stopped](bug-a-read-change-is-undone.md) with one of three sites out | Nothing that was shown was undone, with the nodes frozen, sites cut and all ledgers lost, also beside 0.2.0. The order and paging of 2,150 racing versions. The manual's script that erases versions. `If-Modified-Since` after an erasure and packing. `undelete --delete-new` beside clients, and with half the gateways old. Twelve pauses and resumes at once. |
| the log on the nodes, and recovery | Three faults of `--accept-loss`: [an interrupted run](bug-interrupted-loss-search-undoes-deletes.md), [a lost map too](bug-accepted-loss-with-the-map-revives-keys.md), and [packed objects](bug-accepted-loss-loses-packed-objects.md) | Ten of the log's twelve holders dead, with empty ledgers, and with no map. All twelve erased, when the ledgers stay closed and `restore` refuses. `--lost-objects` in an upgraded cluster, idle and under load, which then lost a site, two nodes and all metadata. |
| voters, ledgers' disks, tokens and tiny stripes | [A reload that fills its disk](bug-ledger-fills-its-disk-and-never-starts.md), and [no tokens without gateways](bug-map-goes-back-while-no-gateway-runs.md) | Random limits on files and full disks on all ledgers, with 23,234 keys kept. An upgrade from 0.2.0 and back, beside erased nodes and replaced ledgers, with 7,028 right answers. Five processes away while their peers were replaced, with two PUTs refused. One healer in all. An erased site with stripes of 1 to 5,000 bytes. |

## On the code with those fixes

| part | found | held |
|---|---|---|
| clients' requests, checked against the promises | [half a setting](bug-setting-half-applied.md), [changes after a revocation](bug-change-lands-after-revoke.md), [a starved PUT](bug-deletes-by-id-starve-a-put.md) | 33,275 requests on hot keys beside 58 faults, 14 of them the loss of all ledgers. The outside check's `again`, `access` and `cached`. Wrong clocks and real clients were not tried. |
| the core | [deletes in a full archive](bug-full-archive-cannot-merge-its-log.md), [a lost site's wait](bug-new-leader-forgets-waits.md) | 8,960 requests while a sixth site joined and one drained, beside old and empty disks: none wrong, and 28 failed in rounds that killed a gateway. Read-only helpers with bad sectors. Ten silent nodes. A blackout with a site erased. |
| the operator's tools | [a resume undone](bug-resume-is-undone-after-restore.md), a backup's [packing](bug-loaded-backup-is-never-packed.md) and [limits](bug-loaded-backup-drops-limits.md), [a false alarm](bug-twins-are-called-lost.md), [an unknown site](bug-resume-erasing-misses-new-site.md) | The outside check's `upgrade` from 0.2.0, with seed 30308. An accepted loss, both ways. A rollback of the map in four mixes of releases. The bill, at 72.8 MB for 72.9 on the meter. |

## On the later fixes

| fixes | found | held |
|---|---|---|
| the healer's rights, revocation, and deletes by id | A kept connection [held up erasing and repair](bug-healer-stops-writes.md) | A rolling upgrade with erased nodes, and 3,661 right answers. Six mixes of faults, with no detour. Five sites with forced detours and two restores. |
| MACs, unused parts, takeovers and junk | [Reads of old data waited for a silent site](bug-confirming-waits-for-silent-site.md), and by reading [a shutdown that counts as an outage](bug-shutdown-counts-as-site-out.md) | About 5,600 requests, with a new first key and a site and two nodes out, with parts moving, and with a drain beside an absent site. No hostile process was tried. |
| the log on the nodes, and the S3 front | [The log still fills a full archive](bug-log-fills-a-full-archive.md) | An upgrade with ledgers paused and erased, and 4,900 requests with no wrong answer. 294 kinds of conditional upload. 1,200 requests with `100 Continue`. Retried copies. The paged list, the limit on connections and the quota of records were not tried. |

## On f5665eb1, and the fixes that followed

| part | found | held |
|---|---|---|
| clients' requests | [the operator's clock](bug-undelete-goes-by-operators-clock.md), [a late site](bug-late-ledger-ends-epochs.md), DeleteBuckets that starve each other | 103,083 requests under faults and wrong clocks, with 9 keys unjudged. The outside check's `churn` and `access`. aws, boto3, rclone and s3cmd. |
| the core | A cut link stopped packing | About 78,000 requests on three, five and eight sites. |
| a cluster installed by the guide | No votes after new authorities, [replaced gateways](bug-old-trust-sees-no-gateway.md), [a silent gateway](bug-undelete-waits-for-silent-gateway.md), a removed gateway's log | An upgrade from 0.2.0, with 1,275 requests and no failure. Drains, restores, `reform`, quotas and grants. |
| the fixes of the log and of recovery, briefly | nothing | 8,300 changes beside the loss of all metadata. Deletes in a full archive. Bequests and `--accept-loss` were not tried. |
| the fixes of repair and of gateways | [A restore forgot a donor](bug-bad-stripe-stops-a-move.md), so that fix was taken back | Repair during an upgrade from 0.2.0. Repeated completions. Detours were only read. |

## On 3a25ce5b, and the fixes that followed

The load was 100 to 1,400.

| part | found | held |
|---|---|---|
| the core, checked against the promises | An accepted loss was forgotten. A read-only site stopped listings, and a hung one all writes. | About 133,000 requests, with a search for a valid order on shared keys. Two bequests. In two of eight runs the write-once bucket was not set up. |
| clients and keys | Two false alarms about write-once data, [one](bug-packed-write-once-called-forged.md) and [the other](bug-retried-upload-warns.md). Repeated settings got 503. | 103,000 requests, 63,000 of them through an upgrade from 0.2.0. 10,000 tiny parts. Five real clients, 41 odd keys and 14 altered presigned requests. |
| the operator's tools | Five faults after the log is lost: three in loading a backup, a skipped upload, and a rotten end. New authorities finished an upgrade. | A backup loaded after recoding. Three sites grown to seven, with drains and nine restores. |
| the fixes of repair and of the healer's rights | A returned donor's objects were called unreadable. Vetting starved a repair under new leaders. | Moves over gaps, also with a restore. An upgrade with a site erased. Relays' kept sums, racing moves and the refusal to retire a donor were not tried. |
| the fixes of the log and of gateways | An abandoned setting beat a later one. Two more ways to miss a rotten end. | 6,200 requests beside late, hung and read-only sites. A full archive. Lagging members, late bequests and forged fragments were not tried. |
| the fixes of recovery | [A loaded backup gave two objects one reference](bug-backup-merges-set-aside-references.md). New authorities still finish an upgrade if all of `pki/trust` is removed. | Three of the first scripts. Interrupted migrations from 0.1.0 and 0.1.1. Ledgers on old disks after a backup were not tried. |

## On 62ccc23c, and the fixes that followed

The load was 70 to 450.

| part | found | held |
|---|---|---|
| the core, checked against the promises | [One witness ended the log](bug-one-witness-ends-the-log.md), [a shown delete was undone](bug-deposit-is-undone.md), and [a new leader pays twice](bug-new-leader-pays-twice.md). | 168,599 requests on three to five sites, with ten power cuts that dropped unsynced data, frozen file systems, and racks and sites healed under load. |
| clients and caches | A batch of deletes that failed got 200, a repeated completion got `QuotaExceeded`, and [packing undoes a fetch](bug-packing-undoes-cache-fetch.md). | 10,500 requests through both caches under faults. The Go and JavaScript SDKs, minio-go, aws 2.36, rclone 1.73 and GDAL 3.13. Revocation. |
| the operator's tools | A draining site in maintenance was rebuilt, [0.2.0 cannot lift a pause](bug-old-resume-leaves-repair-paused.md), and [a dry search's false doubt](bug-dry-search-says-data-may-be-lost.md). | 86,000 requests beside an upgrade and its reversal, racing drains, `reform`, restores during a move, and a loaded backup. |
| the fixes of the log | nothing | Six power cuts, with all ledgers erased four times. The second backup and the second `--accept-loss` were not tried. |
| the fixes of the catalog and the healer | Settings that differ still starve PUTs. | Abandoned aborts, settings and DeleteBuckets. Slow disks were not called hung. The alarm for 400 lost records. The fixes of quotas and batches, and a hung write, were not tried. |

## On e12be618, and the fixes that followed

The load was 80 to 300.

| part | found | held |
|---|---|---|
| the core, checked against the promises | [A ledger's restart fails a PUT](bug-ledger-restart-fails-a-put.md). | About 154,000 requests on three and four sites, with a restart of every process in turn. The checker left three histories undecided, and passed 3 of 275 planted errors. |
| clients | [A late ledger](bug-late-ledger-fails-its-sites-changes.md), [one part from many clients](bug-one-part-sent-by-many-starves.md), [a returning gateway's bill](bug-empty-gateway-lowers-the-bill.md), and a failed batch that got 200 from an SDK. | 1,314 uploads that raced parts, completions, aborts and DeleteBucket through 28 faults. Quotas, and the bill beside the meter. |
| the operator's tools | [A stalled load undid writes](bug-late-migrate-undoes-writes.md). | All metadata, a site and two nodes lost for good. 0.2.0 to this release, back and forward. A second `--accept-loss`, dry searches, blackouts and a hung write. |
| the fixes of the log and of members | [A backup was loaded beside paused ledgers](bug-backup-passes-paused-ledgers.md). | Restarts of all ledgers with sites out, hung or full. Repeated restores and backups, also beside 0.2.0. 27 rounds of stopping etcd members. |
| the fixes of settings and batches | [Far sites still starve](bug-far-settings-starve-a-hot-key.md). | 41 abandoned settings. Batches of boto3 and aws in outages. Mixed releases were not tried. |
| the fix for paused ledgers | It missed those that were paused while they started. The fix for that was not attacked again. | A load beside 0.2.0 with the map lost, and one beside a site that was cut off. Interrupted loads were not tried. |

## Leads that nobody has followed

- Seen once each: seven sound objects called unreadable just after the map was lost, until the restore; and `healthy` 0.2 s before the status counted 75 MB to repair.
- A resent part gets no credit for the one that it replaces, so a retry near the quota may get 403.
- A batch with one invalid key, whose other keys all fail for an outage, gets 200 with each key's error. boto3 does not retry it.
- After two chained deposits, acknowledged writes may rest on two sites for a while. In two tries the third site had them before the loss.
- Seen once each: `erasing-write-once` beside a frozen site, `writes-refused` with no failed write while a site was added, and a group that "still has its quorum" with 0 of 5 members answering.
- `--lost-objects` after `migrate FILE` set aside 139 objects, though only 30 were newer than the backup.
- After going back to 0.2.0 and forward again, nodes named up to eight segments as rotten that were not. They closed nothing.
- One leader never appraises a quarantined slot again once it has found it harmless.
- After drains, a retired site and nine restores under load, four sites raised `unreferenced-data` for 100 MB. No object was missing. A simulation showed such a false alarm, which is [fixed](bug-forgotten-move-raises-the-alarm.md).
- A move from a dead donor was slow, and logged that stripes might be left only on its nodes, within the tolerances. That line was false, and is [fixed](bug-drain-asks-to-start-running-nodes.md). The slowness did not show again.
- With about 1,000 rotten files in the log, running ledgers stayed closed for three minutes after `migrate FILE`. That was shown, and is [fixed](bug-survey-reads-dropped-files.md).
- A backup loads objects that were set aside with plain references, which may collide with a live object's. That was shown, and is [fixed](bug-backup-merges-set-aside-references.md).
- With a rotten log, `migrate FILE` took 51 s of its 60, however few objects it had. It has [no such limit](suspicions-settled.md). In a simulation, `repair resume` once took 5.5 s after a power cut.
- By reading, a gateway on an empty disk gives too low a bill while its peer is down, and `Keeper.merge` drops the old tally if the new one has outgrown it. Both were shown. [The first](bug-empty-gateway-lowers-the-bill.md) is open, and [the second](bug-outgrown-tally-is-dropped.md) is fixed.
- Rot in a segment that was only partly stored may keep empty ledgers closed. That was shown, and is [open](bug-rotten-partial-segment-closes-catalog.md).
- An emptied archive on tiny disks still said that it was full after 27 s, once in three runs. That was shown, and is [mostly fixed](bug-deletes-wait-for-tidying.md). [A second cause](bug-long-entry-keeps-archive-full.md) is fixed.
- Packs on three sites are copied again by recoding. Simulations lost nothing after that, but [set a copy aside](bug-copy-of-a-copy-is-set-aside.md).
- A stripe was quarantined with no fault, once, with `reclaim_after` at 2 s. See [the likely cause](suspicions-settled.md).
- `apply` accepts new addresses for all ledgers at once. Replacing the authorities may finish an upgrade unasked. Both were shown, and [the first](bug-apply-moves-all-ledgers.md) and [the second](bug-new-authorities-finish-the-upgrade.md) are fixed.
- The last of 64 PutBucketVersioning calls at once got 503. That is [fixed](bug-settings-take-turns.md). `cache fetch --for` [does not go](suspicions-settled.md) by the operator's clock.
- `--accept-loss` failed once because too few nodes could store its checkpoint. When they returned with the whole log, a restore still asked for the flag. That is [meant, but the flag then gave up too much](bug-second-accepted-loss-ignores-returned-nodes.md).
- On eight sites, 341 MB of shares moved for 235 MB stored, much of it before a site could count as lost. Shares seemed to move back and forth during deletes. One cause is [fixed](bug-deletes-move-shares.md).
- A full archive could not tidy its log. That was shown, and is [fixed](bug-full-archive-cannot-merge-its-log.md).
- With a site out, a search reported 42 partial stripes "which will be freed". Every read was right.
- `--accept-loss` waits about a minute, and may outrun a last ledger that is storing its catalog. That was shown, and is [fixed](bug-accepted-loss-outruns-a-ledger.md).
- Weak nodes beside maintenance may open volumes without end, as a drain did.
- A site's two healers, on empty folders with old trust, once never rejoined 0.2.0 after all of the map's members had been replaced.
- On 0.2.0, 9 of 16 versioned writes got 503 behind a slow ledger, and a batch of 1,000 deletes of one versioned key had 400 errors.
- A checkpoint uses pieces of the one that it replaces. Another ledger's checkpoint could have those pruned meanwhile. That was shown, and is [fixed](bug-overlapping-checkpoints-lose-a-piece.md).
- New healers get `PermissionDenied` from etcd members of 0.2.0 during an upgrade. Erasing was not measured then.
- Never run: uploads of 10,000 full parts, and wrong clocks.
