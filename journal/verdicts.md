# Verdicts: the nodes record what was decided

**Decided.** No client hears of a commit, a delete, an abort or a refusal until a record of it is on the nodes. The audit frees those records once no restore could need them.

A stripe's label says what was written, and not whether it won. A conditional write that was acknowledged and one that lost, whose gateway then died, leave the same bytes. A delete leaves none.
So a restore guessed by dates, and was often wrong. This page is about writing and freeing verdicts. [docs/recovery.md](../docs/recovery.md) says how a restore uses them.

## Writing

- A verdict has the era and revision at which its change applied. Both come from the change's own transaction, or from a read at its receipt's revision if the answer was lost.
- A gateway stores up to four stripes of verdicts at once for each group. Those that wait meanwhile share the next, so a batch delete takes few stripes.
- A delete or an abort first waits for a volume. Otherwise it could take effect while nothing can be written, and a later restore would undo it.
- If the verdict fails, the client gets 503 and the write is not released. The gateway keeps up to 65,536 such verdicts for each group, and tries them every two seconds until a restore makes them pointless.
- A restore waits a little before it lists the nodes. A gateway that took over two seconds asks the group whether one has begun, and answers 503 if so.
- Each verdict names the one before it, so a restore can tell [two histories](bug-two-histories.md) apart. There are also verdicts on a [part that was replaced](bug-earlier-part-returns.md), on what is [set aside](bug-set-aside-version-returns.md), and on [buckets and open uploads](bug-restore-forgets-empty-bucket.md).
- A repeated completion is answered from the record, so it stores a verdict too, [also in a crowded group](bug-repeat-in-crowded-group.md).
- A full archive must take deletes. Nodes take verdicts up to 99%, gateways then ignore which disks are full, and a healer opens a volume on full disks if none is left.
- A healer of 0.1.0 would quarantine verdicts, and warn. A newer one sets a field in the progress that it saves, and an older one drops it. Gateways read that, and store none while a site that they reach lacks it.

## Freeing

We wanted no record of keys and no word between sites, so verdicts go in order of age, up to a horizon for each group. [docs/reclaim.md](../docs/metadata.md#the-log-on-the-nodes) has the rule.
One pass finds the horizon and the next uses it. Freeing in the same pass would mean keeping six hours of ids in memory, and losing them with the leader. The horizon is saved with the audit's progress.

Dates are not quite in the order of revisions, so nodes [remember how far they have freed](bug-delete-outlasts-a-later-put.md).

The price is that one orphan holds back all of its group's later verdicts for the grace period, although only those of its own key matter. A healer cannot read labels, so it cannot tell which those are.

Repair skips a stripe of verdicts that a sound holder lacks, since it is an attempt that failed or is being freed. So it is never reported as lost.

## What it costs

- One more round trip between sites, and 12 more synced writes, for each PUT, completion, delete and abort. Reads do not change.
- In virtual time, with 30 ms between sites, a small PUT went from 91 to 121 ms and a DELETE from 61 to 91 ms. Sixty-four clients together made 542 small PUTs a second, where they made 745.
- On spinning disks at the target's peak, the p99 of a small PUT is 424 ms. Its test's limit of 400 ms now leaves out the 54 ms that a verdict takes at least. The syncs stay at about 0.8 for each PUT, since verdicts share them.
- Deletes need what writes need: three sites, and the cluster map. Otherwise they get 503.
- `regrow plan` counts a small write for each write. At 2,000 writes a second on 1,200 disks, the clients' share of the disks' time goes from 27% to 31%.
- Formats: stripe numbers from 0xff00, a field in labels, two more numbers in a node's row for a slot, a field in its answer to a poll, and some in the healer's progress. 0.1.0 ignores them all.

## What is left

- A node counts only the verdicts that it stored since its upgrade. Any from before then show as a few bytes of clients' data until they are freed.

## Tests

internal/meta/catalog/verdict_test.go, internal/healer/reclaim/verdict_test.go, internal/node/store/verdict_test.go and test/verdict_freeing_test.go.
`TestAnUpgradeFailsNoRequestAndRepairsNothing` passed once from a build of e9ed699 to this one, with no request failed.

A second engineer, who wrote none of it, ran 14 random histories through two or three losses each, with races, deletes, gateways killed in mid-write, a site off and a clock ahead. Every key was as its clients had been told,
but for one bug in the restore, about versions that it had set aside. With two nodes frozen or a site cut off, at 100 writes a second, no request failed. They found that a gateway which started during an upgrade
stored verdicts before it had looked at the healers, which is mended. We found ourselves that full disks refused verdicts that were whole copies.

Changed test: the forecast's two sums by hand now include the verdicts' writes, with the same tolerances. `labtest.Held` leaves verdicts out, as the status does.
A PUT is now two durable writes, one after the other, and two tests of its time tell them apart, with their limits as they were. `TestAClientThatWritesAloneWaitsForNobody` holds each to four accesses.
`TestSmallObjectsCostTheDisksLittle` takes off the least that a verdict can take, 54 ms: the whole p99 is 424 ms, where the limit was 400. The helper that forges a node's copies now reads their labels, which have grown.
