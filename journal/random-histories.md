# Random histories against the restore

An engineer who wrote none of the restore had clients race in a simulated cluster, lost its metadata again and again, and held every answer against the others.

    REGROW_TEST_SEEDS=1-20 go test ./test -v -run TestRandomHistories

- **Clients:** one to three requests at once on a key. PUTs with and without conditions, deletes, copies and multipart uploads, in an ordinary bucket, a write-once one, and one that is deleted and made again.
- **Faults:** gateways and healers killed, nodes killed or emptied, a site off or cut off, clocks that are wrong, power cuts of a node, a site or all, and merges into a sound group.
- **Losses:** three in each run, of one group or several, under load or not. A group is erased, goes back to any earlier copy, or goes back unnoticed and takes changes. The restore has any earlier backup or none, and may be broken off or repeated.
  In half the runs verdicts are freed within a minute.
- **Judge:** each key's answers must be linearizable, with only the first two [limits of a restore](../docs/recovery.md#limits) allowed. Open uploads must complete, aborted ones stay closed, and what is set aside must be readable.

A run takes about two minutes of one core and does not replay exactly, so it is not in the suite. The judge's own test is.

## What was found

About 55 runs were made while the fixes came in, 13 of them with nearly all in place. That is too few to find a fault that needs a rare moment, and most were found by reading.

| how | what |
|---|---|
| in one run | A write that had got 403 [replaced a write-once object](bug-set-aside-version-returns.md). |
| in two runs | A torn write [stopped a restore](bug-partial-stripe-stops-a-restore.md). |
| by reading, and then a test | [A slow PUT](bug-slow-put-set-aside.md), [a part sent twice](bug-earlier-part-returns.md), [two histories](bug-two-histories.md), [verdicts freed out of order](bug-verdict-outlasts-the-next.md), and [a site that had freed nothing](bug-one-site-keeps-a-deleted-object.md). |

In a few runs a restore changed a key within its limits. The most surprising: a PUT that had got 503, and that reads had not seen for a minute, was current after a restore from an old copy.

## Power cuts

Verdicts lie on the nodes, where `c.Sim.PowerCut` loses what was not synced. No run lost one, and `TestWhatClientsWereToldOutlastsAPowerCutThatTakesTheCatalog` cuts every site's power at the instant of an acknowledgement.

The simulation cannot cut the power of a gateway's or a healer's folder, so those were only read. A receipt is synced just after its change is acknowledged, so a cut can lose the last. That matters only if the
group goes back too, by less than a token. To lose the file of reprieves only makes them longer.

Later, seeds 1001 to 1008 ran with the verdicts on buckets and uploads in place, and found nothing. For the last four, a change to the test that was not kept stood in for such a cut: it left each of those files
as it was, as it had been at an earlier cut, empty, or cut in half. That touched files in three of the runs. It does not show whether a real disk keeps what was synced.

Seeds 2001 to 2020 ran once each at `364020f`, after the fixes for uploads, checksums and absent sites. Eighteen found nothing. In 2003 a restore [made a torn write current](bug-restore-takes-unmapped-write.md).
In 2004 the judge was still searching after half an hour, so that run proves nothing: its history may or may not have been linearizable.

## Not tried

`regrow reform`, which needs real etcd members, data of 0.1.0, objects of several stripes or parts, and more than two catalog groups.

## A loss that was not explained

Six more seeds were run to their end or stopped, on the last day. Four passed, as did twelve of a second tester.

- In one run of seed 3015, an acknowledged object of a write-once bucket gave `NoSuchKey` after its second restore, a merge with a backup into a group that had gone back twice to the same copy. Its PUT had taken 2 s, while a gateway was killed. A [bug that fits](bug-backups-copy-set-aside.md) was then found by reading, and fixed.
- In seed 3009, twice, the judge was still searching after 20 minutes. That may mean a history that is wrong, or only one with many unanswered requests.

With that fix, 8 more new seeds passed, and a few were cut off after three or four minutes. Seed 3015 was run four more times: three were cut off, after four to eight minutes, and **one failed in another way**.

- An acknowledged object of an ordinary bucket gave `NoSuchKey` after the map and the catalog had gone back. Two later PUTs of its key had got no answer, two nodes were off, and the restore was broken off three times.
  The first two attempts set one version aside and gave nothing up. The third reported the key as on no node.
