# Checking the promises

[docs/promises.md](../docs/promises.md) lists the promises and says what `regrow bench faults` checks. The checker was
written and pushed before its author read the code under test; the list was typed up just after, from the documents.
The code was read only to plant bugs and to explain failures.

## Design

**Rounds, not a stream of faults.** An erased disk is a loss until it is healed, and nobody knows beforehand when that
is. A stream would have to ask the cluster what it may break next, and then the seed would not decide the faults. So a
round is within the tolerances even if all of it overlaps, and the next waits for healing.

**Reads are a weak test of repair.** With a site and two nodes gone, `local` can still lack fragments in other sites
and decode. So a run ends by opening the disks, and looking for every fragment of every live stripe.

**The meter comes first, with no clients.** A node holds about 6 MB, so the promise's 0.02 is about 120 kB, which is
less than the noise of clients and etcd.

## Runs

A run is 4 rounds at 100 requests a second unless said otherwise. The seed picks the profile, so five in a row cover all five.
"Flagged" runs are explained below.

| seeds | how | runs | faults | requests | acknowledged changes | flagged |
|---|---|---:|---:|---:|---:|---|
| 1, 4 | first trials | 2 | 93 | 20,795 | 3,553 | 4 (A, B) |
| 1001-1060 | 8 cores each | 60 | 2,590 | 433,278 | 94,385 | 6 A, 5 B, 1 C, in 11 runs |
| 2001-2020 | `--beyond` | 20 | 871 | 117,151 | 25,325 | 3 A |
| 3001-3020, 3025-3040 | after the first fixes | 36 | 1,552 | 252,724 | 58,511 | 3004 (D) |
| 4001-4020 | `--rate 400 --rounds 8` | 20 | 1,591 | 806,625 | 190,455 | 8 A; 4013 and 4020 (D) |
| 12 of 5001-5055 | after D, 4 cores each | 12 | 515 | 102,956 | 24,705 | none |
| 1018, 1022, 1030, 1039 | again, after B and C | 4 | 178 | 26,873 | 5,781 | none |
| 4, 1030, 1041, 1050, 3004, 4020 again; 6001-6008; 7001, 7002 and 7004 with `--rest 30s` | after D, on 32 cores at a load of 240 to 420 | 17 | 785 | 213,577 | 50,259 | none |

The other 43 of 5001-5055 were cut off unjudged, when the time on those machines ran out. They were slower than guessed.

No run had a wrong byte, a stale read, a refused write that showed, or a crash. One node's repair, on the meter, for each
byte rebuilt: `rs` 19.03, `msr` 1.507 to 1.512, `mbr` 1.005 to 1.010, `hybrid` and `local` at most 0.003.

## The check before the last fixes

At `b9b1994`, on fresh seeds, each run once, with 8 cores to itself. Every batch has equal shares of the five profiles.
**80 seeds and 3,613 faults broke no promise.**

| seeds | how | runs | faults | requests | acknowledged changes | fragments checked | longest wait to heal |
|---|---|---:|---:|---:|---:|---:|---:|
| 8001-8060 | | 60 | 2,561 | 419,377 | 96,214 | 1,439,348 | 10 s |
| 8101-8110 | `--beyond` | 10 | 426 | 58,304 | 12,278 | | |
| 8201-8205 | `--rest 30s` | 5 | 221 | 114,231 | 28,779 | 433,856 | 8 s |
| 8301-8305 | `--rate 400 --rounds 8` | 5 | 405 | 266,316 | 64,815 | 799,918 | 52 s |

Seeds 4005, 4013 and 4019, flagged before, passed at that commit too. So did CI's three seeds on two cores, but
they took 361, 270 and 77 s there.

## The check after the healer changed

The healer changed twice after `b9b1994`, so someone who wrote none of regrow repeated the check at `19cb236`. Each
seed was fresh and ran once, alone on one of 30 virtual machines of 8 cores, over its loopback. Both batches have equal
shares of the five profiles. **60 seeds and 2,596 faults broke no promise.**

| seeds | how | runs | faults | requests | acknowledged changes | fragments checked | longest wait to heal |
|---|---|---:|---:|---:|---:|---:|---:|
| 9001-9050 | the defaults | 50 | 2,169 | 367,255 | 83,953 | 1,278,636 | 20 s |
| 9101-9110 | `--beyond` | 10 | 427 | 61,316 | 12,788 | | |

Of the requests, 45,318 and 13,873 ended in errors, which the checks allow. Torn uploads and requests to dead gateways
count among them. The runs with `--rest 30s` and `--rate 400` were not repeated.

## The last check

The transport, the cache, the commit of a new key, a write's patience, repair's admission and the etcd client all changed
after that. So someone who wrote none of regrow repeated the check at `c985b2d`. Each seed was fresh and ran once, alone on
one of 36 virtual machines of 8 cores, over its loopback. Every run finished. The batches of ten or more have equal shares of
the five profiles. **112 seeds and 5,185 faults broke no promise.**

| seeds | how | runs | with the cache | faults | requests | acknowledged changes | fragments checked | longest wait to heal |
|---|---|---:|---:|---:|---:|---:|---:|---:|
| 12000-12079 | the defaults | 80 | 39 | 3,458 | 705,911 | 165,775 | 2,465,810 | 33 s |
| 12100-12109 | `--beyond` | 10 | 5 | 422 | 62,060 | 13,357 | | |
| 12200-12209 | `--rest 30s` | 10 | 4 | 426 | 247,272 | 62,817 | 928,846 | 24 s |
| 12300-12309 | `--rate 400 --rounds 8` | 10 | 7 | 799 | 573,328 | 139,294 | 1,763,750 | 102 s |
| 12400, 12401 | `--rate 400 --rest 30s` | 2 | 2 | 80 | 119,317 | 30,173 | 334,840 | 20 s |

Of the 1,707,888 requests, 180,749 ended in errors, which the checks allow. The 102 s, of 180 allowed, were in seed 12309, on a
machine at a load of 170. One node's repair, on the meter: `rs` 19.03, `msr` 1.504 to 1.507, `mbr` 1.003 to 1.005, `hybrid` and
`local` at most 0.003. The planted bugs were not run again.

**The test suite did fail.** It looped for 12 minutes on 20 more such machines, with the race detector: 235 runs of the 51
whole-cluster tests, 18 of `internal/meta`, and 7 of the other packages but for the rule on imports. Two runs were cut off
unjudged, one of `TestCrossSiteBytes` and one of `TestRepairOutlivesAnyProcess`. Two tests failed, and neither was changed.

