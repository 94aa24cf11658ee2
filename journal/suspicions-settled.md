# Suspicions, settled

Each item names a suspicion by its id, and the run that tried it or the code that rules it out.

- **K4** (a restore passes over a volume whose holders are silent or refilled): shown in a simulation, and [fixed](bug-restore-drops-end-of-log.md).
- **K7** (a killed search leaves a large object without rows): shown by a unit test, and [fixed](bug-killed-search-leaves-object-without-parts.md).
- **H9** (replaced bytes get the key before doubts are checked): shown in a simulation, and [fixed](bug-search-gives-key-to-replaced-bytes.md).
- **K34** (a restore demands `--accept-loss` within the tolerances): shown in simulations, and [fixed](bug-restore-stops-for-dead-data.md).
- **K5** (a restore guesses two sites' shares): the doubt now goes by the [roll's](bug-restore-drops-end-of-log.md) disks and gaps, and by no clock, also for disks of 0.1. `TestEmptyDisksThatHealersTookInAreNoWitnesses` runs it.
  What follows `--accept-loss`, if disks that were declared gone return after new writes, stays a documented limit.
- **K8** (lost objects go unnamed, or are erased): the first part is shown, and [fixed](bug-lost-object-in-a-pack-is-unnamed.md). That a few named objects are erased after the grace period is what docs/reclaim.md promises.
  That repair skips a stripe with a tombstone is true by `Reclaimer.Sift`, and was not tried. It takes a lost record and a tombstone, and then more losses than the stripe's margin within the grace period.
- **K13** (a disk of an earlier cluster with the same `pki` is taken in): true, and `TestDisksFromAnEarlierClusterFenceNothing` requires that such a cluster becomes healthy. No data of the running cluster is harmed. The earlier one's is erased after the grace period.
- **K37** (a migration cannot be called off): true by `migrate.Run`, which fences the old groups after it has applied the topology. It loses nothing, since it leaves their rows and can be run again. It has still not run on an etcd other than the built-in one.
- **`bucket public`, `repair pause`, `limit` and `drain --cancel` land late; `Configure` on a full catalog; K15's full catalog:** shown by tests that hold a transaction back, and fixed. See [settings](bug-late-suspend.md), [keys](bug-private-lands-twice.md), [objects](bug-late-put-after-erase.md) and [commands](bug-late-command-undoes-a-later-one.md).
- **`undelete --delete-new`, K9:** it had the same gap as the copies, and is [fixed with them](bug-undelete-erases-null-version.md).
- **H8:** the plain delete by id did mark the cell. Three other paths did not, which `TestEveryDeleteOfAVersionThatIsNotFoundLeavesAMark` shows. [Fixed](bug-late-put-after-erase.md).
- **K24:** the false 304 is [fixed](bug-erased-version-gives-false-304.md).
- **A slow PUT commits after `key revoke`; a copy that fails late is logged as a success:** both shown by tests, and fixed: [the first](bug-write-outlasts-its-key.md), [the second](bug-late-failure-logged-as-success.md).
- **H1, H2 with K31, H6, H10:** each was shown by a test in one process, not on real processes, and is fixed: [H1](bug-reload-erases-the-last-log.md), [H2 and K31](bug-failing-checkpoints-pile-up.md), [H6](bug-segment-name-used-twice.md), [H10](bug-failed-frees-of-log-pass.md).
- **H5, and H7 with K75:** each was shown by a test in one process, and is fixed: [H5](bug-checkpoints-share-pieces.md), [H7](bug-suspended-ledger-acknowledges-lost-history.md).
- **K18's etcd member** (it goes back unseen, while both other holders of its last entries are down): on real members the group lost about 50 acknowledged writes in each of two runs. It [cannot tell](etcd-guard.md) that from an honest restart.
  But in one run of a lab whose two groups were both treated so, no answer was wrong. The map was fenced, all 40 objects were read, and `regrow restore` brought writes back. The entry's other two cases were not tried.