- It was never replayed. But two bugs that fit were then found and fixed: [a restore that is run again drops such a key](bug-second-restore-drops-keys.md), and [a torn PUT displaces an acknowledged one](bug-torn-write-displaces.md).
  The first gives the same signs: a version set aside by one attempt, and the key reported as on no node by a later one. That makes it the likely cause, and is no proof.

## After those fixes

Eighty new seeds ran once each, while other fixes came in. None lost an acknowledged object. The last twenty had all the fixes, and **two of them failed**.

| seeds | passed | the others |
|---|---|---|
| 7101 to 7120 | 17 | In three the judge was stopped after eight minutes, so they prove nothing. It now leaves out or merges the versions that no client saw, which accepts the same histories, and has ended every time since. Those seeds then passed, with other histories. |
| 7201 to 7220 | 19 | In 7208 [an ended upload came back empty](bug-ended-upload-returns.md), which is fixed. |
| 7301 to 7320 | 20 | By mistake these ran the same program as the row above. |
| 7401 to 7420 | 18 | 7405 and 7416, below. |

Twenty more, 2391132891 to 2391132910, ran in the [first soak](seeds.md#the-first-soak) after the last change to the product. All passed, which does not undo those two.

Both failures began in the second or two between a rollback and its fence. The likely causes were read from the logs. A simulated test now builds each failure.

- **7416: two false `NoSuchKey`s.** A site was cut off, the catalog went back to that very moment, and the site was joined again. Two GETs that had been waiting got 404, 0.2 s before the first log line about the fence. The restore lost neither key.
  The likely cause: a gateway believes a group once its own site's nodes agree with it, and that site had been given none of the lost tokens. That was [one of two causes](bug-cut-off-site-believes-rollback.md).
- **7405: a status that stayed unhealthy.** Every key was as its clients had been told, but one stripe counted as lacking 11 fragments until the test gave up. Two seconds after a rollback, a repair had recorded a gap.
  The likely cause: the old catalog called a half-freed stripe alive, and a gap is looked at again only after `dead_after`, which was an hour. The test [bears that out](bug-gap-outlasts-restore.md).

## On ledgers

`TestRandomHistoriesOnLedgers` has the same clients and the same judge. Its faults add ledgers that are paused, lose power, lose their disks or go back to old copies, any number at once, and a log group that is erased.
Each round ends with every ledger on an empty or an old disk, and with the map, the log's group or both erased or rolled back.

| seeds | code | passed |
|---|---|---|
| 1 to 16 | two drafts of the archive | all |
| 101 to 112 | with the migration | all |
| 201 to 204 | 63c0ecd9, with the last fixes | all |

With the wait for the segment taken out, so that a change is acknowledged as soon as it is stable, the judge refused nine keys' histories in seeds 101 to 103.

**It missed the bugs that lost data.** The first draft erased stripes for a delete that was not in the archive, and acknowledged a segment that arrived after the other ledgers had gone on without it.
Four seeds passed on that draft. Both were found by reading, and need a ledger that is cut off from only some processes, which these histories never do. Nor do they give a ledger [a wrong archive key](ledger-archive.md), which was the third. Each now has a test of its own.

## The stories of the log

Random trouble never met the losses that were later shown on real processes, since each takes five or six faults in one order. So each history now ends with three such stories, of which only the details are drawn:

- A segment with many deletes reaches four nodes. Those go off, the ledgers lose their disks and go on, the four return, and the ledgers restart.
- Empty ledgers meet a node on an old disk, while up to all the others are off.
- One backup is loaded twice, and up to four nodes return with the longer history from between the loads.

`TestRandomStoriesOfTheLog` runs them alone. Seeds 1 to 3 passed with generations and strict openings.
Seeds 1 and 2 had passed before those too, when deposits were already gone. So they are not shown to catch the bugs that they are named after, and the tests in `test/sim/replay` and `test/sim/ledger` remain the proof of those fixes.

[model/archive.pml](../model/README.md#the-log-on-the-nodes) has the same stories, and searches all their orders: 2.2 million states in five worlds. It breaks without each of 13 rules.
Its first draft checked a log only when a later segment was acknowledged, and so missed the second backup, for which it had no file left. It now checks at each opening too.

Of two whole histories with the stories, seed 2 passed and seed 1 failed: a load of the backup was refused, because the nodes had some of the log.
**The story was at fault.** It freed the log's files only on the holders in the map, while two slots were being moved. Replayed to the same point, it found 45 fragments on other nodes, and the history passed once it freed those too. The refusal was right.