- **`TestDamageToAnyFile/truncate,running=true`, in 2 runs of 7** (system). A segment is cut short under a running store. A
  compaction still scans to the old end, and `scanner.fill` zeroes the whole of the last piece that it cannot read, up to 4 KiB, sound
  bytes included. So a readable fragment that ends there is dropped. A copy of the test that cut at random places failed 4 times
  in 110. Each time the fragment had just been read, and ended 72 to 829 bytes before the cut. Its volume was reported, so repair
  would bring it back. The [race with the janitor](store.md#a-test-that-raced-the-janitor) was therefore not the only cause.
- **`TestTheMostEndangeredStripesGoFirst`, in 2 runs of 12**, and in 2 of 11 more that were run to count it. The margins of the
  first repairs were 3 2 3, 5 5 5 5 3, 3 5 3 and 3 4 3, and the rest rose. No job was seen to run while a more urgent one was queued,
  and every object read back. The cause is not shown. We suspect the smaller batches of `8bc47a2`: a safer job that finishes
  one at the standstill [counts as the first to start](changed-tests.md#the-order-of-repair-aimed).

### Again, after those fixes

`f9a4dfd` changed the scan and gave batches a least size, so the check was repeated there, on such machines. Seeds 13000-13047 ran
once each, with the defaults: 2,093 faults, 411,348 requests (47,499 errors), 96,688 acknowledged changes and 1,425,918 fragments
checked. The longest wait to heal was 28 s. **47 seeds passed, and seed 13038 (`hybrid`) reported a breach.** It was not run again.

It said "refusal: 36 writes were acknowledged". The evidence points to the checker, which fills a node by setting its capacity to
1 MiB, "less than any node holds". `b-node007` had been all but emptied after a jam, and held 1,016 KiB even at the end. While
"full" it began two segments, the first just before the healer opened volumes and writes began to succeed. So its site seems to have
had its ten nodes with room. No other check failed, that of every fragment on the disks included. The checker was changed afterwards.

| test, with the race detector | runs | failures |
|---|---:|---:|
| `TestTheMostEndangeredStripesGoFirst` | 127 | 3 |
| `TestRepairKeepsToABudgetThatChangesLive` | 33 | 3 |
| the same, at the commit before | 25 | 6 |
| `TestFullDisks` | 61 | 0 |
| `TestTheConsoleFollowsARackFailure` | 10 | 0 |
| `TestRepairOutlivesAnyProcess/gateway`, killed and paused | 11 | 0 |
| the packages outside `test` and `internal/meta`, with `TestDamageToAnyFile`, but for the rule on imports | 5 | 0 |

Runs still going at the end were not judged. **Two tests still fail now and then**, and neither cause is shown.

- **The order of repair** fails less often than the 4 in 23 above. Once the margins began 3 2 3, as before. Twice it said "losses in
  another site did not reorder this site's work", which the last check did not see. The least batch may let the smallest volume
  end at the standstill, but that is a guess.
- **The budget** was never passed, but under load at 1 MB/s repair left 22%, 29% and 37% of it unused, where 20% is allowed. The
  commit before left 20 to 29% in its failures, so the least batch did not bring this.

### Once more, after the last fixes

`dfd7345` made the checker's [full disk full](changed-tests.md#a-full-disk-that-had-room) and the links' backlog 3.6 s. There, on such machines, seed
13038 and seeds 14000-14046 ran once each, with the defaults: 2,078 faults, 390,565 requests (45,691 errors), 91,271 acknowledged
changes and 1,374,234 fragments checked. The longest wait to heal was 30 s. **All 48 passed.**

| test, with the race detector | runs | failures |
|---|---:|---:|
| `TestRepairKeepsToABudgetThatChangesLive` | 45 | 0 |
| `TestRepairOutlivesAnyProcess/gateway/paused` | 30 | 0 |
| `TestTheMostEndangeredStripesGoFirst` | 17 | 1 |

Runs still going at the end were not judged. A paused gateway wasted 0.08 to 0.46 of what had moved, where 0.5 is allowed, so the
margin is thin. **The order of repair still fails now and then**, again with "losses in another site did not reorder this site's
work". The cause is not shown.

## The check after late was told from gone

[Patience with late peers](late-or-gone.md) and [helpers that lead](healing-speed.md#helpers-lead-too) came after that. So someone who
wrote none of regrow repeated the check at `4885e7f`. Each seed was fresh and ran once, alone on one of 12 virtual machines of 8 cores,
over its loopback. Every run finished. Half were `local`, and the other profiles had three each. **24 seeds and 1,028 faults broke no promise.**

| seeds | how | runs | faults | requests | acknowledged changes | fragments checked | longest wait to heal |
|---|---|---:|---:|---:|---:|---:|---:|
| the rest of 15000-15023 | the defaults | 20 | 856 | 135,750 | 31,053 | 499,088 | 8 s |
| 15005, 15012, 15018, 15021 | `--beyond` | 4 | 172 | 21,984 | 4,456 | | |

Of the 157,734 requests, 22,955 ended in errors, which the checks allow. One node's repair, on the meter: `rs` 19.03, `msr` 1.506 to 1.508,
`mbr` 1.005 to 1.006, `hybrid` and `local` at most 0.003. The runs with `--rest 30s` and `--rate 400`, and the planted bugs, were not repeated.

The list still has the design's and the README's promises, every test that it names exists, and the checker did not change. Reading the
changes showed no way to lose data, answer wrongly or wait for ever. It did show these, none of which was reproduced:

- **No fault is aimed at a helper that leads.** One leads only when a holder has some 72 MB of batches waiting, and the checker's nodes hold too little
  to make that likely. `TestWhoLeads` covers the choice alone. If such a helper dies, the whole job fails and is tried again. If it hangs, the job yields.
- **A helper that leads reports its own disk's lag**, not that of the holder which synced, so the window may miss a busy holder.
- **A lead's memory is not kept for the most urgent batch.** While a large one waits for room, smaller ones of safer jobs can take it.
- **An emptied slot of up to 256 KiB is rebuilt only in place.** If its node has no room even for repair, it waits, where it used to move.
- **Repair now needs calls to work both ways.** A gateway sends none to one that leaves its probes unanswered, even if that one's questions arrive.
  The lab's one-way cut stops the questions or their answers too, so it cannot show this.
- **An urgent job that fails while it lists holds safer ones back at each try**, for up to 5 s, and then rests for at most 5 s. Several such jobs
  could leave little time between them. At `0d44a62` it was 1 s.

The author then tried the first by hand: `mbr`, 1.8 GB, two nodes slow by 1 s, one destroyed, and two more paused and killed as its repair began. Helpers led
153 batches, and 7 of those failed. It healed in 57 s, none of 2,060 requests failed, and every object read back with a site and two more nodes down. A second run
had healed before the faults came, so this is not a test yet. Nine earlier runs, with the nodes slow by 1.5 s, never saw `healthy`, though no repair was left to do:
`status` waited 1.5 s for each node, and counted a slower one as missing, while the healer waits 2.5 s and so left it alone. A node that is known to be
so slow now counts as present until a poll fails (`TestANodeThatIsVerySlowIsNotReportedMissing`). If its power is cut, `healthy` is up to 3 s out of date.

## The check after etcd's client grew patient

[Patience with late members](etcd-patience.md), a newer gRPC and a new order of repair came after that. So someone who wrote none of regrow
repeated the check at `650859b`. Each seed was fresh and ran once, alone on a virtual machine of 8 cores, over its loopback. Every run finished,
and each profile had five to nine. **35 seeds and 1,431 faults broke no promise.** The last four rows used a changed copy of the checker, which is not kept.

| seeds | how | runs | faults | requests | acknowledged changes | fragments checked | longest wait to heal |
|---|---|---:|---:|---:|---:|---:|---:|
| 16000-16018 | the defaults | 19 | 821 | 131,808 | 30,875 | 467,960 | 10 s |
| 16100-16103 | `--beyond` | 4 | 178 | 22,229 | 4,775 | | |
| 16200 | `--rest 30s` | 1 | 43 | 22,576 | 5,623 | 81,100 | 8 s |
| 16304 | `--rate 400 --rounds 8` | 1 | 89 | 49,140 | 12,095 | 165,036 | 17 s |
| 16400, 16402-16404 | races under late members | 4 | 100 | 159,712 | 45,820 | 300,368 | 8 s |
| 16504 | the minority side | 1 | 7 | 15,941 | 3,525 | 49,584 | 7 s |
| 16602-16604, 16609 | disks capped at 10 MB/s, links at 25 | 4 | 178 | 31,000 | 6,984 | 109,294 | 12 s |
| 16704 | very slow nodes | 1 | 15 | 9,808 | 2,583 | 45,216 | 7 s |

Of the 442,214 requests, 39,136 ended in errors, which the checks allow. One node's repair, on the meter: `rs` 19.03, `msr` 1.505 to 1.508,
`mbr` 1.004 to 1.006, `hybrid` and `local` at most 0.003. The list still has the design's and the README's promises, every test that it names
exists, and the checker did not change.

- **Races.** `bench faults` never deletes or overwrites a key that it creates, and does not aim at leaders. So here creates, puts and deletes raced on
  4,330 keys, while leaders were paused for 0.9 to 14 s, followers and majorities were paused, and members were slow by 1.2 to 3.5 s. A plain search
  found an order for every key. With the catalog's receipts disabled, it found none for 133 keys. A first plant, which only skipped one look at the
  receipt, was not caught: the transaction's own guard and `cancel` still stood.
- **Slow groups.** With every member slow by 1.9 s, 0 to 4% of the racing requests failed, against 31% in one run at `f4e7af8`. At 3.5 s, 36 to 55% still do.
- **The minority side.** A site was cut off in four ways, for over 28 s each. All 1,120 timed requests to it got a 503 within 5.1 s, as at `f4e7af8`.
  Reads, lists and deletes can take the whole 5 s however old the cut is.
- **Very slow nodes.** The status was `healthy` with a node slow by 1, 1.5 or 2.2 s. If the node was then destroyed, the next look said so. If it was
  paused, two first looks of three still said `healthy`, and every answer by 1.8 s was right.

Nothing showed whether the capped runs ever held a batch back for the disks' sake. The order of repair, slow Raft messages or etcd disks, the test
suite and the six planted bugs were not checked.

One fix came after that, a [longer wait for a gateway that hangs](late-or-gone.md#the-healer-had-not-learned-it), so someone who wrote none of regrow
repeated the defaults at `3cb1473`, in the same way. **Seeds 17000-17019, four for each profile, broke no promise** in 854 faults and 139,654 requests,
and the longest wait to heal was 12 s. Gateways were killed 22 times and paused 34 times, five of them for 9.7 to 11.8 s, which is past the healer's
new limit, though the logs do not say whether those held any repair.

After the last fix, `3c17d98`, which stops batches that are not done 30 s after a hung gateway's return, the check was repeated once more: **seeds
18000-18019, four for each profile, broke no promise** in 857 faults and 135,432 requests. No wait to heal was over 9 s, so they show only that the fix
does no harm; `TestAGatewayHangsUnderARepairThatChangedItsPlan`, which does reach the 30 s, passed in 10 runs of 10.

## The check of the new store, healer and reclaiming (2027-01-05)

Someone who wrote none of the code checked it on real processes, on one machine of 32 cores that was busy with other work. "Load" is its
load average at a run's start and end. **No run gave a wrong byte or lost an acknowledged object. Repair missed its time limit in five runs,
and one etcd group stopped for good.** The first was mended then, and the second later. A seed ran again only after the code had changed.

| commit | seed | how | load | faults | requests | outcome |
|---|---|---|---|---:|---:|---|
| `e6b6ee2` | 21000 `rs` | `--ailing 2` | 17, 45 | 58 | 29,146 | **heals** failed |
| | 21001 `msr` | `--ailing 2` | 45, 39 | 61 | 29,206 | **heals** failed |
| | 21002 `mbr` | `--beyond` | 39, 110 | 48 | 6,659 | passed |
| | 21003 `hybrid` | `--ailing 2` | about 100 | 70 | 28,185 | **heals** failed |
| `a110dfb` | 21001 | `--ailing 2` | 52, 932 | 61 | 23,172 | **heals** failed |
| | 21000 | `--ailing 2` | 399, 1,447 | 58 | 25,175 | **heals** failed, on a starved machine |
| | 21004 `local` | `--ailing 2` | 932, 544 | | | stopped unjudged, to spare the machine |
| | 21005 `rs` | `--beyond` | 1,447, 544 | 48 | 7,152 | passed |
| `9138fe3` | 21001 | `--ailing 2` | 50, 59 | 80 | 19,475 | passed; the longest wait to heal was 48 s |
| `4a82024` | 21003 | `--ailing 2` | 44, 227 | 74 | 16,249 | passed, 26 s |
| `f315a96` | 21104 `local` | | 195, 268 | 59 | 11,150 | passed, 17 s |
| `95382de` | 21000 | `--ailing 2` | 223, 152 | 77 | 13,556 | passed, 24 s |
| | 21107 `mbr` | `--beyond` | 128, 59 | 46 | 6,926 | passed |
| `8d66d79` | 21108 `hybrid` | | 52, 146 | 59 | 12,197 | passed, 32 s |

`8d66d79` changed the rule for stalled disks once more, so the rows above it do not show that rule. That is far fewer seeds than earlier checks had.

**A slow disk held repair up for over three minutes** (system). A disk at a sixteenth of the reference speed makes about 8 accesses a second.
Its node counted as `up`, took clients' writes, and was chosen as a target, where it installed one small batch in 5 to 20 s. As a helper it was
called hung and taken back up to 22 times in a round, which stopped jobs. `a110dfb` called such a node slow, which was not enough. It also had a starved
machine open 1,481 and 2,033 volumes in a run, against about 130 before at a lower load. `b831132` bounded that, and kept a stalled disk out.

**Members that are ahead of their group stop it** (system). Two members were killed, and the other three put on old copies. The fence and the
restore worked. Started again, the two never served, and the status was healthy with the warning `member-down`. Then two sound members were
restarted. The third became leader but could not vouch for them, and the group had no quorum with all five running, until the run ended three
minutes later. Clients got only errors. By reading, `Voucher.Covers` admits a log whose committed entries the group lacks. It has since been [mended](etcd-guard.md#members-that-are-ahead-of-their-group).

### From outside

`bench faults` does not try wrong clocks, hosts, reordered sites, S3 keys, bad stripes, slow PUTs or crash loops. It neither reads nor overwrites round a
rollback, allows the fence a minute where 30 s is promised, and meters repair only with no other fault. So a separate S3 client, which is not kept, recorded
16 more runs: 153 faults, 51,608 requests (3,849 errors) and 14,155 acknowledged changes. They ran at `fa48dd3` or `e6b6ee2`. One is the failure above. These held:

- **Rollbacks** of the catalog, the map and both: under load, with everything stopped, to the same copy twice, forward to the lost history, after recoding,
  and with a site down for the restore. The fence showed within 2 s of the members' start. Deleted keys came back, as documented.
  A restore that was killed part way did no harm, and none widened access.
- **A rollback that no token shows.** 200 objects outlasted the grace period and came back. Meanwhile the status was healthy, with the warning `unreferenced-data`.
- **A bad stripe** was mended when a holder returned. Another cost only its own object through 16 more deaths. Also at `8d66d79`.
- **A hung disk** left `up` in 2.8 s and was replaced, with PUT p99 at 2.9 s. With 29 hung, the status was unhealthy in 2.7 s. Also at `8d66d79`.
- With `dead_after` at 20 s, a node in a **crash loop** was replaced in 28 s, and one behind a **blinking link** in 43 s. Two silent deaths made a 60 MB PUT take 3.0 s.
- Slow, paused and restarted helpers sent no repair bytes between sites, by repair's own counter.
- Nine forms of host, reordered sites, a slow PUT under repair, and node files that were deleted, cut short, zeroed or swapped.
- Clocks 30 days and 2 days ahead, and 50 minutes behind. A first run failed with a site 2 days behind, which was the check's mistake: that is before its certificates begin.
- No `healthy` without a quorum, or with every fragment erased. `/healthz` still said 200 five seconds after the quorum was lost, and 503 at the next look, 10 s later.

Not checked: stolen certificates, forged entries, a full quota, external etcd, power cuts, `--rest 30s`, `--rate 400` and the planted bugs.

One more run ended after this was written. Seed 21001 with `--ailing 2`, which had failed before, passed at 7d518b7, after the last change to the rule for stalled
disks: 80 faults, 27,282 requests, no breach, and a longest heal of 77 s.

## The check of whole copies, shared stripes and overload (2027-01-05)

Someone who wrote none of the code checked it on real processes, one lab at a time, on a machine of 32 cores at a load of 70 to 900.
**It found a way to lose acknowledged objects, a revoked key that worked again, and a repair that missed its time limit.** No read gave a wrong byte or a stale version.

A separate S3 client, which is not kept, signed its own requests, never retried, and recorded every answer. It compared each body, range and ETag with what was sent, and each key's
history with real time. It failed a run if a write that was refused or torn was ever seen. Its clients overwrote, deleted, listed, raced to create, hung up, and sent parts side by side over two gateways.

| promise | how it was tried | at `6defd63` |
|---|---|---|
| 1 to 3, and lists and conditions agree with reads | Sites cut; disks failed, hung and erased; gateways, healers and etcd members killed and paused; everything killed during a repair. Then a site and two nodes erased, and every key read. Also with 20+4, at `b51f977`. | held |
| Small objects keep the tolerance | Ten of one object's twelve holders erased or failed at once, three times over, once for an object on three sites. Old disks under a site's holders. | held |
| A node that is only away costs time, and no data | Holders killed for longer than `dead_after`, while others lost their disks. | **lost data** (E). Coded objects held, with 20 away and 8 erased |
| Parts that share a stripe are independent | Parts sent again, torn and left out. Uploads aborted, also while they completed, and overwritten. Gateways killed, also during recoding. Grace periods of 10 s. | held |
| A failed disk is rebuilt | Eight at once, with no traffic. The status was unhealthy after 1.0 s, and every fragment read clean 1.4 s later. | held |
| Write-once reads keep promise 3 | Each write read at once at any gateway. A bucket made write-once, just after overwrites, while a site was cut off. | held |
| A revoked key dies in seconds | Revoked while a site was cut off or deaf, its member slow, or its gateways paused. | **broken** (F) |
| `SlowDown` changes nothing, and a client that leaves harms nothing | 12,970 refusals and 1,468 clients that left, on disks at a quarter of their speed, while two nodes died. | held |
| A rack's loss does not stop writes | At 79% full every gateway then wrote to four sites. Filled until it refused, the cluster still healed a rack of another site. | held |
| A group that went back gives errors | Three rollbacks of the catalog, two with no healers, two with new gateways. No `NoSuchKey`, no second winner of `If-None-Match`, and everything came back. | held |

That was 15 runs, 134 faults (many of several processes), 93,965 requests and 15,555 acknowledged changes. `bench faults` ran too:

| commit | seed | how | load | faults | requests | outcome |
|---|---|---|---|---:|---:|---|
| `6defd63` | 31004 `local` | `--local-parities 3 --tiny-steps --ailing 2` | 349, 397 | 68 | 33,097 | **heals** failed (G) |
| | 31002 `mbr` | `--beyond` | 397, 410 | 48 | 9,044 | passed |
| | 31000 `rs` | `--ailing 2` | 404, 509 | 79 | 26,116 | passed; the longest wait to heal was 40 s |
| `b51f977` | 31001 `msr` | `--tiny-steps` | 623, 322 | 65 | 27,793 | passed, 89 s |
| | 31003 `hybrid` | | 157, 114 | 62 | 13,596 | passed, 27 s |
| `73850f0` | 31004 | as before | 184, 132 | 68 | 32,459 | **heals** failed (G) |
| `a8f0e8f` | 31004 | as before | 136, 109 | 68 | 22,960 | passed, 68 s |

**E. Empty copies outvoted those that were away** (system). Store a small object, kill eleven of its holders, and start the twelfth on an empty disk. After 15 s start the eleven.
Within 10 s they had erased it. One flipped bit in the twelfth's copy did the same, with no disk lost. Twelve holders are out at once here, which is past the tolerance, and so no
round of `bench faults` comes near it. But the runbook says that a node which comes back with its disk is used again. It has been [mended](empty-witnesses.md): at `73850f0` nothing was lost
with one holder emptied, with ten, with the flipped bit, or with one site's three while the other sites had no gateways.

**F. A revoked key worked again when its site came back** (system). It died within 1.5 s in a site that was cut off. When the site rejoined, 25 s later, its gateways took the key for another second,
for writes too, in four tries of four. They believed their own member as soon as it had a leader, before it had caught up. `b51f977` mended that.

**G. Repair took over three minutes beside ailing disks** (system). In seed 31004 one site had a hung disk, a failed one and a slow one. The slow one stayed a target, where batches timed out, and 73 stripes
were still short, with a margin of 7 or more. The machine's load was not the cause: the other sites had finished. With `--tiny-steps` a batch is two stripes, so that disk had many syncs to make. The status blamed "processors or the network".
At `73850f0`, which had not aimed at this, the same round failed again, and differently. One job of 7 stripes ran for 163 s with no word in the log, no node counted as slow, and the status named no limit.
It had begun in the 2.5 s for which the healer took the hung node for "back", 25 s into its hang. Whether that or the slow disk held it is not shown.
The seed passed once repair [left slow targets](placement.md#a-target-that-turns-slow). Why a hung node was taken for back is still not explained.

Two runs were flagged by the client's own mistakes. One deleted the object that it was aiming at. The other took it for a breach that a restore brought back four uploads whose completion had lost
to an abort, which [recovery.md](../docs/recovery.md#limits) allows.

Not checked: power cuts, stolen certificates, wrong clocks, external etcd, promise 5 beyond the meter of `bench faults`, and the planted bugs.

### Again, after the last fixes

At `e0a1f91`, on new seeds, each run once, at a load of 13 to 313. **Ten runs broke no promise.** Eight were the separate client's: 72 faults, 51,567 requests and 7,931 acknowledged changes.

| what | profile | outcome |
|---|---|---|
| The four faults of E | `local` | Every object read back, and no copy was missing. |
| A key revoked in a cut site, which then rejoins; write-once reads | `local`, `hybrid` | No request that began over 2 s after the revocation had returned was served. No read was stale. |
| The first row of the table above, with parts | 10+3 | held |
| Twelve of a small object's 15 or 16 holders | `mbr` | held |
| 9,941 `SlowDown`s, and clients that left | `local` | held |
| A rack's loss at 80% full | `local` | held |
| A hung disk | `local` | The status was unhealthy after 2.8 s, and **after 12.4 s** if the whole site had just stalled for 8 s. No PUT took over 1.8 s. |
| `bench faults --seed 32004` | `local` | 63 faults and 16,774 requests passed. The longest wait to heal was 55 s. |
| `bench faults --seed 32001 --beyond` | `msr` | 46 faults and 8,377 requests passed. The fence took 1.2 s. |

The 12.4 s are the price of [patience with disks that are all slow](busy-or-sick.md#disks-that-are-all-slow), which can reach 30 s.
These are few seeds. Not repeated here: `rs`, 20+4, `--tiny-steps`, idle failed disks, recoding, and the rollbacks with no healers.

## The check of re-forming, restores and the operator's commands (2027-01-05)

Someone who wrote none of the code recorded boto3 clients, which never retried, on real processes at a load of 90 to 1,100. The recorder is not kept.
**It found two faults, both in restores, and both are mended.** No read gave a wrong byte. An order had to explain each key's answers, but for what
[recovery.md](../docs/recovery.md#limits) allows in the lost time. Every run but the short ones for H and I ended by erasing a site and two nodes, and reading every key.

| commit | seeds | runs | faults | requests | acknowledged changes | outcome |
|---|---|---:|---:|---:|---:|---|
| `fce5573` | 41001-41010, and H alone | 11 | 93 | 63,104 | 17,963 | **H** |
| `0d0ee58` | 42001-42004 | 4 | 37 | 31,143 | 8,740 | H again |
| three branches, before their merge | 43001-43003, 43011 | 4 | 22 | 23,996 | 5,346 | showed the sign of I |
| `ae3efac` | H's four again, 44001-44003, and I alone | 8 | 67 | 73,509 | 18,682 | H is gone; **I** |
| `2dca367` | 45000-45005 | 6 | 61 | 71,404 | 18,846 | held |
| `2753444` | 46006-46018 | 13 | 97 | 48,823 | 14,063 | held; I is gone |
| `c8742d8` | 46112, 46114: salvage and `rs` alone, once installs needed an order | 2 | 14 | 11,169 | 3,645 | held |

A fault is one command, often against many processes. Seeds 41006 and 43001 stopped early, by mistakes of the check's own. The runs at `2dca367` and `2753444` have each of these at least once:

| promise | how it was tried |
|---|---|
| Re-forming | A site and more lost under load, with survivors that were 5 s behind. The command was killed. The old majority ran alone for 8 s, and acknowledged nothing. |
| Restores, backups and rollbacks | From scheduled backups, while gateways died. The command was killed, and three nodes died under it. Old copies of the catalog and the map, with `rs`, also with no healers. |
| Seating | A member was killed meanwhile, and two more after. |
| Bundles | A build that bundles after 15 s, under parts, copies and deletes, with a grace period of 5 s. With a reference dropped from each bundle, the run lost objects and said so. |
| Salvage | Twenty nodes away past `dead_after` and four erased, then killed again as they returned. With salvage disabled, the run lost an object and said so. |
| The soft limit, recoding, 20+4 and `rs` in tiny steps | Each under load and faults. |
| One budget for each link | On the meter, while gateways were killed and paused: at most 1.02 of it in any 10 s. |
| Pause, limit and maintenance | While leaders changed. Repair used 0.99 of its limit. A rack and a site were stopped with no failed request and no rebuild. Both gave way to danger. |
| `apply` | Three at once, killed, refused, missed by a cut site, and then the map was erased. |
| Narrow keys, public buckets, write-once, quotas | Nineteen forbidden requests, over and over, through a cut site and a re-forming from a member that had missed the revocations. A quota was passed for 1.7 s while gateways died. |
| Usage and the access log | At `2753444`, each of those runs ended with usage equal to the listing, and an entry for each acknowledged change. |

**H. An empty version that lost was left with no owner** (system). A restore neither kept it nor set it aside. The next restore put it back, over a delete that no
fault had touched. In one re-forming it was the acknowledged version, and a refused write took its place. It is [set aside now](out-of-trouble.md#an-empty-version-that-lost).

**I. A restore made write-once buckets look ordinary** (system). With several catalog groups, the first one's record was rebuilt from copies which said that the setting was still spreading.
It was still enforced, but `bucket list` denied it and later backups left it out. After a restore of all groups from such a backup, the objects could be deleted.

Two warnings can follow a restore although nothing is missing: `unreferenced-data`, for slots that moved in the map's lost time, and `unreferenced-objects`, for
the trace of a multipart object that was replaced or deleted. We take that one to be half freed, but have not shown it.

The rows of [changed-tests.md](changed-tests.md) from `1c10d6a` to `2753444` were read against their diffs, and each test is as strict as before.

Not checked: power cuts, wrong clocks, stolen certificates, external etcd, CORS, upgrades, promise 5's factor, `bench faults` itself, and, but for those two runs, anything after `2753444`.

## The check of release 0.1.0 (2027-01-05)

Someone who wrote none of the code listed the promises again, and repeated that check at `ba6b4c2` on new seeds, each once. Up to seven labs shared one machine, at a load of 200 to 1,000.
**No read gave a wrong byte and no data was lost, but three runs were flagged. One of them, J, is a fault of the system that has since been mended in part.**

| commit | seeds | how | runs | faults | requests | acknowledged changes | outcome |
|---|---|---|---:|---:|---:|---:|---|
| `ba6b4c2` | 47000-47018 | all the scenarios above | 19 | 149 | 112,039 | 31,245 | 47002: **K** |
| `ba6b4c2` | 47019-47022 | an upgrade, CORS, revocations, and restores again | 4 | 84 | 49,023 | 10,455 | 47020: **L**; 47022: **J** |
| `ba6b4c2` | 47100-47107 | `bench faults`: each profile, two `--beyond`, one `--rest 30s` | 8 | 460 | 150,321 | 32,333 | held; 99 s at most to heal |
| `cbd8cb0` | 48000, 48002, 48016, 48018 | re-forming, restores, `apply` and I, once folders were synced | 4 | 30 | 22,904 | 5,554 | held |

| new scenario | how it was tried |
|---|---|
| An upgrade | From a build of `345e2b9`, by the guide: 28 racks under maintenance, four of them away past `dead_after`, then gateways, healers and members. None of 16,354 requests failed, and nothing was rebuilt. The builds differ little, and neither knew its commit. |
| CORS | The rules changed while a site was cut and gateways were paused. They outlived a killed site and a restore, and never opened a private bucket. |
| Revocations | A write-once object, which needs no quorum, was read by a presigned URL and in public at every gateway. With a site cut off, the last read began 0.5 s after the command that forbade it. |

**J. A merge into a sound group made a refused write current** (system). Two writers raced with `If-None-Match: *`, and were answered about 0.1 s before `restore --no-backup --group` paused the group.
Afterwards a read gave the one that had got 412. By the code, a refused write is released in the background, so the restore found it whole and undecided, and the write that began later wins.
The winner was set aside. [recovery.md](../docs/recovery.md#limits) allows that in the time that was lost, but here none was. A write-once bucket keeps its record first, and so is spared.
It was mended afterwards, in the gateway: a client hears a refusal only once the release is in the catalog, and otherwise gets 503. The check proposed that a paused group never give up a record instead.
But a short rollback looks just the same, and there the later write was acknowledged. `TestAWriteThatLosesItsCommitIsReleased` no longer waits for the release, although the old code usually won that race. `TestARefusalThatCannotBeRecordedIsNotReported` has the 503.
A reading of that mend found two more ways. A refused completion of an upload was still taken for an object, which is mended too. **One was left:** a conditional write whose client heard 503, or nothing,
could still displace the winner. Fragments do not record the condition, so the restore could not tell it from a lost write. It has since been [mended](bug-restore-group-conditional.md).

**K. Three dead nodes stopped a restore** (a limit). It asked for `--accept-loss`, and went on once they were started. An experiment showed that they alone do not stop it. They do if one site has already freed
an object that was deleted after the backup. recovery.md allowed the stop, and now names this cause. That run then ended early, by the check's own mistake: a restore that it killed had already opened the group, and it took
"no etcd group is empty or behind" for a failure. It now asks with `--dry-run` after each kill, and still demands health, service and every key. Seeds 47022 and 48002 used that form, which nobody else has read.

**L. A site that was cut off kept old CORS rules** until it was back, 12 s later, where s3.md said about a second. The rules give no access. The sentence was changed, and the system was not.

The last rows of [changed-tests.md](changed-tests.md) were read against their diffs. "A volume's first write" was less strict, and the test had not simply been wrong. Its second form was read too, and keeps the old workload.
The row on a site in maintenance named a bound that no test has any more, and was corrected. The others are as strict.

Not checked from outside: stolen certificates (the seven tests of a stolen node and of orders were run, and passed), power cuts, wrong clocks, external etcd, a real browser, the package, and promise 5's factor for more than one node.

## What failed, and why

In `bench faults`, one failure was the system's fault, and three were the checker's. Each replacement kept the seeds,
the schedule, the workload and the limits.

**A. The search ran out of time** (checker). A stall leaves dozens of requests on the hottest key overlapping, and
porcupine is exponential in that. An undecided key counts as a breach, so nothing passed unseen. The limit stayed at a
minute, and the history is now simplified first, in ways that keep the verdict. Dropping requests that contain an
equivalent one took the worst key from over 60 s to 7.4 s, and still failed at 400 requests a second. Folding each put
with its reads took every recorded hot key under 0.8 s, and all had an order. `TestSimplifyingChangesNoVerdict`
compares with the plain search on 20,000 random histories. For the runs at 400 a second only the hottest keys' records
were kept, so two `once/` keys that timed out there were never decided.

**B. A full site refused writes** (checker). It took a full site for one that is out, and demanded three-site writes.
The runbook says that the smallest site sets the capacity, and the answer was a prompt 507 that said so. The check now
demands that 507. Seeds 4, 1018, 1022, 1039, 1041 and 1050 pass.

**C. A node that kept restarting never scrubbed** (system). In seed 1030 rot was still on a disk after 25 s. The scrub
slept 10 s before each pass, the first included, and the node had been restarted three times. It now sleeps 1 s.
The seed passes.

**D. The checker went past the tolerance without knowing** (checker). In seeds 3004 and 4020 a key could not be read
with a site and two nodes down. The logs show a third loss: a flipped bit that the scrub had not reached after 18 s and
23 s. The answers were explicit errors. In 4013 such rot was still there at the end. The wrong guess was that the scrub
takes one round at most: it yields to repair, and no document gives it a deadline. Now a round has not healed until a
copy of the disk reads clean, within the same three minutes. That is a new demand on the scrub. Seeds 3004 and 4020 pass.

For operators, D means that **`healthy` says nothing about rot that the scrub has not reached**. At the default 10 MB a
second, one pass over 15 TB takes 17 days.

## Planted bugs

`go test -tags planted -v ./test/planted` takes 6 to 8 minutes, and caught all six, last at `4885e7f`.

| bug | caught by | which said |
|---|---|---|
| acknowledgement before the last fragment | `TestNoWriteIsAcknowledgedWithoutItsLastFragment` | writes were acknowledged with a node dead |
| missing fsync | `TestPowerCutAtEveryStep` | a confirmed fragment is gone |
| stale catalog read | `bench faults` | no order explains `hot/00`: put v27, put v73, and 0.45 s later a head of v27 |
| repair without the seal | `TestAPausedGatewayWakesAtEachStageOfARepair` | acknowledged, but position 0 does not have it |
| install without verification | `TestARepairGoesRoundAHelperThatComputesWrongly` | position 0 is wrong |
| reclaim of a live stripe | `bench faults` | `new/00063` cannot be read |

The last at first gave only "does not heal", since the run stopped there. A stuck run now reads every key before it ends.
Nobody has shown that random faults would catch the first, fourth and fifth. They need a forced moment, or a liar.

## The check after J's mend (2027-01-05)

| commit | seeds | how | runs | faults | requests | acknowledged changes | outcome |
|---|---|---|---:|---:|---:|---:|---|
| `af7c6d7` | 47022, 49000-49002 | restores twice, re-forming, access | 4 | 44 | 47,991 | 10,278 | held |
| `af7c6d7`, `0bfcd2a` | 49011 | six writes that must lose, then a merge into the sound group | 2 | 4 | 192 | 96 | two displaced the winner, then **one** |
| `0bfcd2a` | 49003 | restores | 1 | 12 | 13,295 | 3,224 | held |

A seed does not fix timing, so 47022 alone proves little, and someone who wrote none of the code forced each case: a PUT that got 412 or 400 stayed out, a completion that got 412 came back
(if any bucket was write-once) until `0bfcd2a`, and **a conditional PUT that got 503 still displaces the winner**. A first form of that experiment (49010) never reached those cases and is not counted;
the check's change under K was read, and is as strict.

## The check of the fixes to 0.1.0's known bugs (2027-01-05)

Someone who wrote none of the fixes sharpened both checks, and ran them on real processes while the fixes were being made, at a load of up to 190 on 32 cores.
Nothing was excused. Each seed was new and ran once, but for seed 8, which is the one in CI. Every run is listed.
**Since verdicts are stored, no run has lost data or given a wrong answer.** One was flagged, by the check's own mistake. Each earlier breach was of a known bug whose fix that build lacked. These are few seeds, and some scenarios last ran before verdicts.

**What the checks learned.** A second person read these changes, and found nothing weakened.

- The [outside check](../test/outside/check/README.md) races copies onto the same key with overwrites and deletes, and sends the malformed and odd requests of the known bugs.
  It now fails if a restore undoes a delete or an abort (`revived`). It has 43 doctored histories, up from 33.
- `bench faults` has `--copies`, `--merge` and `--partial`. They are off by default, so the seeds in CI keep their faults and requests.
- The outside check has two more scenarios. In `alive`, what fails still answers. In `stale`, commands run from an older copy of the operator's folder.

Builds A, B and C were trial merges of fixes under way. A had the first fixes of the gateway, the members and the healer, and `9f79f5b`. B had the node's too (`e6ab4b3`), but not `9f79f5b`.
C also had the restore's (`c266aa4`) and the one judgement of a change (`e0c5feb`). None of the three stored verdicts. The builds that are named by a commit do.

| build | what | seed | profile | faults | requests | acknowledged writes | outcome |
|---|---|---:|---|---:|---:|---:|---|
| 0.1.0 | `full` | 50001 | local | 2 | 5,779 | 719 | **broken** (answers, bytes, listing, order, refused): as it should: `self_copy_undoes_writes`, `put_of_unstated_length`, `quoted_star_overwrites`, `listing_mangles_keys`, `complete_blames_repeated_part` |
| 0.1.0 | `bench faults --rounds 1 --copies --merge` | 50002 | mbr | 14 | 4,951 | 988 | **broken**: as it should: `self_copy_undoes_writes` |
| 0.1.0 | `bench faults --rounds 0 --partial 2` | 50004 | local | 12 | 5,922 | 1,278 | passed, and should not have; see below |
| 0.1.0 | `bench faults --rounds 0 --partial 2` | 50009 | local | 12 | 5,293 | 1,178 | the same |
| 0.1.0 | `bench faults --rounds 0 --partial 2` | 50014 | local | 14 | 16,438 | 3,332 | **broken**: as it should: `hung_member_disk`, `healerless_site_stops_writes` |
| 0.1.0 | `stale` | 51005 | msr | 3 | 12,786 | 1,921 | **broken** (answers, bytes, listing, merge, order, refused): the bugs of the first row, and a merge's; whether the older folder added any was not worked out |
| A | `halves` | 51002 | hybrid | 6 | 11,202 | 1,827 | held |
| A | `stale` | 51003 | rs | 3 | 12,547 | 1,883 | held |
| A | `storm` | 51004 | mbr | 57 | 14,741 | 2,308 | held |
| A | `alive` | 51001 | local | 10 | 56,277 | 9,508 | **broken** (heals, survives): `folder_away`, not yet fixed: five objects were lost |
| A | `bench faults --rounds 1 --partial 2 --copies` | 51006 | msr | 18 | 11,765 | 2,733 | held |
| A | `merge` | 51007 | msr | 7 | 16,346 | 2,150 | **broken** (merge): `merge_revives_conditional_loser`, not yet fixed; also for a copy onto itself that got 503 |
| B | `alive` | 52001 | msr | 15 | 15,176 | 2,463 | held |
| B | `drain` | 51008 | hybrid | 6 | 14,726 | 2,410 | **broken** (drain): `drain_too_few_nodes`, not yet fixed |
| B | `maintenance` | 51009 | local | 5 | 16,608 | 2,681 | held |
| B | `restore` | 51010 | local | 7 | 14,481 | 1,750 | **broken** (after-loss, revived, write-once): no verdicts yet: `deletes_return`, `restore_picks_wrong_write`, `write_once_loser_restored` |
| C | `drain` | 54002 | local | 8 | 5,515 | 889 | held |
| C | `merge` | 54001 | hybrid | 7 | 16,327 | 2,092 | held |
| C | `bench faults --rounds 2 --merge --copies` | 54004 | local | 23 | 9,670 | 1,906 | held |
| C | `medley` | 54003 | local | 23 | 21,832 | 3,334 | held |
| C | `rollback` | 54005 | hybrid | 9 | 12,136 | 1,715 | **broken** (after-loss, revived): no verdicts yet: `deletes_return`, `restore_picks_wrong_write` |
| C | `reform` | 54006 | hybrid | 5 | 11,093 | 1,368 | **broken** (after-loss, revived): no verdicts yet: `deletes_return`, `restore_picks_wrong_write` |
| C | `bench faults --rate 50 --rounds 0 --partial 2 --copies --merge` | 8 | local | 14 | 7,983 | 1,846 | held |
| C | `blink` | 54007 | mbr | 6 | 4,393 | 575 | **broken** (after-loss, revived): no verdicts yet: `deletes_return`, `restore_picks_wrong_write` |
| C | `refusal` | 54008 | hybrid | 4 | 9,727 | 731 | held |
| C | `away` | 54009 | hybrid | 7 | 14,190 | 2,296 | held |
| C | `bench faults --rate 50 --rounds 0 --partial 2 --copies --merge` | 8 | local | 14 | 6,148 | 1,360 | held |
| C | `access` | 54010 | local | 9 | 18,490 | 2,820 | held |
| C | `full` | 54012 | rs | 2 | 6,855 | 939 | held |
| C | `recode` | 54011 | local | 8 | 14,480 | 2,325 | held |
| C | `traffic` | 54013 | mbr | 3 | 304 | 99 | held |
| C | `maintenance` | 54014 | rs | 5 | 16,849 | 2,776 | held |
| C | `storm` | 54015 | local | 58 | 18,393 | 2,555 | held |
| `6c89eb6` | `restore` | 56001 | msr | 5 | 13,309 | 1,951 | held |
| `6c89eb6` | `merge` | 56002 | local | 7 | 15,705 | 1,859 | held |
| `6c89eb6` | `reform` | 56003 | mbr | 5 | 12,545 | 1,342 | held |
| `6c89eb6` | `rollback` | 56004 | local | 7 | 12,427 | 1,479 | held |
| `6c89eb6` | `blink` | 56005 | rs | 6 | 4,532 | 509 | held |
| `6c89eb6` | `full` | 56011 | local | 2 | 6,776 | 846 | held |
| `6c89eb6` | `medley` | 56008 | hybrid | 30 | 21,711 | 3,277 | held |
| `6c89eb6` | `bench faults --rate 50 --rounds 0 --partial 2 --copies --merge` | 8 | local | 14 | 6,050 | 1,382 | held |
| `6c89eb6` | `drain` | 56009 | hybrid | 8 | 4,917 | 805 | held |
| `6c89eb6` | `halves` | 56007 | hybrid | 8 | 13,010 | 2,167 | held |
| `6c89eb6` | `maintenance` | 56010 | rs | 5 | 15,958 | 2,537 | held |
| `6c89eb6` | `storm` | 56014 | mbr | 28 | 15,555 | 1,958 | held |
| `6c89eb6` | `bench faults --rate 50 --rounds 0 --partial 2 --copies --merge` | 8 | local | 14 | 6,029 | 1,309 | held |
| `6c89eb6` | `alive` | 56012 | rs | 15 | 14,873 | 2,367 | held |
| `6c89eb6` | `stale` | 56013 | rs | 3 | 11,611 | 1,751 | held |
| `f0db349` | `bench faults --rounds 2 --copies --merge` | 56015 | rs | 25 | 9,898 | 1,874 | held |
| `f0db349` | `restore` | 57002 | mbr | 4 | 13,163 | 1,702 | held |
| `f0db349` | `bench faults --beyond --copies` | 56016 | msr | 48 | 12,287 | 2,169 | held |
| `f0db349` | `rollback` | 57005 | mbr | 9 | 13,832 | 1,798 | held |
| `f0db349` | `reform` | 57008 | mbr | 5 | 11,609 | 1,318 | held |
| `825c253` | `merge` | 58001 | rs | 7 | 16,330 | 1,898 | held |
| `825c253` | `restore` | 58005 | hybrid | 6 | 13,918 | 1,436 | held |
| `825c253` | `blink` | 58007 | local | 6 | 4,370 | 516 | held |
| `825c253` | `medley` | 58003 | local | 24 | 23,995 | 2,833 | held |
| `825c253` | `rollback` | 58004 | local | 10 | 14,145 | 1,645 | held |
| `825c253` | `storm` | 58011 | msr | 51 | 20,849 | 2,924 | held |
| `3755584` | `merge` | 59003 | mbr | 7 | 15,158 | 1,875 | held |
| `3755584` | `storm` | 59002 | local | 58 | 17,673 | 2,506 | held |
| `3755584` | `restore` | 59005 | rs | 5 | 28,304 | 2,292 | **broken** (service): the check's own mistake; see below |
| `3755584` | `blink` | 59006 | hybrid | 6 | 4,214 | 541 | held |

**The first form of `--partial` was too weak**, and passed twice on 0.1.0. Its nodes died while the healer's last word was still fresh, and its members hung under writes, which shows a hang by luck.
It now waits 6 s, hangs members while no client writes, and demands eight coded writes at once. Its read-only disks still do not fail on 0.1.0, which notices them after 30 s in a lab of this size.

**`restore 59005` was flagged for service**, and was not run again. Its only catalog group was restored twice with no backup, so the buckets [refused overwrites until confirmed](../docs/recovery.md).
The probe of service always writes the same key, and runs before the confirmation. The first time it created the key, and the second time it got 403 for 90 s. No other check failed.
The probe should write a new key each time. It does so since the check below.

Not run since verdicts: `access`, `away`, `recode`, `refusal` and `traffic`. Not checked at all: power cuts, wrong clocks, stolen certificates, quotas, upgrades, three-site clusters, wider shapes, and the planted bugs.

## The check of the last open bugs' fixes (2027-01-05)

Someone who wrote none of the fixes ran both checks while they were being made, at a load of up to 420 on 32 cores. Nothing was excused, each seed was new and ran once, and every run is listed.
**No run lost data or gave wrong bytes.** Two were flagged, and are explained below the table.

**What the checks learned.** A second person read these changes, and found nothing weakened. The outside check still catches its 43 doctored histories.

- The history of `restore 59005` bears its diagnosis out: the probe got 403 only for overwrites, and only before the confirmation. It now writes a new key each time. After `bucket confirm`, an overwrite is demanded too.
- A fence has the 30 s that are promised, where `bench faults` allowed 60 and the outside check 45.
- Every run ends by comparing the peak memory of each running node and gateway with its setting. `--shape` gives three to six sites, and wider codes.
- There are eight more scenarios. `ranges` reads and copies ranges with nodes down, after repair, recoding and a restore, and `upgrade` does so through an upgrade from a build of `e9ed699`.
  `twice` loses the catalog three times, and `removal` takes healers and gateways out. `flood` overloads slow disks, and `crumbs` meters the repair of small coded objects.
  `manners` and `calm` check promises that the frozen list marks "no": limits, dates, quotas, ports, scheduled backups, needless repair, pauses and the links' budget.

`d2b93ec` has none of the fixes. Build D was a trial merge of the first of them (`f5cefdc`, `63efe01`, `92bd4cc` and `abc4d68`).

| build | what | seed | profile | faults | requests | acknowledged writes | outcome |
|---|---|---:|---|---:|---:|---:|---|
| `d2b93ec` | `ranges` | 60009 | local | 13 | 26,374 | 2,850 | held |
| `d2b93ec` | `access` | 60001 | local | 7 | 16,155 | 2,414 | held |
| `d2b93ec` | `away` | 60002 | local | 7 | 12,193 | 1,788 | held |
| `d2b93ec` | `upgrade` | 60010 | local | 88 | 36,650 | 2,894 | **broken** (buckets): four empty buckets were gone after a restore; see below |
| `d2b93ec` | `manners` | 60011 | local | 2 | 16,523 | 2,413 | **broken** (limits): the check's own mistake; see below |
| `d2b93ec` | `recode` | 60003 | hybrid | 8 | 14,671 | 2,128 | held |
| `d2b93ec` | `calm` | 60012 | local | 11 | 304 | 99 | held |
| `d2b93ec` | `removal` | 60013 | local | 9 | 23,929 | 3,839 | held |
| `d2b93ec` | `refusal` | 60004 | local | 4 | 8,667 | 715 | held |
| `d2b93ec` | `flood` | 60014 | local | 3 | 19,970 | 2,144 | held: the slowest write took 16 s |
| `d2b93ec` | `traffic` | 60005 | local | 5 | 304 | 99 | held |
| D | `ranges` | 60029 | local | 13 | 23,584 | 2,463 | held |
| D | `upgrade` | 60030 | msr | 82 | 33,059 | 2,693 | held |
| `d2b93ec` | `medley` | 60006 | msr | 49 | 24,181 | 3,380 | held |
| D | `twice` | 60031 | | | | | cut off in its third round to free the machine, so not judged to its end |
| `c68fba8` | `reform` | 60007 | rs | 4 | 13,625 | 1,406 | held |
| `c68fba8` | `twice` | 60040 | local | 5 | 33,150 | 3,883 | held |
| `c68fba8` | `full` | 60035 | local | 2 | 6,695 | 906 | held |
| `c68fba8` | `rollback` | 60042 | local | 9 | 13,372 | 1,572 | held |
| `c68fba8` | `storm --shape three-sites` | 60033 | rs | 38 | 10,796 | 1,439 | held |
| `c68fba8` | `crumbs` | 60032 | mbr | 2 | 24,023 | 8,003 | held: 1.011 bytes crossed for each one rebuilt, at 20 kB |
| `c68fba8` | `merge --shape all-coded` | 60038 | mbr | 7 | 13,118 | 1,729 | held |
| `c68fba8` | `blink` | 60043 | hybrid | 6 | 4,476 | 529 | held |
| `c68fba8` | `bench faults --beyond --copies` | 60026 | msr | 46 | 10,159 | 1,814 | held |
| `c68fba8` | `restore --shape three-sites` | 60036 | rs | 1 | 2,070 | 399 | proves nothing: the check tried to kill eight of six gateways, and is mended |
| `c68fba8` | `upgrade` | 60041 | rs | 92 | 34,737 | 2,818 | held |
| `c68fba8` | `removal` | 60044 | local | 9 | 22,640 | 3,747 | held |
| `c68fba8` | `bench faults --beyond --rounds 1 --rate 50 --json` | 60058 | hybrid | 14 | 2,557 | 524 | held: fenced after 1.5 s |
| `c68fba8` | `restore --shape three-sites` | 60059 | local | 3 | 11,288 | 1,402 | held |
| `c68fba8` | `ranges --shape five-sites` | 60039 | local | 13 | 25,425 | 2,543 | held |

**In `upgrade 60010`, four empty buckets gave `NoSuchBucket` after a restore with no backup.** They had been made seconds before the catalog was erased, and that was acknowledged. No object was lost.
It is one of a restore's [limits](../docs/recovery.md#limits), and it is not mended. The older scenarios never met it, since their clients make no buckets before a loss. The new ones now do the same.

**In `manners 60011`, a PUT that announced over 5 GiB got no answer in 20 s.** The check had sent none of its body, and a gateway reads the first kilobytes before it looks at a request. It now sends 64 KiB.

Not checked from outside: power cuts, wrong clocks, stolen certificates, forged fragments, a replaced first S3 key, the grace period, seating members elsewhere, and the order of repair.

## The check with faults in a stream (2027-01-06)

Someone who wrote none of the code ran both checks at `20479fb`, at a load of up to 280 on 32 cores. Nothing was excused, each seed was new and ran once, and every run is listed.
**No run lost data or gave a wrong answer. Service failed in three ways, each when one site answered but took no writes.** These are few runs.

**What the check learned.** It has three more scenarios. In `churn` faults overlap for 100 s with no wait for healing, and processes also run out of file descriptors. `brim` does that on disks that stay all but full.
In `patient`, slow uploads outlast repair, and slow downloads outlast recoding, one of them of an object of 258 parts. Each ends by reading the nodes' files, which must hold every fragment where `explain` says, and no garbage.
The rows in plain type used the check's clients and judge, with scenarios that are not kept. Those with full file systems gave each node a tmpfs of 40 MB, which takes root.

| what | seed | profile | faults | requests | acknowledged writes | outcome |
|---|---:|---|---:|---:|---:|---|
| `flood` | 70001 | msr | 3 | 21,099 | 5,892 | held: the slowest write took 3.5 s, and none was refused |
| `churn` | 70020 | local | 64 | 18,772 | 2,982 | held |
| full file systems, with garbage freed at once | 70024 | local | 20 | 12,188 | 1,719 | held |
| `brim` | 70021 | local | 44 | 7,933 | 1,035 | held |
| full file systems, with the default `reclaim_after` | 70025 | local | 9 | 448 | 83 | **broken** (full): **M** |
| `patient` | 70022 | msr | 14 | 30,034 | 4,763 | held |
| `bench faults` | 70101 | msr | 61 | 19,571 | 4,152 | held: 57 s at most to heal |
| read-only disks in one site | 70026 | local | 4 | 634 | 127 | **broken** (service): **N** |
| `churn --shape six-sites` | 70031 | rs | 53 | 20,195 | 3,153 | **broken** (disks): the check's own mistake; see below |
| six ways for a site to half work | 70027 | local | 10 | 646 | 158 | **broken** (service): **O**, and N for nodes out of file descriptors. Hung disks, slow nodes and starved healers held |
| starved gateways | 70028 | local | 5 | 280 | 75 | **broken** (service): O |

**M. With one site's file systems full, every delete got 503** (system). It took 9 s, and the delete was made all the same. Verdicts go to four-site volumes whatever is full, and that site's nodes had no byte left for them.
All 24 deletes failed, and all 16 passed with room. Where garbage is freed at once, that makes room and hides it.

**N. Five read-only disks in one site stopped coded writes in every site** (system), with 507 and `archive-full`. With the same five nodes killed, writes went to three sites. A healer lists a broken disk as a full one, so its site never counted as out.
With all 16 read-only, small writes and deletes failed too.

**O. Gateways that reached none of their nodes stopped writes and deletes in every site** (system), and the status was healthy. Both of one site's were out of file descriptors when its nodes restarted.
They still answered probes, and passed on their healer's word that all was well. With those gateways killed, or only one starved, every request succeeded.

**In `churn 70031` the disks held one small stripe too many.** The history has just one part that was acknowledged in a bucket which was then deleted. No client can abort such an upload, and gateways do so only every ten minutes.
The check now allows a stripe for each such part, which is one in that history. The seed was not run again, nor was any other in that form.

Not checked: the older scenarios but `flood`, a second seed of `bench faults`, power cuts, wrong clocks, stolen certificates, upgrades, and the order of repair.

## The check of the fixes for sites that half work (2027-01-06)

Someone who wrote none of the fixes ran the outside check, unchanged, at a load of up to 200 on 32 cores. Nothing was excused, each seed was new and ran once, and every run is listed.
**No run broke a promise.** These are few runs. Build E was a trial merge of `cafe722` and `bbcf7b1`.

| build | what | seed | profile | faults | requests | acknowledged writes | outcome |
|---|---|---:|---|---:|---:|---:|---|
| E | `restore` | 71001 | local | 7 | 16,077 | 1,894 | held |
| `51683ef` | `rollback` | 71002 | local | 10 | 15,002 | 1,957 | held |
| `51683ef` | `medley` | 71003 | local | 39 | 15,901 | 2,261 | held |
| `8b96524` | `storm` | 71006 | local | 39 | 12,082 | 1,509 | held |
| `8b96524` | `upgrade` | 71011 | mbr | 89 | 32,054 | 2,389 | held: it was stopped during its clean-up, and its saved history was judged with `--again` |

Not checked: the other scenarios, `bench faults`, power cuts, wrong clocks, stolen certificates, and the order of repair.

## The check of dates, checksums and uploads (2027-01-06)

Someone who wrote none of the code ran both checks while the last open bugs were being fixed, at a load of up to 430 on 32 cores. `--excuse` was never given, each seed was new and ran once, and every run is listed.
**No run lost data or gave wrong bytes. Two small bugs were new, and all four that were open at `986c76e` showed.** Each of the six was then fixed, and its case held on a new seed. Every scenario ran, but most only once, and some before the last fixes.

**What the check learned.** From 72003 on it compares two more headers, the SHA-256 and `Last-Modified` of each read, and lists parts and uploads. It has 53 doctored histories, and four more scenarios.
`moments` makes buckets again under preflights, repeats completions under overwrites (from 72016 on), and writes and deletes keys during a slow commit. `absent` restores the map while a site's nodes are off.
`resumed` completes uploads with checksums after a restore, and `crowded` fills real file systems with other files. The rows in plain type used scenarios that are not kept. `986c76e` has none of the fixes.

| build | what | seed | profile | faults | requests | acknowledged writes | outcome |
|---|---|---:|---|---:|---:|---:|---|
| `986c76e` | `alive` | 72001 | mbr | 15 | 13,603 | 2,140 | held |
| `986c76e` | `halves` | 72002 | hybrid | 9 | 10,551 | 1,721 | held |
| `986c76e` | `full` | 72003 | hybrid | 2 | 7,047 | 875 | held |
| `986c76e` | `drain` | 72004 | msr | 10 | 6,189 | 968 | held |
| `986c76e` | `maintenance` | 72005 | msr | 5 | 16,030 | 2,560 | **broken** (maintenance): **P** |
| `986c76e` | `moments` | 72006 | local | 3 | 9,129 | 1,691 | **broken** (buckets, dates): two open bugs; see below |
| `986c76e` | repeated completions | 72007 | local | 1 | 272 | 67 | **broken** (answers, listing): P. The listing was the script's own mistake: it wrote where the judge did not see |
| `986c76e` | `absent` | 72008 | local | 3 | 4,130 | 653 | **broken** (disowned): an open bug; see below |
| `986c76e` | `manners` | 72009 | local | 3 | 13,106 | 1,761 | held: but see **Q** |
| `986c76e` | `merge` | 72010 | rs | 7 | 18,046 | 2,136 | held |
| `0c9d635` | `reform` | 72011 | local | 5 | 13,874 | 1,623 | held: but see Q |
| `0c9d635` | `traffic` | 72012 | mbr | 3 | 304 | 99 | held |
| `0c9d635` | `churn` | 72013 | local | 66 | 12,414 | 1,913 | held |
| `45d2cc8` | `absent` | 72014 | local | 3 | 4,310 | 694 | held: no byte crossed a link |
| `45d2cc8` | `resumed` | 72015 | rs | 4 | 10,687 | 1,366 | held: but see Q |
| `0d18184` | `moments` | 72016 | local | 3 | 11,628 | 2,179 | held |
| `0d18184` | `upgrade` | 72017 | local | 96 | 32,425 | 2,429 | **broken** (dates): a limit of restores; see below |
| `6499e7c` | PUTs with checksums as the catalog is lost | 72018 | local | 3 | 308 | 77 | **broken** (bytes): Q |
| `6499e7c` | `restore` | 72019 | msr | 6 | 17,766 | 1,838 | held |
| `6499e7c` | `blink` | 72020 | local | 6 | 5,456 | 613 | held |
| `6499e7c` | `full` | 72021 | local | 2 | 6,837 | 836 | held |
| `6499e7c` | `access` | 72022 | rs | 7 | 19,141 | 2,858 | held |
| `6499e7c` | `recode` | 72023 | msr | 8 | 14,454 | 2,014 | held |
| `6499e7c` | `removal` | 72024 | mbr | 9 | 22,754 | 3,573 | held |
| `6499e7c` | `calm` | 72025 | mbr | 13 | 304 | 99 | held |
| `364020f` | `crowded` | 72026 | local | 6 | 3,428 | 348 | **broken** (full): an open bug; see below |
| `2e5fbf6` | `storm --shape three-sites` | 72027 | msr | 45 | 10,025 | 1,311 | held |
| `2e5fbf6` | PUTs with checksums as the catalog is lost | 72028 | local | 3 | 310 | 77 | held |
| `2e5fbf6` | `rollback` | 72029 | msr | 9 | 17,002 | 1,782 | held |
| `2e5fbf6` | `bench faults --copies --partial 1 --merge` | 72030 | rs | 70 | 39,603 | 7,392 | held: 29 s at most to heal |
| `af355db` | `crowded` | 72031 | hybrid | 6 | 3,063 | 266 | held |
| `af355db` | `full` | 72032 | mbr | 2 | 7,455 | 1,030 | held |
| `af355db` | `drain` | 72033 | local | 10 | 6,286 | 953 | held |
| `af355db` | `brim` | 72034 | local | 46 | 8,373 | 1,125 | held |
| `0096c28` | `upgrade` | 72035 | local | 94 | 38,031 | 2,779 | held |
| `fdddfa3` | `twice` | 72036 | local | 9 | 39,358 | 4,359 | held |
| `0add9c5` | `stale` | 72037 | local | 3 | 15,005 | 2,099 | held |
| `fcb5934` | `away` | 72038 | hybrid | 7 | 12,538 | 1,925 | held |
| `fcb5934` | `refusal` | 72039 | local | 4 | 7,317 | 713 | held |
| `fcb5934` | `rollback` | 72040 | local | 9 | 14,810 | 1,706 | held |
| `dfdf081` | `medley` | 72041 | mbr | 49 | 28,291 | 3,311 | held |
| `71982c8` | `ranges --shape five-sites` | 72042 | rs | 13 | 23,397 | 2,366 | held |
| `fcaa2e4` | `bench faults --beyond --copies --rounds 2` | 72043 | hybrid | 28 | 5,045 | 854 | held |
| `fcaa2e4` | `restore` | 72044 | mbr | 3 | 16,053 | 1,466 | held |
| `fcaa2e4` | `patient` | 72045 | local | 18 | 26,218 | 4,128 | held |
| `fcaa2e4` | `flood` | 72046 | local | 3 | 21,108 | 3,209 | held: the slowest write took 13.5 s |
| `6660c35` | `crumbs` | 72047 | msr | 2 | 24,023 | 8,003 | held: 1.513 bytes crossed for each one rebuilt, at 20 kB |

**P. A repeated completion got a false 503** (system), [if its key was overwritten at that moment](bug-repeated-completion-gets-503.md). That failed one request during a maintenance.
With no fault, 10 of 120 repeats beside an overwrite got it, and none of 120 without one. `moments 72016` had the fix.

**Q. A restore made a PUT current [without its checksum](bug-restore-drops-part-checksums.md)** (system), if it had no verdict. Of PUTs that got no answer, 15 of 15 came back so, and of acknowledged ones none of 16.
Up to 72019 the check only counted such reads, and three runs that held had 2, 19 and 2. It has failed on them since. 72028 had the fix.

**The open bugs.** In `moments 72006`, five of seven remade buckets [kept their CORS rules](bug-remade-bucket-keeps-cors.md), and 19 keys got [a date before a deleted version's](bug-date-before-deleted-version.md).
In `absent 72008`, repair sent 191 MB over the links for [a site that had lost nothing](bug-restore-disowns-absent-site.md). In `crowded 72026`, [every delete of the probe got 503](bug-crowded-disks-refuse-deletes.md) with two or four sites crowded, and none with one.

**In `upgrade 72017`, a restore with no backup moved the dates of 36 objects back.** All were written before the upgrade ended, so they had no verdicts. That is one of a restore's [limits](../docs/recovery.md#limits), and it is not mended.
The list promises an object's bytes, ETag and headers after a restore, and not its date. So the new check of dates now only counts those of writes that may have had no verdict, and that history then holds.
It also only counts the checksums that gateways of 0.1.0 took. Those are lost in such a restore, against P19, since nothing on the nodes names them: about 300 reads in `upgrade 72035`.

Not checked: the bugs that were found and left open meanwhile, power cuts, wrong clocks, stolen certificates, the grace period, seating members elsewhere, and the order of repair.

## The check with wrong clocks (2027-01-06)

Someone who wrote none of the code ran both checks, unchanged, at a load of up to 280 on 32 cores. `--excuse` was never given, each seed was new and ran once, and every run is listed.
The first three were run by the engineer who had merged the fixes. **Three bugs were new. One of them undid deletes.**

**What was new.** Running processes were given wrong clocks through their own copies of the kernel's clock page, so the program was unchanged. Operators' commands had the wrong site's clock.
The rows in plain type used that, or scenarios that are not kept. Where all clocks leapt, a 403 for a request that had been signed before the leap counted as a refusal. Each change of clocks counts as a fault.

| build | what | seed | profile | faults | requests | acknowledged writes | outcome |
|---|---|---:|---|---:|---:|---:|---|
| `a436242` | `restore` | 72101 | local | 6 | 15,278 | 2,042 | held |
| `a436242` | `rollback` | 72102 | rs | 10 | 16,222 | 1,701 | held |
| `a436242` | `stale` | 72103 | local | 3 | 13,622 | 1,935 | held |
| `a436242` | `churn --shape three-sites` | 73001 | mbr | 63 | 11,719 | 1,760 | held |
| `a436242` | nine days pass in three leaps, and the catalog is rolled back over one | 73002 | mbr | 21 | 14,309 | 1,972 | held |
| `a436242` | a search of the log after a wrong clock | 73003 | local | | | | **broken** (log): **R** |
| `a436242` | a frozen site's members are seated elsewhere, and it returns | 73004 | local | 21 | 9,285 | 1,463 | **broken** (crash): **S** |
| `a436242` | rollback, while one site's clock steps by up to 700 s | 73005 | msr | 18 | 16,223 | 1,678 | held |
| `a436242` | members return that have lost their seats | 73006 | local | | | | **broken** (crash): S |
| `a436242` | writes into volumes that a restored map lacks, and then a restore of the catalog | 73007 | local | 13 | 396 | 75 | held: the restores left out 5 and 14 entries |
| `a436242` | holders miss 1,400 deletes, and return as the last of their sites, with pages of 3 stripes | 73008 | local | 19 | 6,073 | 1,511 | held: twice a repair met the [bound on a list](bug-endless-list-holds-up-repair.md) |
| `a436242` | churn, with one site 30 days ahead | 73009 | msr | 58 | 10,689 | 1,690 | held |
| `a436242` | rollback, while all clocks leap to and fro by up to 30 hours | 73010 | msr | 17 | 13,506 | 1,576 | **broken** (dates): see below |
| `a436242` | churn, likewise | 73011 | hybrid | 70 | 14,678 | 2,234 | **broken** (dates): likewise |
| `2f2efe6` | restore, likewise | 73012 | local | 11 | 16,429 | 1,871 | **broken** (dates): likewise |
| `2f2efe6` | restore, with one site's clocks 4.7 s ahead or behind | 73013 | msr | 16 | 15,607 | 1,860 | held |
| `2f2efe6` | four racks are rebuilt, three of them beside [slow nodes](bug-slow-target-loses-its-work.md) | 73014 | local | 8 | 256 | 83 | held: no more was rebuilt than had been lost |
| `2f2efe6` | a backup by a wrong clock | 73015 | local | | | | **broken** (revived): **T** |
| `2f2efe6` | `bench faults --copies --partial 1 --rounds 3` | 73016 | msr | 55 | 23,650 | 5,462 | held: 63 s at most to heal |
| `eba9ebe` | `merge` | 73017 | msr | 7 | 17,060 | 1,934 | held |
| `eba9ebe` | restore, with every clock up to 2.4 s out | 73018 | hybrid | 14 | 17,792 | 1,823 | held |
| `410a83f` | a site's members are seated elsewhere, and it returns | 73019 | rs | 21 | 10,437 | 1,612 | held |
| `d92f8e4` | the scripts of R, S and T, after their fixes | 73020 | local | | | | held: three searches of three, no panic in eight members, and two restores of two |

**R. One request under a wrong clock [hid earlier changes from a search](bug-log-search-stops-at-wrong-clock.md)** (system), with no gap. That was so in three tries of three, and in none at a gateway whose clock was right.

**S. A member that had lost its seat [panicked when it returned](bug-unseated-member-panics.md)** (system). Three of twelve did, and none of eight that had kept their seats. No client noticed.

**T. A restore from a backup that was dated ahead [undid deletes](bug-misdated-backup.md)** (system). The backup had been taken with the gateways stopped, on a machine that was two hours ahead, and nothing was written after it.
The restore did not read the verdicts from before its date, so two deleted objects came back and a new bucket did not. That was so in two tries of two, and not with the right time.

**When all sites' clocks went back together, so did `Last-Modified`.** [docs/s3.md](../docs/s3.md) excepts a version that a wrong clock has dated over 10 s ahead, and the list promises only that one site's clock does no harm. No other check failed in those runs.

Not checked: power cuts, stolen certificates, a node that lies about its list, the grace period, and the order of repair.

## The check of the final code (2027-01-06)

Someone who wrote none of the code ran the outside check, unchanged. Nothing was excused, each seed was new and ran once, and every run is listed. The product is final at `7582d27`, and the three builds differ only by two small changes to the restore.
**No run lost data or gave wrong bytes. One failed, by a mistake of the check.** Two seeds for each of the 33 scenarios were planned, and time ran out: 4 had two, 20 had one, and 9 had none.

| build | what | seed | profile | faults | requests | acknowledged writes | outcome |
|---|---|---:|---|---:|---:|---:|---|
| `d92f8e4` | `storm` | 74001 | rs | 58 | 17,388 | 2,493 | held |
| `d92f8e4` | `crowded` | 74002 | local | 6 | 3,663 | 354 | held |
| `d92f8e4` | `full` | 74003 | hybrid | 2 | 8,441 | 1,184 | held |
| `d92f8e4` | `away` | 74004 | hybrid | 7 | 12,467 | 1,931 | held |
| `d92f8e4` | `halves` | 74005 | local | 7 | 11,249 | 1,743 | held |
| `d92f8e4` | `alive` | 74006 | local | 15 | 16,439 | 2,500 | held |
| `d92f8e4` | `recode` | 74007 | mbr | 8 | 12,666 | 1,985 | held |
| `d92f8e4` | `moments` | 74008 | mbr | 3 | 10,706 | 1,944 | held |
| `9b087db` | `medley` | 74101 | local | 42 | 21,855 | 3,025 | held |
| `9b087db` | `merge` | 74102 | msr | 7 | 19,522 | 2,303 | held |
| `9b087db` | `restore` | 74103 | local | 6 | 14,702 | 1,912 | held |
| `9b087db` | `reform` | 74104 | hybrid | 4 | 13,553 | 1,497 | held |
| `9b087db` | `rollback` | 74105 | local | 7 | 14,096 | 1,943 | held |
| `9b087db` | `blink` | 74106 | mbr | 6 | 4,709 | 564 | held |
| `9b087db` | `resumed` | 74107 | local | 3 | 9,888 | 1,062 | **broken** (uploads): see below |
| `9b087db` | `stale` | 74108 | local | 3 | 13,369 | 1,911 | held |
| `9b087db` | `absent` | 74109 | local | 3 | 4,125 | 638 | held |
| `7582d27` | `merge` | 74201 | hybrid | 7 | 16,324 | 1,815 | held |
| `7582d27` | `rollback` | 74202 | local | 11 | 13,813 | 1,604 | held |
| `7582d27` | `restore` | 74203 | rs | 3 | 15,513 | 1,803 | held |
| `7582d27` | `blink` | 74204 | local | 6 | 5,893 | 674 | held |
| `7582d27` | `manners` | 74205 | rs | 2 | 13,620 | 1,926 | held |
| `7582d27` | `ranges` | 74206 | mbr | 13 | 25,361 | 2,691 | held |
| `7582d27` | `drain` | 74207 | local | 6 | 5,306 | 854 | held |
| `7582d27` | `refusal` | 74208 | msr | 4 | 8,257 | 676 | held |
| `7582d27` | `maintenance` | 74209 | local | 5 | 14,863 | 2,407 | held |
| `7582d27` | `access` | 74210 | mbr | 7 | 15,846 | 2,372 | held |
| `7582d27` | `churn` | 74211 | local | 58 | 12,107 | 1,881 | held |

**In `resumed 74107`, 20 completions got 403 `InvalidAccessKeyId`.** The seed chose a restore with no backup, and S3 keys are [only in a backup](../docs/recovery.md). The scenario went on signing with one that was gone.
The root key's uploads all completed. The scenario is not mended, and the seed was not run again.

Not run on these builds: `upgrade`, `twice`, `brim`, `removal`, `patient`, `flood`, `calm`, `traffic`, `crumbs`, `bench faults`, other shapes, and wrong clocks but for the scripts above.

## The check of release 0.2.0 (2027-01-08)

Someone who wrote none of the code added P67 to P79 to the list, and ran the outside check while the fixes came in. Nothing was excused, each seed was new and ran once, and every run is listed. **No run lost data or gave wrong bytes.** The load average was 38 to 230, on 32 cores.

From seed 81005 on, the checker had these additions:

- **Five scenarios.** `again` kills a restore later each time. `unattended` restores from the backups that nobody set up. `late` has copies fail inside a 200. `reopen` opens a lab that 0.1.0 or 0.1.1 has filled, and starts their programs beside it. From 81023 on it keeps uploads open across the upgrade. `joint`, added last, erases six nodes in each of two sites.
- **A stricter judge.** An error inside a 200 used to count as an unknown outcome, and is now held to its code. A restore may no longer redate an old acknowledged write, nor drop a checksum that 0.1.0 took. Five more doctored histories are caught, 58 in all.
- **`resumed` is mended.** It completes an upload with the root key if a restore with no backup has lost the upload's own.

| build | what | seed | profile | faults | requests | acknowledged writes | outcome |
|---|---|---:|---|---:|---:|---:|---|
| `10cc222` | `restore` | 81001 | local | 6 | 16,640 | 1,660 | held |
| `10cc222` | `rollback` | 81002 | rs | 9 | 14,785 | 1,814 | held |
| `10cc222` | `twice` | 81003 | mbr | 10 | 42,357 | 4,550 | held |
| `3d7da02` | `bench faults --copies --merge --rounds 3` | 81004 |  |  |  |  | **stopped** in round 2: **U** |
| `63b5c27` | `again` | 81005 | mbr | 8 | 29,389 | 2,016 | held: 90 overwrites got no answer, and 29 restores were killed |
| `453b744` | `reopen` from 0.1.1 | 81007 | local | 27 | 21,563 | 1,603 | **broken** (command, survives): **V** |
| `453b744` | `reopen` from 0.1.0 | 81008 | local | 24 | 18,629 | 1,193 | **broken** (command, survives): **V** |
| `d9e1f89` | `late` | 81009 | mbr | 2 | 9,637 | 1,405 | held: 6 copies outlasted their clients, and 14 failed inside a 200 |
| `d9e1f89` | `manners` | 81010 | rs | 2 | 14,071 | 1,954 | held |
| `3ab3f7d` | `unattended` | 81011 | local | 4 | 22,873 | 2,921 | held |
| `961cec5` | `bench faults --copies --merge --rounds 3` | 81012 | mbr | 49 | 39,656 | 8,469 | held |
| `d996729` | `reopen` from 0.1.0 | 81013 | mbr | 31 | 16,212 | 1,519 | held |
| `4556b2b` | `resumed` | 81014 | local | 3 | 10,233 | 1,294 | held |
| `4556b2b` | `reform` | 81015 | hybrid | 5 | 15,725 | 1,806 | held |
| `11af246` | `storm` | 81016 | local | 65 | 18,779 | 2,630 | held |
| `d10db89` | `blink` | 81017 | mbr | 6 | 5,302 | 619 | held |
| `d10db89` | `merge` | 81018 | local | 7 | 13,194 | 1,809 | held |
| `8083c64` | `storm` | 81019 | local | 55 | 21,712 | 3,132 | held |
| `515bbef` | `blink` | 81020 | local | 6 | 5,434 | 651 | held |
| `0af2e0a` | `merge` | 81021 | local | 7 | 19,056 | 2,143 | held |
| `2ae8dd4` | `stale` | 81022 | hybrid | 3 | 13,205 | 1,895 | held |
| `0bd4712` | `reopen` from 0.1.1 | 81023 | msr | 25 | 22,064 | 2,325 | held |
| `ddc913e` | `reopen` from 0.1.1 | 81024 | local | 35 | 22,495 | 2,342 | held |
| `ddc913e` | `unattended` | 81025 | local | 5 | 23,780 | 3,075 | held |
| `ddc913e` | `reopen` from 0.1.0 | 81026 | local | 27 | 18,855 | 1,853 | held |
| `ddc913e` | `joint` | 81027 | local | 2 | 5,815 | 632 | held |
| `ddc913e` | `again` | 81028 | local | 9 | 30,084 | 2,370 | held |
| `84c8d4d` | `bench faults --copies --merge --rounds 2` | 81029 | local | 26 | 13,353 | 2,649 | held |
| `84c8d4d` | `late` | 81030 | rs | 2 | 12,582 | 1,895 | held |
| `bc36735` | `storm` | 81031 | hybrid | 53 | 19,290 | 2,710 | held |

**U. `bench faults` could not fill a node** (system). It sets a capacity of 64 KiB, which the stricter reading of the cluster file refused. Such a capacity is accepted again. No client saw it.

**V. `reopen` ran `regrow restore` with no file, on a build that did not have that yet** (the check). So the groups stayed fenced. All before that step had held.

Builds from `ddc913e` on, and `0bd4712`, have each block's MAC beside it. No scenario that is not in the table was run on this release, nor any other shape.

Not checked: power cuts, stolen certificates, rot behind the page cache, the console, and the ledger, which no role runs.

## The check of the faster heal and the ledgers (2027-01-08)

By a tester who wrote none of the product. Nothing was excused, and these are all the runs. Load averages were 30 to 200 on 32 cores.

The list gained P80 to P88. The checker gained the scenarios `blackout`, `relayed`, `spared` and `replayed`, and shapes for shorter words, pairs, large spinning disks and ledgers.
The judge's checks are unchanged, and a second person read the changes. `replayed` tells it of no loss, so it allows nothing that a sound cluster may not answer.

| build | what | seed | profile | faults | requests | acknowledged writes | outcome |
|---|---|---:|---|---:|---:|---:|---|
| `a710380` | `bench faults --catalog ledger --copies --rounds 2 --rate 50` | 82001 | msr | 27 | 5,312 | 1,058 | held |
| `a710380` | `replayed` | 82002 | local | 9 | 7,604 | 1,119 | held |
| `a710380` | `relayed` | 82003 | local | 7 | 7,461 | 1,242 | held |
| `a710380` | `storm`, words of 2 in pairs | 82004 | local | 36 | 18,169 | 2,381 | held |
| `a710380` | `blackout` | 82005 | rs | 2 | 304 | 99 | held: no byte of repair between sites |
| `a710380` | `spared` | 82006 | local | 2 | 8,227 | 124 | held: 44 offloaded reads added 0.006 for each byte rebuilt |
| `a710380` | `storm`, ledgers | 82007 | msr | 35 | 18,368 | 2,450 | held |
| `a710380` | `storm`, large disks | 82008 | local | 54 | 19,060 | 2,639 | held |
| `96bfb07` | `reopen` from 0.1.1 | 82009 | hybrid | 24 | 18,216 | 1,966 | held |
| `5a3032a` | `storm` | 82010 | local | 61 | 22,776 | 2,969 | held |
| `5a3032a` | `replayed` | 82011 | local | 6 | 8,579 | 1,368 | held |
| `0d8faec` | `replayed` | 82012 | local | 8 | 7,997 | 1,201 | held |
| `0d8faec` | `storm`, ledgers | 82013 | rs | 61 | 16,178 | 2,129 | held |
| `63c0ecd` | `bench faults --catalog ledger --copies --rounds 2 --rate 50` | 82014 | local | 29 | 5,088 | 996 | held |
| `63c0ecd` | `replayed` | 82015 | msr | 6 | 7,356 | 1,093 | held |
| `63c0ecd` | `bench faults --copies --rounds 2 --rate 50` | 82016 | local | 25 | 4,183 | 898 | held |
| `63c0ecd` | `relayed` | 82017 | local | 7 | 7,127 | 1,175 | held |

`63c0ecd` is the final product code, and differs from `0d8faec` only in an alert and tests.

**Gateways that keep dying make a relayed rebuild dearer than promise 5 allows.** This is from one seed in virtual time, at `5a3032a`, with 4+2 fragments, a plan of 2 and a margin of 2. For each byte rebuilt the link meter
read 2.31 with no fault, 2.51 with a survivor's gateway killed every 10 s, and 2.99 with one every 3 s. Before relays the last was 2.51. The first figure's excess over the plan was not traced, so only the differences count.
The status shows less, since a gateway that restarts loses its last counts. No data is at risk.

No bug was planted to show that the four new scenarios can fail. `blackout` and `spared` take their bytes from the status, and not from the link meter, and `relayed` does not judge bytes at all.

Not checked: power cuts, stolen certificates, `migrate`, a ledger's full disk, and any scenario that is not in the table.

## On ledgers alone, with packs, caches and moving sites

The checker lost every allowance that it made for a restore: forgotten uploads and CORS rules, redated writes, and refusals until an operator had confirmed. Those histories are now among the doctored ones.
`restore` and `rollback` break ledgers, their log and the map, and take the place of `replayed`. `unattended` and the step for scheduled backups went with the backups; `twice` looks for secrets on the nodes instead.
`twice` no longer asks that set-aside versions stay, since its restores set none aside. Only the map must be reported as behind, because ledgers catch up by themselves.
`cached`, `billed`, `packed`, `renamed` and `moved` are new. No bug was planted to show that those can fail. The machine's load was above 100 for most runs.

| build | what | seed | profile | faults | requests | acknowledged writes | outcome |
|---|---|---:|---|---:|---:|---:|---|
| `3dd2b9f` | `storm --shape ledgers` | 83001 | local | 49 | 15,394 | 2,107 | held |
| `3dd2b9f` | `replayed` | 83002 | msr | 6 | 8,000 | 1,199 | held |
| `3dd2b9f` | `bench faults --catalog ledger` | 83003 |  |  |  |  | held |
| `8769b09` | `cached --shape ledgers` | 83004 | msr | 50 | 4,999 | 441 | held |
| `eae75ff` | `restore` | 83005 | local | 7 | 13,175 | 1,948 | held |
| `eae75ff` | `rollback` | 83006 | rs | 13 | 13,107 | 1,996 | held |
| `73d07f3` | `ranges --shape disk-cache` | 83018 | mbr | 12 | 17,829 | 2,033 | held |
| `eae75ff` | `churn` | 83007 | local | 34 | 8,988 | 1,356 | held |
| `73d07f3` | `ranges --shape disk-cache` | 83018 | mbr | 13 | 20,893 | 2,450 | held |
| `eae75ff` | `reform` | 83008 | msr | 3 | 71,831 | 1,152 | **`reform` hung**: see below |
| `eae75ff` | `reopen --earlier 0.1.1` | 83009 | local | 0 | 2,769 | 374 | **the lab did not open**: see below |
| `faf48bb` | `churn` | 83022 | mbr | 43 | 13,313 | 1,978 | held |
| `eae75ff` | `blink` | 83010 | msr | 6 | 3,003 | 443 | held |
| `f5d347d` | `merge` | 83021 | local | 7 | 10,947 | 1,719 | held |
| `f5d347d` | `medley` | 83019 | rs | 24 | 21,498 | 2,984 | held |
| `eae75ff` | `alive` | 83011 | local | 15 | 15,789 | 2,475 | held |
| `dfc42e9` | `reopen --earlier 0.1.1` | 83023 | msr | 39 | 18,051 | 2,123 | held |
| `3690a97` | `packed` | 83027 | msr | 29 | 21,332 | 3,780 | held |
| `6f9c8df` | `moved` | 83030 | local | 24 | 43,603 | 7,477 | **the drain did not end**: see below |
| `3690a97` | `renamed` | 83028 | hybrid | 26 | 17,741 | 2,974 | held |

**`reform --all` hung** in both rounds of 83008, until the checker killed it after 300 s. It waited for a read from the ledgers, which waited for the map, which stayed fenced until the restore that came next. The checker ran it again
and called the run sound, so a hang is now a breach. `reform` now waits only for the map.

**A lab of 0.1.1 did not open** in 83009: most of its links were cut. By reading, the file with the lab's cuts and counters had changed its layout with the limit on sites. That was mended before 83023. Real clusters have no such file.

**A site's drain did not end** in 83030. One volume was left. The new site's healer stopped its move for an absent helper 2,319 times in five minutes, although every node was up. A node of the draining site had been erased meanwhile.
No object was lost, and no answer was wrong.

## After the drain and `reform` were mended

Another tester ran the same checker, with nothing excused, one lab at a time on a busy machine. Seeds 84003 and 84005 were stopped as they began, to spare the machine.

| build | what | seed | profile | faults | requests | acknowledged writes | outcome |
|---|---|---:|---|---:|---:|---:|---|
| `7b8dbf0` | `moved` | 84001 | local | 35 | 13,507 | 1,848 | held |
| `b1bb282` | `reform` | 84002 | local | 3 | 7,428 | 1,060 | held |
| `b1bb282` | `reopen --earlier 0.1.0` | 84004 | mbr | 30 | 13,046 | 1,436 | held |
| `51fcec5` | `billed` | 84009 | local | 3 | 400 | 99 | held |
| `51fcec5` | `again` | 84006 | mbr | 8 | 10,711 | 1,667 | held |
| `51fcec5` | `packed` | 84008 | mbr | 28 | 33,328 | 6,008 | held |

Scenarios that are not in the table had not been run on these builds when this was written.

## The last check of 0.2.0

By a tester who wrote none of the product. Nothing was excused, and these are all the runs. Load averages were 230 to 400 on 32 cores. `repacked` is new: it is `moved` while small objects are packed.
It does not confirm that any was packed, as `packed` does. [Steady load and the worst day](steady-load.md) have their own entry.

| build | what | seed | profile | faults | requests | acknowledged writes | outcome |
|---|---|---:|---|---:|---:|---:|---|
| `c856265a` | 20 random histories | 86001 to 86020 | | | | | all held |
| `ffdd49be` | `bench faults --rate 50 --rounds 0 --partial 2 --copies --merge` | 86001 | local | 13 | 8,811 | 2,204 | held |
| `35a0910e` | `packed` | 86003 | rs | 26 | 25,698 | 4,596 | held |
| `35a0910e` | `repacked` | 86006 | hybrid | 33 | 18,300 | 3,000 | held |
| `35a0910e` | `bench faults --rate 50 --rounds 2 --copies` | 86002 | mbr | 26 | 4,976 | 1,084 | held |
| `35a0910e` | `again` | 86004 | rs | 11 | 11,832 | 1,791 | **broke `order` and `dates`** |
| `35a0910e` | `packed`, again, to see why ledgers had ended | 86003 | rs | 28 | 23,927 | 4,592 | **broke `order`** |
| `35a0910e` | `bench faults --rate 50 --rounds 0 --partial 2 --copies --merge` | 86005 | rs | 14 | 9,906 | 2,357 | held |
| `32ecd6cb` | `medley` | 86009 | local | 30 | 18,727 | 2,654 | held |
| `1d9413f9` | `repacked` | 86008 | rs | 28 | 21,104 | 3,551 | held |

**Both breaches are one [open bug](bug-a-read-change-is-undone.md).** A client read a change that had not been acknowledged, and the loss of every ledger undid it. No acknowledged change was lost.

**Processes that end by themselves in `packed`:** four ledgers did so in its second run. Each had been given a read-only disk by the checker 4 to 6 s earlier, and a ledger that cannot write stops.
The checker does the same to two etcd members at a time, which probably explains the two that once ended. That was not seen again.

None of these runs had versioned clients. `restore` and `rollback` were not run on these builds.

## After the last fixes of 0.2.0

By another tester who wrote none of the product, at `678bf892`. Nothing was excused, and these are all the runs. Load averages were 230 to 250 on 32 cores.

| what | seed | profile | faults | requests | of those, to versioned buckets | acknowledged writes | outcome |
|---|---:|---|---:|---:|---:|---:|---|
| `full` | 87001 | local | 2 | 9,107 | 1,927 | 1,155 | held |
| `rollback` | 87002 | local | 15 | 18,829 | 4,871 | 2,482 | held |
| `absent` | 87003 | rs | 3 | 4,725 | 1,040 | 690 | held |
| `bench faults --rate 50 --rounds 0 --partial 2 --copies --merge` | 87005 | rs | 13 | 8,196 | | 2,002 | held |
| `merge` | 87006 | hybrid | 7 | 10,992 | 2,533 | 1,630 | held |
| `moved` | 87004 | msr | 33 | 17,732 | 4,234 | 2,551 | held |

In `absent`, repair sent 1,960 bytes between sites for a site that returned with all its 218 MB.
The [open bug](bug-a-read-change-is-undone.md) was not met, which does not show that it is gone. Scenarios that are not in the table were not run on this build. Among them are `relayed`, which aims at a site's rebuild, `restore`, `undone` and `overtaken`.

## The last check of 0.2.1 (2027-01-09)

By a tester who wrote none of the product, at `2728b340`. Nothing was excused, and each seed was new. The table has every first run. Load averages were 47 to 450 on 32 cores.
**No run lost data or gave a wrong answer. Of 31 runs, 29 held, and two broke the demand that an upgrade rebuilds nothing.** They made 584,828 requests, with 76,754 acknowledged writes.

| what | seed | profile | faults | requests | acknowledged writes | outcome |
|---|---:|---|---:|---:|---:|---|
| `upgrade` from 0.2.0 | 41000 | local | 86 | 44,305 | 3,899 | **broken** (upgrade): see below |
| `restore` | 41001 | local | 7 | 18,033 | 2,440 | held |
| `rollback` | 41002 | hybrid | 15 | 20,592 | 2,600 | held |
| `twice` | 41003 | mbr | 7 | 56,704 | 7,899 | held |
| `again` | 41004 | local | 9 | 17,106 | 2,019 | held |
| `undone` | 41005 | local | 21 | 15,666 | 2,071 | held |
| `regrets` | 41006 | mbr | 6 | 26,566 | 4,003 | held |
| `bench faults` | 41007 | mbr | 62 | 19,363 | 3,928 | held |
| `overtaken` | 41008 | local | 8 | 4,071 | 579 | held |
| `reopen` from 0.1.1 | 41009 | msr | 33 | 21,020 | 2,187 | **broken** (upgrade): see below |
| `merge` | 41010 | hybrid | 7 | 12,534 | 1,759 | held |
| `resumed` | 41011 | hybrid | 5 | 10,463 | 1,514 | held |
| `reform` | 41012 | hybrid | 3 | 11,426 | 1,170 | held |
| `blink` | 41013 | local | 6 | 3,354 | 442 | held |
| `stale` | 41014 | local | 3 | 12,503 | 1,755 | held |
| `absent` | 41015 | msr | 3 | 4,800 | 673 | held |
| `packed` | 41016 | rs | 29 | 28,147 | 4,757 | held |
| `renamed` | 41017 | rs | 23 | 20,505 | 3,213 | held |
| `cramped` | 41018 | hybrid | 5 | 18,323 | 1,282 | held |
| `medley` | 41019 | mbr | 45 | 20,912 | 2,919 | held |
| `storm` | 41020 | mbr | 55 | 26,023 | 3,276 | held |
| `halves` | 41021 | local | 9 | 13,368 | 1,949 | held |
| `alive` | 41022 | msr | 15 | 20,143 | 2,821 | held |
| `moved` | 41023 | local | 35 | 15,539 | 2,043 | held |
| `repacked` | 41024 | local | 30 | 21,807 | 3,102 | held |
| `ranges` | 41025 | local | 12 | 24,199 | 2,603 | held |
| `refusal` | 41026 | rs | 4 | 10,567 | 789 | held |
| `away` | 41027 | local | 7 | 15,266 | 1,893 | held |
| `drain` | 41028 | msr | 6 | 6,669 | 996 | held |
| `maintenance` | 41029 | hybrid | 5 | 21,877 | 3,154 | held |
| `access` | 41030 | mbr | 7 | 22,977 | 3,019 | held |

**`upgrade` rebuilt 425,508 bytes.** A rerun of the seed broke with 391,980. By the status all of those were the catalog's log, and none crossed a link.
[The promise](../docs/promises.md) is that no object is rebuilt. The checker keeps the earlier wording, that nothing is, so this is [an open bug](bug-rolling-restart-rebuilds-the-log.md). No request failed during either upgrade.

**`reopen` rebuilt 52,137 bytes, and the cause is not proved.** A rerun of the seed broke with 753 bytes. Its status then counted 299,002 bytes rebuilt since the start, none of them the log's, and 736,373 sent between sites.
The scenario's first half alone rebuilt something in 2 of 4 tries, and in 1 of 7 with 0.2.0 as the new release, so it is not new. Nothing was rebuilt without the clients' load (one try), or after 0.1.1 had been restarted first (one try).
With repair paused across the upgrade, `check --read` found every object whole, and nothing was rebuilt after the pause (three tries).
Probably repair completes deleted objects that it meets half freed: the lab frees them after 5 s, and is stopped just after the last deletes. The rebuilt stripes were not identified.

Two etcd members ended by themselves in each of `packed` and `undone`, as in earlier checks. That was not traced.

At `f6d787df`, `blackout`, `moments`, `churn` and `recode` then held with seeds 41031 to 41034. One of the authors ran those.

At `e12be618` the same author ran the other 16, with load averages of 80 to 263. **All held**, in 204,795 requests.

| what | seed | profile | faults | requests | acknowledged writes |
|---|---:|---|---:|---:|---:|
| `traffic` | 41035 | mbr | 3 | 304 | 99 |
| `crumbs` | 41036 | mbr | 2 | 24,023 | 8,003 |
| `full` | 41037 | msr | 2 | 9,754 | 1,173 |
| `cached` | 41038 | local | 50 | 5,463 | 486 |
| `billed` | 41039 | msr | 3 | 400 | 99 |
| `late` | 41040 | rs | 2 | 17,456 | 2,360 |
| `patient` | 41041 | local | 14 | 49,450 | 6,875 |
| `joint` | 41042 | local | 2 | 5,025 | 499 |
| `spared` | 41043 | local | 2 | 9,137 | 124 |
| `removal` | 41044 | local | 9 | 31,116 | 4,408 |
| `relayed` | 41045 | local | 7 | 10,529 | 1,563 |
| `calm` | 41046 | mbr | 11 | 304 | 99 |
| `manners` | 41047 | local | 1 | 5,936 | 843 |
| `brim` | 41048 | local | 45 | 9,212 | 984 |
| `crowded` | 41049 | mbr | 6 | 4,267 | 367 |
| `flood` | 41050 | msr | 3 | 22,419 | 4,850 |

Not run: `reopen` from 0.1.0, and other shapes.