- **K27:** shown by a test of the queue, and [fixed](bug-ledgers-refuse-too-late.md). **K32** has since been [fixed](bug-status-stores-segments.md).
- **K39's etcd member** (it keeps 100,000 entries of any size): true, and 7 GB if one ledger takes 20,000 commits a second (computed, not run). The log's group now keeps 10,000 (`keptEntries`), so a member that lags is sent the database sooner. A ledger bounds its waiting changes by `mostCallBytes`.
- **K40** (your own etcd lacks the guards for service): true by reading, and not run. They are in the built-in member, and docs/install.md now says so. The ledgers' consensus needs no sound etcd to be safe.
- **K10:** one holder on its own disk [now vouches for the log](bug-nine-nodes-close-catalog.md).
- **H3** (repair acts on an unarchived delete): a unit test showed it, and it is [fixed](bug-repair-trusts-unarchived-delete.md).
- **K43** (a healer hides a rollback by putting tokens back): the model shows it, and [a healer now writes no token](bug-healer-stops-writes.md). Simulations showed the other two parts, a lost object kept from repair and volumes laid out by a healer. The same entry has their fixes.
- **K17** (a map that has gone back is believed): a unit test showed that two new sites confirm it, which is [fixed](bug-new-sites-confirm-old-map.md). That entry says why the other two cases cannot be.
- **K44** (an etcd of the user's own holds a healer to no rules): true. The rules and the refusal of removed names are in `meta.Door`, which only the built-in members run, and `TestARestoreOfTheMapUndoesForgedVolumes` forges so. It stays a documented condition. The ledgers' rules hold with any etcd.
- **A flapping node beside maintenance opens volumes without end:** it did not in `TestAFlappingNodeBesideMaintenanceOpensFewVolumes`. `mayTake` treats it as it does a drain. A weak node was not tried.
- **K50** (a hostile node holds repair up): that it calls a batch done is [fixed](bug-worker-is-believed.md). The rest was only read. Its slow pages are [bounded](bug-endless-list-holds-up-repair.md), `checkRoute` holds it to repair's budget, and the tombstones of its made-up stripes come out of its site's ration.
  Each costs time or room, and no right answer.
- **`--lost-objects` believes a node if the data has no MACs and no spare fragment:** true, and no fix is possible. The hostile node is then one loss more than the code tolerates, and nothing is left to compare with.
- **A theft of write-once data looks like an aborted upload:** true, since [nothing stored tells them apart](bug-write-once-pieces-unwarned.md). The promise holds: the data stays for the grace period, with a warning that names it.
- **K49** (a thief washes out or avoids the logs): true by reading. A search that reaches a gateway's oldest entry says so, which is the gap that P58 asks for. Operators are trusted, and docs/logs.md states both limits.
- **An operator's, a ledger's or a member's certificate is revoked only with the authorities:** a limit of the design, which docs/security.md states. Those identities are trusted, no promise covers their revocation, and the outage loses no data.
- **K51** (a restore keeps what was forged): shown for a shape in a simulation, and [fixed](bug-restore-keeps-forged-shape.md).
- **K52** (an old copy of `pki` signs a topology, or reuses a name): shown in a simulation, and [fixed](bug-old-folder-signs-old-topology.md).
- **K15's race within a second:** shown by a test, and [fixed](bug-late-try-on-a-hot-key.md).
- **A hot key with `If-Match: *` gets 503:** shown on real processes, and [fixed](bug-hot-key-conditions-starve.md).
- **K22, K26:** each was shown by a test, and is fixed: [K22](bug-plan-ignores-the-variable.md), [K26](bug-leaderless-log-group-stops-reads.md). K26's wait of 5 s without a quorum was not tried.
- **K29:** bounded by [a limit on open uploads](bug-open-uploads-stop-a-bucket.md).
- **K47, in part:** a new topology did renew every ration, and no longer does (`TestANewTopologyRenewsNoRation`). The rest is [fixed](bug-one-key-fills-the-catalog.md) too.
- **K64** (a link's budget after a pause): shown on real processes, and [fixed](bug-woken-gateway-passes-budget.md). The CORS rules were [fixed before](bug-cut-site-keeps-cors.md).
  That a link carries no repair until its hung owner misses a probe is by design, in `Relay.spend`: a quicker stand-in would pass the budget whenever an owner is merely late.
- **K35** (repair waits for TCP to notice a lost gateway): a refusal and then a hang is shown by a script, and [fixed](bug-gateway-refuses-then-hangs.md). The stop is logged, as that script shows.
  A machine cannot restart between two polls, which are under a second apart: the next one times out, and `lostByGateway` ends the batches.
- **K61, in part:** S3's guide to conditional deletes also gives 404 if the key is gone. A condition at an upload's start still gets 501: to ignore it would be unsafe for a client that does not repeat it at the completion, and to keep it needs a new field.
- **A damaged ledger has no room to reload:** it showed, and is fixed while the other ledgers serve (`TestADamagedLedgerReloadsWithNoRoomForTwoStores`).
- **K59, in part:** [a second `apply` no longer counts on a process that has yet to hear of the first](bug-apply-before-the-last-is-heard.md). A move that ends within an `apply`'s last round trip, and the table of what needs a restart, were not tried.
- **K66** (erasing does not go on after `reclaim resume`): [tried on real processes](attacks-on-0-2-1.md#on-020), also site by site with restarts. Erasing went on. The stripes of the two runs that raised it were never matched, so it is not explained.
- **K38** (a later key shares the band of 0.1.1's data, and a site is out): `TestAReadGetsTheRightBytesPastAForger` excused that failure, and now demands the bytes. [Fixed with K16](bug-new-root-key-drops-macs.md).
- **K60:** `apply` did omit the warnings, and is [fixed](bug-apply-omits-machine-warnings.md). A machine inside one rack has no more of a volume than that rack, which `Racks.Exposed` judges; where the racks are too few anyway, nothing warns of a crowded machine. A machine with several addresses counts as several by `Process.Machine`, and the cluster file has no way to say otherwise.
- **K28:** the job [rested with work left](bug-pruning-rests-with-work-left.md), which is fixed.
- **K23's room:** [fixed](bug-room-counts-all-of-a-large-disk.md).
- **K6** (a swap leaves whole copies behind): the third way is true. `TestCopiesThatASwapLeftBehindComeBackWithTheirHolders` takes one holder's copy unnoticed and stops the other eleven, which is past the tolerance. Nothing is erased, and all twelve copies are back once those return. The first way is true too, and ends the same (`TestCopiesComeBackAfterMostHoldersRanOnOldDisks`).
  The second was run with seven holders on new disks, five away, and the map restored with `--accept-loss`. No slot was swapped, and a second restore brought all copies back once the five had returned.
- **K11** (a salvage loses its only source): true that the copy waits for up to `dead_after` while the slot's node is away, as the last story in `a_former_holder_returns.txt` shows. But a salvage begins only for a stripe that its holders cannot rebuild, so the source's death is a loss past the tolerance.
  That is by `Core.tendSalvages` and `Stranded`. Nothing erases the source meanwhile, by `Volume.DropsStrays` and `Reclaimer.spareLastCopies`.
- **K54** (0.660 against 0.638): that bound left out promise 5's 5%. For that run's plan of 0.618 it is 0.669. With `mbr` and three helpers destroyed in mid-repair, five runs on the meter kept the bound, two of them barely (`TestHelpersThatDieInMidRepairWasteLittle`).
  Three helpers that go down four times in a site's rebuild leave no margin, and cost 1.07 to 1.10 times the plan on the meter. The exception for a dead helper now has a limit.
- **K55** (promise 5's exceptions): a repair just after a site has grown waits for helpers that refuse the new nodes, and sent nothing between sites (`TestARepairJustAfterASiteHasGrownStaysWithinPromise5`).
  A thin margin and eight failures are meant, since waiting would risk the data. [Tiny stripes](bug-small-stripes-exceed-promise-5.md) cannot be helped.
- **K69** (a node's heal sends 0.004, where it sent 0.002): the heal itself sends no more. With no clients, `bench heal` charged it 101 kB on 0.2.0 and 119 kB on 0.1.1, for 80 MB.
  With clients, three runs each gave 310 to 510 kB against 120 to 190, and repair's counter stayed at 0. In the pair with writes alone, 186 kB of the 215 were to and from the metadata's members.
  The bench charges repair with all that its estimate of the clients does not explain. Which calls those are was not traced. The 252 bytes were [fixed before](bug-listed-stripe-is-erased.md).
- **K70** (a site's rebuild with no fault passes its plan): repeated on the old code, and gone since. For a plan of 2.0, in virtual time, 5a3032ad read 2.06 to 2.65. Just before [b33275dc](bug-restarting-targets-raise-the-bill.md) three seeds read 2.55 to 2.56, and with it 2.03, 2.23 and 2.03.
  The rest is probably [a later fix's](bug-unpolled-disks-raise-the-bill.md). Now 16 runs on eight seeds read 2.02 to 2.03, and `bench heal --scenario site` on real processes 2.001. The 2.56 for 2.5 is within promise 5. Nodes that start one by one are [an open bug](bug-site-is-rebuilt-piecemeal.md).
- **K36** (a gap keeps every stray slot): true by `Volume.DropsStrays`, and meant: a stray may have the stripe's last fragments. `Volume.RetryAfter` bounds the attempts. It was not run.
- **K57; a new leader begins a lost site's 12 hours again:** [fixed](bug-new-leader-forgets-waits.md). That nodes which all stay dark for `dead_after` are rebuilt is what that setting means.
- **K67** (a drain never ended): a job that is stopping still settles no failed stripe, by `Core.rebuilt`, but it lists the stripe again. `TestASlowCopyIsNotStoppedForItsOwnDonor` rules out the endless stops. It did not recur in test/sim/takeover, and the first cause stays unproven.
- **One failing segment holds up a node's compaction:** shown by a unit test, and [fixed](bug-one-segment-stops-compaction.md).
- **K3, K25, K45:** shown in one process, and fixed: [K3](bug-healer-takes-a-share.md), [K25](bug-move-waits-for-an-absent-site.md), [K45](bug-drain-keeps-junk.md).
- **K50** (a hostile node holds repair up): true by the code, and within what docs/security.md admits. `Core.weighLone` bounds slow pages. A batch that is falsely called done leaves fragments missing until the next audit, which has them rebuilt. No new run tried it, and nothing was changed.
- **K42, and K46 with K16:** shown by tests, and fixed: [K42](bug-write-once-is-only-sampled.md), [K16](bug-new-root-key-drops-macs.md). Data from before a new first key still costs more to read.
- **K12** (a PUT is acknowledged though a stripe was lost meanwhile): shown in a simulation, and [fixed](bug-put-outlives-its-stripe.md).
- **K63** (space that never comes back): the part keys do go, as `TestThePartsOfALargeObjectGoAlthoughItsReplacementWasNeverLogged` shows. A failed attempt in a write-once bucket goes after the grace period, as docs/reclaim.md says.
- **K30** (small objects fill the disks while a site is out): shown in a simulation, and [fixed](bug-no-packing-while-a-site-is-out.md).
- **K21** (false alarms): the long stall is shown in a simulation, and [fixed](bug-long-stall-looks-like-loss.md). The aborted upload's warning [cannot be avoided](bug-write-once-pieces-unwarned.md). That of a site which was away for over a day is shown in a simulation, and [fixed](bug-long-absence-looks-like-loss.md).
- **K20** (healthy when it is not): the hung disk is shown by a unit test, and [fixed](bug-cached-reads-hide-a-hung-disk.md). The other three parts were only read. Junk with its own manifest is [found by `check --read`](bug-junk-passes-the-check.md), and is until then damage that no check has reached. The lag of 30 s is in the promise.
  A gateway that misses some nodes leaves every fragment in place, and is named by `requests-fail` once most of its requests fail.
- **K3, K23, K25, K32, K42, K45, K47, K48, K61, K62:** each was shown by a test in one process. Their entries say what is fixed and what is left: [K3](bug-healer-takes-a-share.md), [K23](bug-cache-status-lags.md), [K25](bug-move-waits-for-an-absent-site.md), [K32](bug-status-stores-segments.md), [K42](bug-write-once-is-only-sampled.md), [K45](bug-drain-keeps-junk.md), [K47](bug-one-key-fills-the-catalog.md), [K48](bug-continue-before-the-signature.md), [K61](bug-conditional-upload-is-refused.md), [K62](bug-long-copy-never-ends.md).
- **K33:** shown in a simulation, and [fixed](bug-writes-fail-until-a-fault-is-noticed.md), as is the wait for [a site's own etcd member](bug-site-stalls-with-its-member.md).
- **`cache fetch --for` goes by the operator's clock:** ruled out by the code, and not run. `PrefetchRequest.Hold` is a duration, which `diskcache.Cache.Hold` adds to the gateway's clock, and only that clock ends it.
- **A repeated completion, an idle `undelete` and `bucket public`; a batch's 404; dates that tie; a limited key's CORS:** each was shown by a test in one process, and is fixed: [the first three](bug-late-change-outlasts-a-no-op.md), [the batch](bug-batch-is-refused-after-deleting.md), [the dates](bug-listed-dates-tie.md), [the key](bug-limited-key-sets-cors.md). So are [two needless 503s](bug-needless-503s.md).
- **A packer of 0.2.0 drops a record's note of another version:** true, since that release does not know `OtherUntil`. It leaves the record as 0.2.0 would have made it, and only during an upgrade, when the old gateways ignore the note anyway. It was not run.
- **Moving parts raises `conflicting-write-once`:** only if a replaced part had other bytes, which are then erased. That is what the warning is for. `TestMovingWriteOncePartsWarnsOnlyIfOtherBytesAreErased` runs both cases.
  Data without usable MACs cannot be compared while a site is out, and after five minutes the warning says just that, by `comparison.conflicts`.
- **K39's gateway:** unsent listings are now [bounded](bug-answers-exceed-gateway-memory.md). Connections have two buffers of 16 KiB each, by `Serve`, so 10,000 fit the quarter of the default memory that the shares leave. Calls under way [stay far below](bug-idle-connections-starve-gateways.md) the limit of open files that the manual asks for, and can use up a much lower one.
- **One key fills the catalog through a bucket without a quota:** true by `Catalog.fits`, and meant, as it may fill the disks. `Catalog.Room` then refuses what would add to it, and reads and deletes go on.
- **`NoSuchBucket` after `restore --accept-loss`** (all metadata and seven holders of the log's copies erased, five away): repeated in a simulation, and it is the loss that was accepted. A plain restore refused, and named all twelve nodes.
  With the flag it reported that the catalog was as after entry 17, of 35. Once the five were back, `restore --group map` and `restore --lost-objects` set the object aside, as docs/recovery.md says. The bucket must be made again.
- **With a rotten log, `migrate FILE` nearly uses up its 60 s:** the command has no limit. `storePatience` only ends the retries of a first checkpoint that fails. The time goes on two calls of `Cluster.Survey`, each of which gives a gap 20 s to close. In a simulation with 255 rotten segments it took 77 s, and succeeded.
- **H4** (empty ledgers open without the log's end): shown on real processes, and fixed, for [erased disks](bug-empty-ledgers-serve-older-catalog.md) and for [rot](bug-rotten-log-end-opens-older-catalog.md). **K58** (a second stall): shown by the gate's model, and [fixed](bug-second-stall-is-overload.md).
- **K71** (jobs fail when all four sites heal at once): not seen in one simulation, in which each site lost a rack of two nodes. It healed in 6 s, no listing had too few nodes, and no piece crossed a link.
  The code allows the message on busy disks: a job's first listing does without nodes that lag, and only its second waits for them (`Core.list`). That costs a retry. The few bytes on the links may have been [offloaded reads](offloaded-reads.md), which is not shown.
- **K65** (the documents disagree): the README's half is `regrow plan`'s 48%, for the example's reads of 1 MB on disks that are at most 70% busy. The [run's 85%](words.md#with-a-site-out) was of the lighter `tidewater`, on disks that were 88% busy.
  P89 says what has taken the place of P41, P47, P71 and P72. The three journal entries are corrected.
- **K72** (`status --watch` had no answer for 17 s after a power cut): not seen again, and **not settled**. All of an idle lab's 48 processes were killed for 3 s, three times, and it answered within 2 s of their start.
  But SIGKILL closes connections, which a power cut does not, so that rules out only a slow start. The 4,058 failed requests of one run on real machines stay unexplained: the journal has only their number.
- **K73** (members heard their leader only 44 s after a cut): not seen again, and **not settled**. In the same lab two sites were cut off in turn for 80 s, and all members were up within about 1 s of its end.
  A lab's cut is in a proxy, so it lacks TCP's growing pauses between retries, which are our guess at the cause. Nor did a member have to fetch the database. The leadership that did not move and the election of 17 s were not traced.
- **K74** (a gateway was silent for 3 s; disks stalled for 11 s): the causes are **not settled**, and the disks' would take those machines. What such a silence does to repair is held by `TestAGatewayThatStallsForSecondsWastesNoBytes`.
- **K68** (members and ledgers end by themselves): the outside check's fault `read-only` does that. In one lab under load, a member of each etcd group and a ledger were given it. All three ended within 2 s, and rejoined when they were started, as systemd would do. No process had ended in the 40 minutes before.
- **A stripe that was quarantined with no fault, with `reclaim_after` at 2 s:** not seen again in [62,000 requests](steady-load.md#a-longer-run-of-021) with that setting, nor after two gateways and the log's etcd were paused for 4 s.
  `Catalog.Released` allows it: a delete that takes longer than `reclaim_after` to commit lands behind the healers' cursor. The audit then finds its stripe, which is erased after the grace period. That this was the cause is not shown.
- **GDAL once could not "create new tiff file" in a new bucket, for "No such file or directory":** it was no answer of a gateway. GDAL 3.6.2 gives those words when it cannot make its local temporary file, before it sends any PUT.
  Against a mock it gave them when `TMPDIR` or the working folder did not exist. With `NoSuchBucket`, `NoSuchKey`, 403, 500, 503 or no answer to every request, it went on to the PUT, and said that this had failed. Which folder was lacking in that run is not known.
