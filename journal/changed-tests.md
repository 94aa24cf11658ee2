# Tests that were changed

When a fault test fails, we fix the system. If the test itself was wrong, its replacement must be as strict, and someone
who did not write it checks that. These are the verdicts, from reading each change. An old form marked † was replaced
before its first commit, and is known only from its author's description.

## Weaker, and put back

| change | what was lost | now |
|---|---|---|
| After the machine froze, `test/races` repeated a refused write for 90 s. † | A write that gave up on meeting a seal would have passed, and its second try would have missed the race. | No write is repeated. Only the test's own look at the map is, after a timeout. |
| After 27 groups at once failed, `internal/meta` ran six at a time. | That load had found [two faults](etcd-guard.md#what-went-wrong), and their fixes never met it. | The limit is gone. |
| `labtest` read the logs before stopping a lab, to keep its report short. | A panic or a data race while stopping went unseen. | It looks for them after the stop. |

## As strict as before

| test | change | why it holds |
|---|---|---|
| `TestClientLeavesItsMemberAndComesBack`, `TestMinorityAnswersWithErrors` † | Distinct keys. | The audit takes a key of version 2 for a write applied twice, and the tests wrote theirs twice. The audit is unchanged, and would still see the minority's write. |
| `TestWithoutTheGuardAFreshCopyLosesWrites` | Restarts three members before it looks. | It first demands the wrong election, under the same faults as the guarded test, which is unchanged. |
| `TestFlippedBitInARunningLeader` | Pauses the member to flip. | It now proves that the flip took hold. Damage to other pages, which it used to do by accident, has no test. |
| `test/races` † | Proxies start with no address. | They had called themselves, and counted bytes twice. No limit changed. |
| `TestAnOldOrEmptyDiskCatchesUpBeforeItCounts` † | Waits for stray slots to go. | Strays were never to be rebuilt. The limit is still 1.05. |
| `TestTheMostEndangeredStripesGoFirst` † | A queued volume must lose margin and leave the queue. | The old demand [could not be met](whole-cluster-tests.md#tests-that-were-wrong). At every look, no job may run while a more urgent one waits. |
| `TestThreeSiteWritesAreRecodedToFour` † | Repair's totals may show moves. | Rebalancing is allowed to run. The totals must be exactly those of copies inside a site, so one recoded byte among them would show. |
| `TestANodeIsDrainedAndRemoved` † | Counts blocks, not lengths. | Holes leave lengths alone. It also demands that the count was high before the drain. |
| `TestTheConsoleFollowsARackFailure` | Its budget went from 5 to 50 kB/s. | That hid a fault of the product. The fault was fixed, and the budget is 5 again. |
| `TestStalledClientsStarveNobody` | Downloads trickle. | They now hold their memory throughout, where before they were dropped. |
| The catalog's race tests | Name extents in their order. | Sorting by random id made equal outcomes differ. |
| `internal/gateway/s3` | A new signer for each request. | The old one remembered the right secret, so the wrong one was never tried. |
| `internal/cluster/volume`, `internal/cluster/report`, `internal/rpc/wire`, `internal/testbed/link`, `code` | Follow a change in the product, or measure from outside. | No limit was widened. The figures for `rs` are now those of whole fragments. |
| `FuzzDecode`, `TestWaitingForTheBudgetDoesNotCountAgainstTheReceiver` | Follow `encode`, and call `writeTo` where they called `reply`. | The same seeds, waits and deadline. That a whole call survives such waits is now shown by `TestAnAnswerMayWaitMinutesForTheBudget`. |
| `TestDamageToAnyFile` | Holds the janitor off while it lists and reads a damaged segment. | It [took a reported loss for a silent one](store.md#a-test-that-raced-the-janitor). A loss is still excused only if it is reported, and the janitor still runs before the last check. |
| The clients' tests | Date their files in whole seconds. | The CLI was right to send again a file that was newer than its listing. A second sync must still find no work, so a listing that is a second early still fails. |
| `TestAReadFindsAHelperWhoseFragmentIsWrong` | Reads until one read has met the wrong bytes. | A read that goes round a late holder owes no repair. Every read must be right, and none follows the one that owes it. The product's share of the failure was fixed, and has its own test. |
| `TestAReadGoesRoundAHelperThatComputesWrongly` | Writes and reads until a checksum has failed. | That proves more than that the helper was asked, and every read must be right. But the cache now keeps only other sites' blocks, and this helper is in the reader's own. A case with a far helper is lacking. |
| `TestNoEndpointOpensWithoutThisClustersCertificate` | Tries eight ways in, where it tried two. | Stricter. Each old refusal is still demanded. The right certificate must open the two ways that are served, and no other. |
| `FuzzHandlers` in `internal/gateway/relay` | Its relay has a client, as a real one does. | The same handlers, seeds and limit on memory. |
| `TestABurstOfCallsToALateNodeDialsLittle` | A stand-in for the dial, and a simulated clock. | The same 100 calls, through the real client and its pool. It wants exactly two dials, where one or two would do. The dials now end well; those that fail are in `TestEveryCallHearsOfAFailedDial`. |
| The catalog's tests of `Admit` | Drop its new result. | No demand changed. But a PUT now commits through its admission, which only two new tests do. `TestALaggingMemberCausesNoWrongAnswer` should do so too. |
| The 2 GiB test of a gateway's memory | Removed. | `TestAHugeObjectStreamsThroughLittleMemory` has the same 256 MiB, at 1 GiB, for every gateway. |
| `bench faults`, a full site (B) | Demands a refusal, not a write. | That is the promise: full disks refuse writes. Reads are demanded as before. |
| `bench faults`, rot (D) | The next round waits for the scrub. | Unfound rot had made one loss more than the tolerance. Rot that is not found is now a breach. |
| `bench faults`, the judge (A) | Simplifies a history before the search. | `TestSimplifyingChangesNoVerdict` compares it with the plain search on 20,000 histories. Running out of time is still a breach. |

A, B and D are told in [promise-checks.md](promise-checks.md#what-failed-and-why). `test/midrepair_test.go` has only
gained a test. Two race tests that were made stricter are in [races.md](races.md#wrong-guesses).

## Full disks, topped up

`TestFullDisks` waited in vain for a repair to run out of room, because its burst had stored
[only about 484 MB](whole-cluster-tests.md#failures-that-came-only-now-and-then). It now adds objects until there are 493 MB.

**The old test blamed the wrong part.** The repair had room, and was right to end. The top-up only makes the premise true:
it writes nothing if the burst was enough, any error but 507 fails it, and every later demand is unchanged.

**The new one is weaker in one respect.** The old one failed whenever the archive said 507 too early, if only by accident.
The new one puts no floor under the burst, and repeats a refused write for three minutes. An archive that refused a
burst when half empty, and took single writes later, would pass. And that is the kind of fault that the failed run met:
nodes at 85% hold about 570 MB, and the client was told "full" at 484, for room that came back by itself in 5 s.

To be as strict, it must fail if the burst alone stores less than 492 MB, the least that passed before. The top-up can stay,
for the last megabyte. That fails about one run in 22 until the product frees failed attempts sooner, or has a write wait for
them. A floor chosen to let 484 pass would be a wider limit.

**The floor is back, and the test is as strict.** Since `f9a4dfd` it fails if the burst alone, before any top-up, stores less than
492 MB. Someone who did not write that checked it. In 61 runs the burst stored 492 to 536 MB, and two were exactly at the floor.
The product still frees failed attempts no sooner, so a rare failure is to be expected, and will be the product's.

## An old disk, counted exactly

`TestAnOldOrEmptyDiskCatchesUpBeforeItCounts` waited in vain, once in 40 runs, for a site to use at most 64 KiB more than another.
It now asks the nodes for their slots, and counts the bytes of their fragments.

**The old wait was wrong.** It stood for "no stray slots", but the store [keeps a page](store.md) that a dead record shares
with a live one, and promises no such figure. That this was the excess in the failed run is not proven.

**It is as strict.** If the excess was a stray slot, the new wait fails too, and for a slot of any size. The old limit of 1.05 had the
store's overhead in it, so 1.01 without it is tighter while that overhead is under 4%. We reckon 1 to 2% for these objects, and
have not measured it. A small leak of space after a move would no longer show here. `TestANodeIsDrainedAndRemoved` shows a large one.

## The order of repair, aimed

`TestTheMostEndangeredStripesGoFirst` failed with margins out of order, because the healer recorded a job under the margin
that it started with. The product was fixed. The test had also left to luck whether a failure hit a queued volume, and now
aims two failures at the volume whose turn comes last.

**It is as strict.** It demands of that one volume what it had demanded of any, and that each repair is recorded with its last
margin. No limit or wait changed. The other site loses two nodes, not a rack. That is the lighter fault but the sharper
test, since a rack lowers all margins alike.

**One hole was in both forms, and is closed.** The second failure was judged against the queue from before the first. By then
the volume could be running, as it was in two runs of three, and that half showed only a fall in margin. The volume is now picked
again once the two nodes are back, and must be queued. That is stricter, and checks the order once more. The second failure
comes at least 2 s later for it.

It can still fail by luck. These come from reading the code, and none was seen in four runs.

| if | then |
|---|---|
| At most 16 volumes are hit. Three runs had 21, 25 and 25. | None is queued. |
| The last volume, which is the smallest, holds only a few kilobytes. They held 315 to 626 kB. | It is repaired at the standstill, and leaves the queue. |
| A starved node is silent for a moment just before a swap. | The job is recorded with a lower margin than the queue showed. |
| An urgent job is aborted, or takes more than `headStart` to list, after the budget is raised. | It starts again behind safer ones. `blocks` aborts even for a batch that waits only for its lead. |
| A safer job finishes one small batch at the standstill. | `blocks` lets it be, and it counts as the first to start. This is likelier now that a batch at the standstill is one stripe. |

## A full disk that had room

`bench faults` filled a node by setting its capacity to 1 MiB, and now sets 64 KiB. In seed 13038 it had reported 36 writes
acknowledged while two sites were each one node short.

**The old form was wrong.** Of the seven nodes filled in each site, `a-node014` and `b-node007` had rebuilt their indexes some 8 s before,
having lost fragments. `b-node007` held 1,016 KiB even at the end. Two of its segments ended just past 256 KiB, where only a store with a
tiny capacity ends them, so it took over 500 kB while "full". Writes were refused until the healer opened volumes on four sites, and the check of
every fragment on the disks passed. The disk of `a-node014` was not kept, so its room is inferred.

**The new one is as strict**, and its fault is harsher. An empty store counts 64 KiB as used, and clients may fill 85%, repair 98%, so
no fragment fits. The demands, seeds, schedule and workload are the same. The 64 KiB repeats the store's `fixedBytes`, and no test ties
the two. The seed passes, with the same counts of faults, but timing decides how empty a node is, so that alone proves little.

## Two packages now run alone

A full run failed three tests while about 30 packages ran at once with `-race`, beside up to 135 etcd processes. The
healer was then changed for the third, and `test/run` was made to run `internal/meta`, `test/races` and `test` one at a time.
No test file changed. This verdict comes from reading the log and the code; nothing was run for it.

| test | what happened | verdict |
|---|---|---|
| `TestBadChecksumIsAnError` | A read gave `Unavailable`, not `DataLoss`. | The bad value was not returned. The one member missed its probes of 1 s, and after 4 s the client gave up. |
| `TestPausedLeaderWakesWithNoStaleAnswer` | A new client's first write gave `Unavailable`. | The same limit, while older clients had just written. The test panicked before its stale read and its audit, and cut the package short, so that run says nothing about those. |
| `TestPiecesInHandAreKeptOverARestartOfTheTarget` | 13,039 bytes crossed for a fragment of 3,009. | A fault of the product, in cost. The data was right. |

**The two etcd failures** show no wrong answer and no lost write, and a client may refuse after 4 s. They do show a
weakness, which is not fixed and which running alone hides: the client cannot tell a starved member from a dead one, so
it refuses calls although the group has a leader. `Dial`'s comment speaks only of having no leader.

**The third** stood still for 80 s, which is a held helper's two chances (10 s and 70 s). So fewer than three sites had
sent pieces, as in a plan that does without one, and those in hand expired after a minute. No gateway had been reported
silent. That fits a healer whose last poll was older than its gateway's first contact with a site, though the log does
not prove it. Asking the gateways again before a seal closes that gap, and costs at most 1.5 s. It does not cover a job
that starts with no new seal, and no test forces the old view, so the fix is unproven.

**Strictness.** Each test has the same demands, limits and load of its own, and `internal/meta` still runs all its
groups at once. The run as a whole is gentler. For `internal/meta` we accept that: both tests need a call to succeed that
a starved client may refuse. A pass there is no sign that anything was mended. For `test/races` we do not: the test was
right, and the load of the other packages is what found the fault. It should go back among them, or gain a test that
forces the old view and fails without the fix.

On that verdict `test/races` went back among the others, and `Dial`'s comment was corrected.

The client's weakness was mended later. A probe that is a second late still moves calls to another member, but its answer
is awaited for 4 s, and a member that gives it is used while there is no better one (`TestAStarvedMemberIsUsedUntilItFallsSilent`).

The three tests under [Weaker, and put back](#weaker-and-put-back) were read too, and each is as that table says.

## A promoted volume that is already repaired

`TestTheMostEndangeredStripesGoFirst` failed three times because the volume that it aimed at was not seen promoted. Now, if that
volume has left the queue, `promoted` waits for the record of its repair, and accepts one with a lower margin. This verdict comes
from reading the code and the logs of 29 runs.

**The old form was wrong**, in the way [foreseen above](#the-order-of-repair-aimed). The last volume held 192 to 6,030 bytes in 25 of
58 aims, and a correct healer may finish that at the standstill. That this caused the three failures is not proven: all 29 runs passed.

**The new form is not as strict.** It is the same while the volume is in the queue. Once it has left, two faulty healers pass that failed before.

| a healer that | passes because |
|---|---|
| leaves the volume queued, but lets its one small batch past more urgent ones | Every record says `done`, never `queued`, and a queued job's margin is kept up to date too. `checkStartOrder` skips what ended before the budget was raised. |
| drops the volume from its queue, and repairs it minutes later | The wait is 3 minutes, where the old form looked once after about 2 s. The order is not checked meanwhile. |

For a volume so small, no look at the result tells promotion from luck. The test should aim at the last queued volume that holds
100 kB or more, which the standstill cannot finish, and keep the old `promoted`. All the other 33 aims held 310 kB or more.

The other changes are as strict. `TestAShunnedKeeperGetsAnotherChance` follows a field's new name, `internal/meta` prints its members'
logs in more cases, and three messages say more. In the table of layers `schedule` moved up a line, so it may import `stripe`.
That rule is looser by one import, and both are still pure.

**That was done.** `promoted` is back in its old form, and the test aims at the last queued volume of 100 kB or more.

Someone who did not write that change read it, and found it **as strict as the old form**: the demands, limits, waits and load are the same,
the volume must still be `queued` beforehand, and `checkNoneOvertakes` and `checkStartOrder` still see the small volumes. Those are only no longer
aimed at, and should the standstill ever finish a larger one, the test fails rather than passes.

## etcd's tests on a busy host

Five changes followed failures on a host that stalled. These verdicts come from reading them, from planted failures, and from
timing the client on a simulated clock. The package was not run for them, so the counts of runs are their author's.

| change | was the old form wrong? | verdict |
|---|---|---|
| Each test of `internal/meta` has its own process. | In part. One process with 27 groups' links and clients stalled for seconds, even in a test with no faults. | **Weaker in one respect.** Demands, limits and the number of groups at once are the same. But no client of a real group is starved now. |
| `TestMembersDefragmentInTurn` repeats its 68 large writes. | Only if the leader was lost. | **Weaker.** It forgives any error, for a minute a write. No other test here demands that a healthy group takes 1 MiB writes. |
| `router_test.go` follows `stallLimit`, from 8 to 20 s. | No. The product's promise changed. | **Two limits are wider**, from 13 to 25 s and from 12 to 24 s. The stall that must be survived is longer, which is stricter. |
| `TestFlippedBitInARunningLeader` waits for the member before each flip. | Yes. It damaged each new copy, so the member could never rejoin. | As strict. The id must now change after the last flip. In both forms a second flip may strike a follower. |
| The meter takes the median of five status calls. | Yes. No call costs minus 99 kB. | As strict. No limit changed, and one odd call can no longer move the figure either way. |

**Processes.** Moving only the links out did not help (0 of 5 runs), so the starved clients mattered too, and they are the product's.
A test that pauses a client's process again and again, under load and with the audit, would restore that. With a process each,
9 runs of 11 passed. A planted failure, panic, race, early exit and hang each failed the package. `-count`, `-v`, `-list` and `-bench`
work. But `-run 'A/x|B'` passes without running B, a subtest's name is ignored, and `-fuzz` does nothing. `test/run` uses none of these.

**Large writes.** To be as strict, the test should repeat a write only after `Unavailable` and a rise in Raft's term, and fail if that
happens more than twice or so. Otherwise a group whose large writes depose its leader would pass.

**The wider limits.** A stall of every member is now meant to take that long. `TestAStarvedGroupWithNoLeaderIsAnOutage` is different: its
members say within 1.5 s that they have no leader, and the refusal went from 10.5 to 22.5 s. It should keep its 12 s, written as a number,
and the client should meet it.

**Since then.** The runner steps aside for `-fuzz` and for subtests. `TestStarvedClientsAndLinksGetNoWrongAnswer` pauses the clients' process six times, with the audit.
A large write is repeated only after its leader fell, once for each term, and twice at most. The limit of 12 s is back, and the client meets it.

## The live budget, read from the gateways

`TestRepairKeepsToABudgetThatChangesLive` now takes its second set of readings from the gateways' `/metrics`, not from `status`.
This verdict comes from reading. The counts of runs are their author's.

**The old form was wrong.** It divides by the longest window that two readings could span. That can prove a rate too high, but not too low.
A status call of 2 to 6 s was charged to repair as unused budget. That this caused the first failure, at 0.21, is not proven. The healer was fixed first.

**The new form is weaker in one respect.** The counters, limits, waits and load are the same, and quicker readings make the limit of 1.05 sharper.
But it reads only the 3 links into the damaged site, where the old form read all 12. Repair that broke the lowered budget on another link would now pass.
Reading every gateway, for every other site, would restore that. The first set of readings still comes from a command, and a slow one would be charged in the same way.

**The answers to the review of etcd's tests restore what was lost.** A large write is repeated only after a lost leader and a new term, twice at most.
Real clients are paused under load, with the audit. That test demands right answers and progress, not that every call succeeds. The limit of 12 s is a number again,
and its test passed 10 runs of 10. With `-fuzz` or a subtest's name, the tests run in one process, and the one that pauses it is skipped.

**Since then.** It reads all twelve links again.

## Virtual time, the healer's core and longer stripes (2027-01-05)

These verdicts are from a reviewer who did not write the tests. They come from reading every change to an existing test, and from runs on machines of 8 cores.

### Tests that moved to virtual time

An original may go once its [replacement](virtual-time.md) has been seen to catch the same planted bug. Both forms of 22 tests were run with their bugs from
`test/planted`, and without. The flags, limits and waits are as they were, and the flapping test has one demand more.

**Twenty originals are deleted.** Both forms caught the bug, for the same reason, and the original passed without it. Some need a remark.

| test | remark |
|---|---|
| `TestCrossSiteBytes` | Fetching repair's pieces twice does not touch `local` and `hybrid`, whose repair crosses no link. Fetching reads twice failed those in both forms, at 1.30 and 1.34 against 0.72. |
| `TestRepairOutlivesAnyProcess` | The replacement caught the bug in 11 cases of 11, and the original in 10. Waste is counted before a paused process wakes, so it matters little that its timers go on. Four cases keep real signals, without that limit. |
| `TestSlowNodesCostFewCrossSiteBytes` | All three cases failed in both forms. The replacement names the extra bytes. The original did so once, and twice never healed. |
| `TestHelpersThatQueue...` | Both forms fail earlier than the list of bugs said: with every helper given up, no repair begins. The list now accepts that message. |

**Three originals stay.**

| test | why |
|---|---|
| `TestSeveralLossesCostWhatWasPlanned` | Both forms catch the bug, in the three cases that cross a link. But with no bug, `local/rack` failed once on real processes, beside another lab: the meter showed 0.034 for each byte against 0.02, and repair's counter 0. Alone it then gave at most 0.004 in six runs. The cause is unknown, and the virtual meter, which only models Raft's bytes, showed 0.002. |
| `TestRepairKeepsToABudgetThatChangesLive` | Both forms catch both bugs. But both also fail with none (see below), and "left unused" is just what one of the bugs is known by. |
| `TestRollingRestartFailsNoCall` | Each form caught a handover with writes under way in 10 runs of 13. **Neither caught a leader that stops without a handover, in 13 runs.** Perhaps etcd's own handover at a stop covers for ours. |

**Two tests failed with no bug planted**, in both forms. Neither was changed. The other 42 tests in virtual time passed.

- `TestRepairOutlivesAnyProcess/target/killed` wasted up to 0.77 against 0.5, in 10 virtual runs of 24 and 4 real ones of 16. The healer has been changed since, and this review did not run that change.
- The budget test left 0.28 to 0.49 unused against 0.2, in 3 virtual runs of 8 and 6 real ones of 10. Its 960 MB are now 16 stripes, not 64, so we suspect that too few batches are under way.

### Weaker, and put back

| change | what was lost | now |
|---|---|---|
| The tests of `schedule`'s backlog and leads went with that code. | Their successor has one job, so nothing tested what margins do to the queues, or a slow holder. Four bugs planted in `core/dispatch.go` passed the core's tests and the simulator's. | `core/room_test.go` has those cases again, and catches all four. |
| `TestANewFailureGoesAheadOfRunningWork` drives the real core. | The old form demanded that the urgent repair start at once. The new one had no limit. | It must start within 2 s of `dead_after`. It takes 0.84 s. |
| The odd object of three stripes became one of 68 MB. | That can be two stripes, so no plain PUT that was restored need have a middle one. | `TestRestoreWithNoBackup` also restores one of 135 MB. |

**Weaker, and left so.** Every test that fills with `labtest.Images` has the same bytes in a quarter of the stripes. And `test/run` no longer gives the race
detector `./test` or the packages that only compute. The one concurrent test of `code` keeps it.

### As strict as before

| change | why it holds |
|---|---|
| A commit after a repair; settling a stripe of no group; a restore under running gateways; waiting for a silent helper. | Each old demand is now a bug, by a changed promise. The opposite is demanded, and what remains true of the old one is still tested. |
| `rot` spreads its bits over all segments. The store's tests follow its new format. | The same number of bits, and the same demands. A bad sector must now also spare its neighbour in the slot. |
| The simulator's other four tests. | The same cluster, seeds and costs. A volume that needs no link may now overtake one that waits for a link, as the promises allow. |
| Streams around the length of a stripe; bad uploads. | A stream of unknown length is still cut at 16 MiB, and those edges are kept. The uploads grew with the stripes. |
| The forecast's sums by hand. | The model changed, and the tolerances did not. "Limited by the links" is now asked of `rs`, not `mbr`, whose time is still checked against the links' rate. |
| `bench faults` has more steps, and a grace period of 2 s. | The rounds keep their seeds. The seven planted bugs of safety and of a hung disk were run again, and each fails its test. Reclaiming a live stripe now shows first in the status, as stripes that lack all 48 fragments, and the list accepts that. |
| Recoding waits for every site, not for health. | The same body and limits, for a changed promise. |
| The tests of the chart, the ping window and the disk lag are deleted. | So is what they tested. The picture in the docs is still pinned byte for byte. |
| Secrets, endpoints, listings, the model, s3cmd and the fuzz tests. | Renames and added cases. |

## The watchdog of virtual time, and the projections again (2027-01-05)

These verdicts are from a second reviewer, who wrote none of it. Since the verdicts above, the existing tests that changed are the watchdog and two of salvage.
`test/run` asks for less free memory before it keeps files there, which changes no demand.

### The watchdog

On a starved machine it ended a test, and named no goroutine. It now fires only if it can name one, and none is helping the garbage collector.

**The old form was wrong.** In Go 1.26.8, `gcStart` and `gcAssistAlloc` take a goroutine out of its bubble, and the clock still waits for it. In 975 dumps of six
goroutines that only allocate, they were outside the bubble 4,819 times and inside 639. That this ended the failed run is likely, and not proven.

**It is as strict.** A mutex held across a sleep was planted, and was reported in 15 s with its waiter, also with a collection every second. So was a wait on a
channel from outside the bubble. A stopped clock with nobody to name now fails later, at the timeout of `go test`.

**Half of the new pattern never matches.** `runtime.Stack` hides the runtime's own frames, so `gcAssistAlloc` and `gcStart` were in none of those dumps. Only `[GC assist wait]`
is seen, which was 1,698 of the 4,819. The others read `[runnable]` or `[semacquire]`. If one of those holds a mutex that another wants, at two looks in a row, the watchdog can still fail
a sound test. It cannot pass a bad one. Matching those two states would close that, and has not been done.

### The five projections

They used to drive a copy of the healer, and now drive its core. All five pass, and the random picks still stop as many nodes.

| test | verdict |
|---|---|
| `TestFortyAtRandomHealByMarginAtThePlannedCost` | The same limits on cost. The end is checked more strictly, down to each stripe. The order has one exception that it did not have: a volume that needs no link may overtake one that does. The product now does that on purpose, so the old demand cannot be put back. |
| `TestANewFailureGoesAheadOfRunningWork` | As strict, with the limit that the first review put back. |
| `TestNodesThatReturnCancelTheirRepair` | The same limit of a fifth. It rebuilds 0.4%, and 100% with a planted bug that keeps the moves, which fails it. It passes if only the running jobs go on (0.7%). The old form never ran the code that stops them, and the script `the_holder_returns` catches that. |
| `TestTwoSitesDoNotWaitForEachOther` | As strict. That a seed replays is now checked on a whole trace, in `TestASeedReplaysExactly`. |
| `TestRepairWithNowhereToGoSaysSo` | As strict. Both forms take any error. The one that it gets is the right one: "no node has room". |

### Salvage

Both are as strict. The script `a_stripe_cannot_be_rebuilt` has the same input, and now pins the copy at 10 s, not 20 s, with no failed batch before it. The planted bug
"no copy from a former holder" moved with its code. It was run again, and the same test caught it in the same words.

### A planted bug that nothing catches

`go test -tags planted ./test/planted` fails on "a leader that stops without a handover", by the 13 runs [above](#tests-that-moved-to-virtual-time), which were not repeated. The bug stays in the list, and
[testing.md](../docs/testing.md) now says so, where it had said that each bug is caught.

It has since been [explained and mended](etcd-guard.md#the-handover-that-no-test-missed).

## With the checks in the gateways

| test | change |
|---|---|
| `TestACatalogGoesBackAndTakesMoreWritesThanItLost` | It needs writes after a rollback, which gateways now refuse. The workload and the demands are the same, but the nodes' tokens are hidden until those writes are done. |
| `TestSilenceCountsOnlyWhenTheNodesAreKnownToBeDown` | The nodes are now dead as well as down. Down alone makes an object unreachable, which a new test demands. |
| the planted "handover with writes under way" | It is now caught by `TestAHushedMemberHoldsWritesBack`. The test under load is unchanged. |
| the planted "reclaim of a live stripe" | The fault run failed with it, but in other words than were demanded, since one node had missed the delete. `TestAReleaseOfLiveStripesErasesNothing` catches it without luck. |
| the planted "a job clears a mark that is newer than its listing" | The simulator's seeds no longer reach it. The script `a_node_restarts` has that very case, and is now the test that must fail. |
| the planted "no wait for an absent helper" | The simulator's seeds missed it in one version of three. The script `a_helper_goes_absent_in_mid_repair` is now the test that must fail. |
| `TestReadsOutlastAStallInASiteThatTheyNeed` | Once small objects were whole copies, it missed its planted bug in 5 runs of 5. It keeps its reads and its stall, and adds reads that begin once the site is known to be silent, which is when that bug bites. |

That table, and the next two, were judged by someone who had written none of the changes.

## With failed disks

| change | verdict |
|---|---|
| The simulator may excuse a lost stripe (seed 770020) | Accepted. It is excused at the moment of the fault and nowhere else, and only if the fragments whose last copies *faults* erased are too many to decode without, by rank. A fragment that the healer erased, or could have copied for as long as `dead_after`, never counts. Each excuse is counted in the result. |
| The optimum and the plan count the rot and the dead helpers that a repair met | Accepted. They were the cost of fewer losses than the stripe had. A helper that is only absent or slow still does not count, so impatience shows as before. |
| The ailing rounds of `bench faults` fail one disk, in the place of one that hung or was slow | As strict: as many disks are harmed, and the failed one must be rebuilt too. Those rounds draw differently for an old seed. |

## With whole copies and shared parts

| change | verdict |
|---|---|
| `TestNoWriteIsAcknowledgedWithoutItsLastFragment` | It assumed that every stripe needs every node, which 12 copies do not. It runs as before with copies off, and again in a lab where every volume of copies needs every node. Stricter. |
| **refusal** in `bench faults` | With one node too few for a coded stripe, a small object can still have all its copies, until the gateways hear. That keeps promise 4. The old round now judges the larger writes, and a new one leaves too few nodes for any. |
| The bytes that a range may put on a link | Stricter: exactly the range, where an eighth more was allowed. The bound on what a *disk* reads beyond the range rose from 2 KiB to 128 KiB, which is the design. |
| "deleted before", in the restore's tests | The old case, a released object in a stripe shared with another, can no longer arise. Its counterpart for parts has a new test. |

## With lone losses regenerated

| change | verdict |
|---|---|
| The script `a_helper_is_spared` | It demanded ten whole fragments for a lone loss on disks that seek, which is no longer the design. It now demands pieces there. Its two old demands, that a helper is spared and that this never sends more between sites, are made of two nodes that die together. |

## With a node's limit above its site's

| change | why it holds |
|---|---|
| `TestAFullStoreGivesSpaceBack` | Clients may now fill 97% of a node and not 96%, so its bounds moved by that point. They are as narrow. |

## With one table of peers

These, and the two above, were read by someone who wrote none of them, and accepted.

| change | why |
|---|---|
| `TestNobodyStarves`, under clients | Repair must get 18% of the disk, where it was 5%, so clients must get 75%, where it was 90%. That is the new design. |
| `TestWritesWaitForFailedWritesButNotForLateReads` | A node that was late for a read used to turn coded writes away, if there was another volume. Now it must turn none away. |
| The relay's tests of calls to a silent gateway | The same cases, on `health.Table`. A call may end 100 ms later than before, since it looks at the table that often. |
| `TestTimeoutFollowsTheUsualButNotTheRare` | Moved to `health`, with the code that it tests. |
| Five planted bugs | The lines that they change have moved. |

## With admission and write-once reads

Someone who wrote none of these accepted them. The second is stricter once the surge has lasted 3 s, and looser before: there its bound is the second that the design promises.

| change | why |
|---|---|
| `bench faults` sends a fifth as many requests again, to a write-once bucket | Reads there take a new path. The old traffic keeps its rate and its random numbers. |
| `TestOverloadIsRefusedQuicklyAndEverySizeKeepsItsShare` demanded a p99 of 600 ms | A gate now waits for a sign of overload before it refuses, so it lets more in during the first half second, and that p99 became 603 ms. It now demands 500 ms after the first 3 s, and that no request at all takes over a second. |
| `TestOverloadIsRefusedAndShownAndEndsWithItsCause` was **weakened** before its first commit, after it failed | It was given a warm-up, and judges the median admitted read where it judged the p99, and 150 reads a second where it asked for 300. That is against our rule. The system does miss that p99 when a few disks are hot, at 5 s, and that has [since been mended](bug-overload-tail.md): the test is back in its first form. |
| The tests of `admission` give a large request 60 MB, where they gave it 6 s | The gate now works the allowance out from the bytes. The limits are the same. |
| `TestARequestOverTheLimitIsToldToSlowDown...` | One request that is held up no longer makes a gate refuse, so the test overloads it first. It demands the same answers. |

## With one forecast, and wider shapes

These were read by someone who wrote none of them, and accepted.

| change | why it holds |
|---|---|
| The forecast's sums by hand | The model changed (the dearer sync, small PUTs, eleven helpers for a lone loss, the room for a rack), and the tolerances did not. The test of an interrupted slice moved to `disktime`. |
| `TestTheProjectionAgreesWithTheRealRoles` | The same 15%. It counted the empty slots of copies, and so projected a fifth less data than was rebuilt. Its nodes had never seen their disks seek, and began with batches of one stripe. It now has three times the data, the scrub, and a third case with the whole load. [The runs](projection.md#why-it-was-a-third-too-hopeful). |
| `TestSlotsStayEvenThroughAYearOfDeaths` | It demanded nothing, and took minutes. As `TestSlotsStayEvenThroughDeaths` it has limits, and ten deaths unless `-deaths 274` asks for the year. |
| `TestABulkDeleteAndAnEmptyDiskLeaveFewOpenSlots` | It failed about one run in three, for two reasons. It counted every volume that is not full, although only the first 16 take writes; it now counts those, with the same limit. And it judged the empty disk by the first 9 or 10 new volumes, in which that rightly catches up with its peers' open slots. The same 2.2 times the mean now applies to the 20 or more that follow, on disks with room for them, and its open slots have a limit throughout. |
| `TestTheExampleStatesTheRealDefaults` | The example turns the cache on, and says that this is not the default. It now checks `local_parities`. |
| The tests of `code` | All run on 10+3 and 20+4 as well. The digests of the stored bytes and of the wire format are unchanged, and the new shapes have a digest of their own. |

## A watch that began in the past

`TestCallersNeverSeeChecksums` failed once on a starved machine: two events came without their previous values. That is a race in etcd, which starts a watch before it
notes that they are wanted. The test now makes its watch before the writes, and compares the same three events. A second reader found that this no longer had several events in one answer, so it also reads them from the past, without previous values. The product's one such watch, on the map, reloads
when a previous value is missing.

That reader wrote none of it, and accepts it as it now is. With checksums stripped from only the first event of an answer, the old test and the present one fail, and the one between them passed.

## A hung disk under small PUTs

Both were read by someone who wrote neither, and are at least as strict.

| change | why |
|---|---|
| `TestAHungDiskHoldsPutsForThreeSeconds` | It hung three fixed disks in turn, and in 5 runs of 24 no small PUT met any, which failed it. It now goes on until PUTs have met three. The limit is the same. |
| `TestAHungDiskIsToldFromABusyOne` | Stricter: a call that gives up meanwhile must not hide the stall. |

## Empty witnesses

`copies_need_a_verified_witness_or_everyone.txt` had site a wait because it could not know that site d's copies were sound. [Now it can](empty-witnesses.md),
so the story restarts those too, and demands the same: no swap. The reason in the log names the nodes that are waited for.

Someone who wrote none of it accepts it. The old story now rightly swaps, since site d's copies are verified, and the new story "a lone witness will do" pins that. The changed one still has only unverified
witnesses, and exactly half of the holders on their own disks, so it also pins "more than half". On real processes the four faults of [the check](promise-checks.md) then lost nothing.

## Clients in the site that is cut off

`TestAStallIsNotTakenForOverload` demands that no request gets `SlowDown` when the catalog leader's site is cut off. Its clients were always in site a, and in 2 runs of 12
the leader was too. Every request must then fail, after 5 s, and a gateway rightly refuses most of them sooner. In that draw the clients are now in site b. The load, the fault
and the demand are the same.

## With longer runs

| change | verdict |
|---|---|
| The script `emptied_holders_wait_for_those_that_are_away` | A batch now fills half of a worker's memory, and not a third. So its four stripes go as three and one, and not as two and two. Nothing else in its transcript changes. |

Someone who wrote none of it accepts it. A site that is cut off can serve nothing, so the old demand was wrong there, and the fault still meets clients that must ride out an election.
[s3.md](../docs/s3.md#overload) says that a lost site costs no errors, which holds only for the other sites.

## With one budget for a link

The tests of the budget on whole clusters are unchanged, and `TestABudgetOutlivesItsOwner` is new. These went with [the mechanisms](one-budget.md) that they described:

| test | change |
|---|---|
| `TestADividedTransferGivesWhatAWholeOneWould` | Gone. |
| `TestWhatBoundsTheBatchesUnderWay`, and the table in `core/room_test.go` | The cases in which the links' queue stretched now demand that it does not: 2 and 1 batches for 4 and 2, and 1 for 3. |
| three planted bugs | The same faults, in `relay/budget.go`. |

## Each node says whose its own fragments are

`TestADeadStripeOfAWriteOnceBucketGetsAReprieve` and `TestAWriteOnceStripeIsFreedOnlyAfterItsReprieve` asked about a volume's holders together, and now ask about one node, since that is
[how stripes are sorted](write-once.md#junk-under-a-true-id). They demand the same results. In the second, "no node says whose it is" is now a node that fails, where it was an empty list of nodes.

## A job's state has one owner, and salvage is a job

| change | why |
|---|---|
| Five tests of which jobs run have moved from `schedule` to `core/admit_test.go` | So has the code. They keep their names and numbers. Their volumes are now laid out in rotation, and not by `placement`. |
| The core's scripts with a former holder have new transcripts | A salvage lists only its two nodes, and no longer stops the repair or its swap. Each story still ends with the fragment on its holder. The one in which the former holder goes away now also demands that nothing is listed twice. |
| `TestAForgedSwapErasesNoWriteOnceObject` demanded a status that is not healthy, and then restored the map | Salvage now copies the slots back, so the status is rightly healthy. The test demands more: that every object can be read **before** the restore, as well as after. |

## The round of patience judges only its own batches

Seed 2701017 reported impatience 12 s into that round, before any repair of it had begun. The batch had been sent 208 s earlier, in a storm. The healer had cancelled it, that message was lost, and the worker
planned again when a helper's time ran out. Its site then lacked five of six fragments, so the links were the only way. The check priced it as if the one node that this round destroys were the only loss.
It now leaves out batches that were sent before the round began. Every other is judged as before, and no trace changes. Someone who wrote none of it has read this, and the change to the forged swap's test, and agrees.

## With a shorter suite

| test | change |
|---|---|
| `TestUnknownIsToldFromFailed` | It gave a delete one second. On a starved machine that ran out before any write was sent, and "nothing was changed" was then the right answer. Time now runs out after three writes have failed. The demands are the same, and the first can no longer pass without a write. |
| `TestAHugeObjectStreamsThroughLittleMemory`, `TestBenchHeal` | Only with `REGROW_TEST_RACE`, the first does not judge memory, and the second does not judge how far the meter's estimate lies below the plan. |
| `TestAnInstallThatWaitsIsDroppedWithItsBatch` | The waiting has moved into the store, and so has that half of the test. The node's half shows that it passes the context on. |

## With a founding that begins an era, and a backup in sections

| test | change |
|---|---|
| `TestOneSiteCannotFenceAGroup` | Its forged token was of era 0, which a node now rightly takes for older than its own. It is forged in the cluster's era. The demands are the same. |
| `TestADamagedBackupIsNeverMisread`, `FuzzBackup` | The sample's two items are now in two groups' sections, and every section is read. Every cut and every flip is still tried. |

## With bundles

| change | why |
|---|---|
| `TestASmallRun` of `bench catalog` became `TestARunChecksEveryAnswerThatItTimes` | The benchmark now drives a running cluster, so it has no files, sizes or projection to check. The new test also demands that a wrong answer fails the run. |
| `deleteAndReclaim` | Stricter: no bundle may be left either. |

Someone who wrote neither has read both.

## A planted bug has two symptoms

With "a swap after the first page of a listing", `TestRepairInTinyStepsThroughPowerCuts` always fails. But in 1 of 6 runs at a88db21, and 2 of 6 later, it does so sooner, because the shortened repair is over before the power can be cut.
The test now checks the fragments before it gives up for that reason, so it names the fault either way.

## A fault run for two cores

`TestPromisesHoldUnderFaultsAndALightLoad` is new. The six other fault runs are unchanged, and run with `./test/run --all`. [On two cores](suite-time.md) three of them were tried, and failed for lack of time.

## Keys, public buckets and CORS

| test | change |
|---|---|
| all that run `bucket write-once` | They add `--yes`, since it now asks. |
| `TestWhatIsNotOfferedIsRefused` | `DELETE ?cors` and `OPTIONS` are offered now. `DELETE ?policy` and `PATCH` take their places. |
| `TestARestoreNeverWidensAccess` | It also withdraws public reading in the lost time, and demands that it stays withdrawn. So three keys await confirmation, not two. |

## The topology has a version

[No process reads the cluster file any more](topology.md), so tests that edited it had to change how they do.

| test | change |
|---|---|
| `TestWatchKeepsTheLastGoodFile` | Went with `Watch`. Its refusals are in `TestRefusals` and `TestOnlyALaterGenuineEditionIsTaken`. Its last case, a removed name that is used in another site, is "a removed name comes back". |
| `TestALostSitesMembersAreSeatedElsewhere`, `TestTheClusterTakesItsOwnBackups` | Run `regrow apply` after their edit. They demand the same, and the second also that the restored map gets the topology back. |
| `TestNothingRunsWithTheSitesReordered` | Also demands that `apply` refuses the file. It then signs it as a new version 1, and demands the same of every role as before. |
| `TestEachEndpointOpensForItsRolesAlone` | Has the healer's two new calls. |
| the fault runs' full disk | Sets the capacity by a new edition instead of an edit of the file, and restarts the nodes as before. The healers get it in the background, as they got the file, so no fault waits for them. |
| `TestRefusals` | A site's only healer that moves is refused in other words. Abandoning dead nodes that a volume cannot be read without was allowed, and is now refused. |
| `TestAProcessStartsFromTheLatestSoundCopy` | A start now mends the process's own copy, so the case with no copy takes an empty folder. |

## The backup's age

`TestTheDashboardAndAlertsAskForWhatIsExported` demands that every series which an alert names exists. The new alert names the last backup's age, and that lab had taken none.
It now takes one first. The demand is the same.

## The links' budget

`regrow budget RATE` became `regrow repair limit RATE --links`, and the tests that set a budget call that. Their demands are the same.

## A second restore

`TestARestoreKeepsWhatItDisplaces` is stricter. After its old steps it restores twice more, and demands that no deleted key comes back. [That found two faults](out-of-trouble.md#an-empty-version-that-lost).

## Installs need an order

Some tests planted fragments with a node's certificate, which [no longer suffices](orders.md). Their demands are the same.

| test | change |
|---|---|
| those of `test/races` that call `install` | The healer's proxy confirms an order for just that fragment. |
| `TestForgedFragmentsStopNoRestore`, `TestAWriteDoesNotQueueBehindInstalls`, and the node's tests that use `alone` | A stand-in for a healer confirms the orders. |
| `TestEachEndpointOpensForItsRolesAlone` | Has the new call, `redeem`. |
| `TestTheCallsOfEachReleaseAreUnderstood` | The calls of 0.1.0, which is not out yet, were recorded again: `install`, `have` and `inspect` have new fields. |

## Limits and maintenance

Both tests were new, and someone who wrote neither has read the changes.

| test | change |
|---|---|
| `TestRepairInsideASiteIsPausedAndLimited` | It measures the rate over 48 s and not 20. The test was wrong: one fragment was a fifth of that span, and the bound is a fifth. The bounds are the same, but a burst at the start could now average out. |
| a cluster with a whole site in maintenance | It demanded that at most a fifth of the site is rebuilt. `TestADeathElsewhereRebuildsLittleOfASiteInMaintenance` replaced it, which runs the schedule alone on 300 nodes and demands the fewest slots. No cluster test bounds those bytes. |
| the planted bug "a move is a repair" | Planted in the same line, which has been reworded. |

## A volume's first write

`TestWritesThatWereCutShortDoNotStopAReform` failed in about a third of its runs on a starved machine. Each time, the stripes in doubt were in volumes that held no others.
A node that holds nothing of such a volume may never have been given anything, or may have lost its disk, and the restore cannot tell which. So it asks for `--accept-loss`.
**That is a limit of the system which we [accepted](out-of-trouble.md#re-forming), and did not mend.** Our first change only avoided the case, and someone who had not written it found that less strict.
The test now runs twice, as they proposed. With a stripe in every volume, it must not be refused. With the old workload, it must succeed or else give just that refusal, and then succeed with the flag. Every acknowledged object must be there in both.
The limit has [since been mended](bug-first-write-stops-a-restore.md), and neither run may be refused.

## A premise that was left to placement

`TestRotInAHelperIsNeverPassedOn` rotted the sixth node of two sites, and waits until half as much again as the lost node held is rebuilt. Repair meets only rot in the lost node's volumes,
and placement is random, so about one run in a thousand had too little of it. The test now rots, in each of the two sites, the node that shares most with the lost one. That is at least the mean, which is 60% of the lost node's
bytes. Its limit, its load and the number of flipped bits are the same, and more rot is in repair's way than before. Three runs rebuilt 2.5 to 2.6 times what the lost node held. A second person checked the change.

## A move was charged for the new topology

`TestANodeAndARackAreAdded` failed with 0.103 bytes on the links for each byte moved, against 0.1. Metered second by second, at an earlier commit and now, `add-node` itself sends 260 to 380 kB in its first second, and the
moves of 5 to 6 MB send 120 to 150 kB, 13 s later. Neither has changed. The test charged both to the moves, which is about 0.09. It used to read about 0.05 only because its sample of the idle links, taken just after the fill, was 60 kB/s where
they really carry 40, and so 20 s of that excess was subtracted. That sample is now about right.

The test now meters the two apart. Adding the node may cost 500 kB, and the moves 0.075. It also demands that no move had begun before its meter did. Twelve runs gave at most 376 kB and 0.044.
A second person checked the change, and lowered both limits from 600 kB and 0.1, so that together they allow no more than the old test did with its 400 kB of excess.

## A verdict on the lost node

`TestExplainForetellsARepair` destroyed the node of its object's eighth fragment, and demands that exactly the foretold bytes are rebuilt. Repair's totals count all that a node held, and in one run of five that was also a verdict of 135 bytes.
With a verdict on every volume it failed at once. It now destroys the first node that holds nothing else. Its demands are the same, and a second person checked the change.

`TestWritesThatWereCutShortDoNotStopAReform` waits for a stripe that paused nodes cannot have taken. A verdict no longer counts as one, since it is no client's write. It had not failed for that.

## The idle links in virtual time

A gauge takes the idle links' rate off what it meters. In virtual time all timers keep in step, and one second carries from 18 to 75 kB. Samples of 4 s gave 35 to 46 kB/s, and so `TestANodeAndARackAreAdded` read from -0.006 to 0.050 in five runs, against 0.075.
A simulated cluster is now sampled for 10 s, and for 21 status calls in the place of 5. Nine runs gave 0.009 to 0.046. No limit has changed, and labs are sampled as before.

`TestXMLFromANarrowKeyStaysWithinTheGatewaysMemory` now logs its peak. Its limit is the same.

## More writes than were lost

`TestACatalogGoesBackAndTakesMoreWritesThanItLost` needs the group to pass its old revision, and made 300 PUTs for that. It failed once on that premise, with 383 against 388.
The lost history has 111 revisions of clients, one for each write, and the healers' tokens. With an audit every second those came to 112 to 206 in ten runs, by how the eight healers' timers fall.
The test now makes as many PUTs as there are revisions to pass, and at least 300. It still checks the premise, and its demands are the same. A second person checked the change.

## What became of the tests that were loosened

At 0.1.0 these had been made easier after they failed.

| test | now |
|---|---|
| `TestOverloadIsRefusedAndShownAndEndsWithItsCause` | [Back in its first form](bug-overload-tail.md). |
| `TestWritesThatWereCutShortDoNotStopAReform` | [Accepts no refusal](bug-first-write-stops-a-restore.md). |
| the store's test of unsaved removals | [Covers a write that was not flushed](bug-unsaved-removal.md). |
| `TestFlippedBitInARunningLeader` | [Rot in a revision](bug-rotten-revision.md) has tests of its own. |
| the fence in `bench faults` | Must come within the 30 s that are promised. They run from the members' start until a status that says so has arrived. |
| `TestAnImageFromTheCLIKeepsUnderTwoKeysAndIsStillFreed` | Its 550 bytes had become 700, since on a busy machine the CLI's parts come apart and share fewer stripes. That is the machine's doing. `TestAnImageWhosePartsComeTogetherKeeps550Bytes` demands the 550 again, in virtual time, where an image has about 400. A second person checked it. |
| `TestABulkDeleteAndAnEmptyDiskLeaveFewOpenSlots` | As it was [reviewed](#with-one-forecast-and-wider-shapes). It still leaves the first new volumes out of its upper limit, since an empty disk is meant to catch up. |
| `TestRepairInsideASiteIsPausedAndLimited` | It keeps its 48 s, since its first form was wrong: a batch of two of its fragments shows all at once, and is two fifths of 20 s, where the bound is one fifth. `TestRepairKeepsToItsLimitFromTheMomentItResumes` has the 20 s and the same bounds, with fragments of a quarter of that size. It begins as repair resumes, so a first burst counts. |
| a whole site in maintenance | `TestADeathDuringASitesMaintenanceDoesNotRebuildTheSite` is back, word for word. It is blunt, since its two running nodes can take only a sixth of the site: it passed five times with a planted bug that overrules all maintenance. So the test of the schedule stays. |
| the simulator's excuse of lost stripes | [Gone](simulator.md#no-loss-is-excused). Its test became `TestFaultsSpareAFormerHolderOnlyPastTheTolerance`, with the same five cases. |
| `labtest.Images` | Four tests of repair had lost three quarters of their stripes. `TestRepairOfShortStripes` runs their bodies again, with the same bytes and limits, in as many stripes as at first. The fifth, in test/s3port_test.go, only asks whether a large write gets through. |

## Failed attempts counted as lost bytes

`TestSeveralLossesCostWhatWasPlanned` demands that repair rebuilds what the lost nodes had used, within 5%. If a node was late during the fill, they also held [failed attempts](random-failures.md#rebuilt-bytes-that-differ-from-the-lost-ones) for some seconds, and repair is right to skip those.
The test now first waits until the cluster has one stripe for each object. Its demands are the same, and it makes them even if that wait runs out.

## A planted bug that was caught by luck

With "each gateway takes the whole budget", `TestRepairKeepsToABudgetThatChangesLive` passed 1 run of 6 in virtual time, and two more were within 0.04 of passing its first bound. Its 16 stripes may leave all of a link's traffic to one gateway. The list now names `TestRepairOfShortStripes/budget`, which has 64.

## A second reading of the last changes to tests of repair

By a second tester, who wrote none of them.

| test | verdict |
|---|---|
| `awaitNoGarbage`, in `TestSeveralLossesCostWhatWasPlanned` | As strict, by reading. No bound changed, and a wait that runs out excuses nothing. The loss no longer comes while failed attempts are on the nodes. |
| the simulator's injector | Stricter in what it demands, by reading: no loss is excused. The fault that it holds back is the one whose loss was excused, so a salvage that loses its last source within `dead_after` is no longer played. Its test keeps all five cases. |
| the planted "each gateway takes the whole budget" | As strict. The test that it now names failed 3 runs of 3 with the bug, at 1.26 to 1.51 of the budget, where the bound is 1.05. The old test keeps its demands. |
| the two tests of crowded disks that empty the reserve, and the stand-ins in internal/healer | As strict, by reading. |
| `TestAForgedMoveErasesNoLostObjectThatLacksAFragment` | **Weaker.** Four fragments of five are an easier case than two copies of three. So the first form was put back under this name, as the test of [a bug that was then open](bug-forged-move-erases-thinned-object.md), and the easier one is `TestAForgedMoveErasesNoLostObjectWithFourFragmentsOfFive`. |

## A rolling restart that did not wait

`TestCertificatesAreRenewedAndEveryProcessRestarted` [depended on the machine's speed](random-failures.md#a-rolling-restart-that-sent-bytes-between-sites). It now has a `dead_after` of 15 minutes, and waits until each node has been compared. Its load, its order and its demands are the same.

What it gave up is in `TestNodesThatRestartOneAfterAnotherAreNotDeadAndCostTheLinksNothing`, in virtual time: the same cluster, data and rates, 5 s, and no wait between restarts. That has the same demands, and also forbids any death, which the old test let pass.

## Second reading of the unheard member and the rolling restart

By a second tester, who wrote neither.

| test | verdict |
|---|---|
| `TestAClientWhoseMemberIsNotHeardIsServedOrNotReady` | Stricter in its outcome, but at first **weaker** in time. With the member looking every 3 s, it and its two companions passed, and only the first form failed. So one constant, `lookEvery`, now sets both the pause and the count, and `TestOnlyALeaderThatIsHeardAndDoesNotAnswerIsGivenUp` fails with that change. Both forms passed 5 runs of 5 on the fixed code on a starved machine, and both fail with the fix turned off. No race was found: a change of leader can only make it pass. |
| `TestCertificatesAreRenewedAndEveryProcessRestarted` | As strict together with its twin, by reading. No status is cached, and each begins with new polls. A node can still pass for whole from before its restart, but only if its last answer took 0.75 s or more, and no poll of it then ends until the status gives up. That skips one wait, where the failure needs all three holders of a volume unverified. |
| `TestNodesThatRestartOneAfterAnotherAreNotDeadAndCostTheLinksNothing` | Stricter about deaths. It restarts no etcd member or gateway, which the real test still does. It passed 4 runs of 4. |

## A healer may read a manifest

`TestEachEndpointOpensForItsRolesAlone` lists the healer for `manifest`, since [a forged code](bug-forged-code-erases-lost-object.md) is told by it. A second tester, who did not write the change, read it and did not run it.

**As strict.** One entry of its table changed, with the design. It still calls every endpoint as every role, and demands that another site's healer, a node, a gateway and a removed process are refused this one.
The call changes nothing that is sound. A manifest has a stripe's code, digests and hashes of bucket names, and no key, tag or byte of an object. A site's healer could already have its nodes fetch any fragment, so it gains nothing,
and [what a healer can still do](../docs/security.md#what-a-healer-can-still-do) stays true of this call.

## A flood that sometimes brought no late refusal

`TestARestoreBringsBackNoPutThatWasToldToSlowDown` was new, and failed 1 run of 20 because its flood had left no PUT to be given up at the disks. Its author first let it pass in that case.
A tester found that **weaker**: without the fix it passed 1 run of 3. It now repeats the same flood, up to six times, and fails if none brings such a PUT. The tester read that as being as strict as the first form, and did not run it.

## A refused part has a verdict

`TestARefusedPartHasAVerdict` was marked as expected to fail, and was replaced with [its fix](bug-refused-part-returns.md). A tester who wrote neither read both.

**Stricter.** It refuses the same part. The marked test took any verdict. This one demands exactly one, of the right kind, write and upload, and that the refusal fails if none can be stored.
It fails with the fix taken out, and passes with it. Neither form runs a restore: that was tried on real processes.

## Garbage that is rebuilt after an upgrade

`TestWhatEachReleaseStoredIsRead` demanded that nothing is rebuilt when a lab starts on an old release's disks, since repair would hide a disk that cannot be read. It failed once, with one coded fragment of 128 bytes.
That is the size for the recording's deleted object, which is freed while the healers compare the restarted nodes. If one holder has freed it when it is listed, repair rightly cannot tell it from a slow write. This is read from the code, and was not reproduced.
Skipping what the healer has just freed would close that, but a restore can bring such a stripe back to life, and the waste is a fragment. So the test now allows fragments of up to 256 bytes. Every disk holds larger ones of each stored, coded object.

A second tester read that: **weaker**. It bounds the mean size, so small fragments pass and can hide a larger one. `TestEveryFragmentThatAReleaseStoredIsRead` now makes the old demand with no healer running:
every record in each recorded node's files must be listed and read.

## The catalog in etcd is gone

[Ledgers](ledgers-only.md) took its place. Tests of verdicts and restores are listed apart. All unit tests of the catalog's users, and `test/races`, now run on a ledger's store.
A second tester compared the list with the old tests' names, read the migration's tests and this table, and found no demand for a client lost.

| test | change |
|---|---|
| `TestEveryTestPassesOnALedgersStoreToo` | Dropped. That is now the only run. |
| `TestUsageIsExactWhateverHappensToItsTally`, `TestOnlyAQuorumSaysThatABucketIsFull` | Dropped with the tally, for `TestALedgersTotalsAreExactAtOnce` and `TestOnlyALedgerThatIsUpToDateSaysThatABucketIsFull`. |
| `TestACatalogThatWouldFillIsWarnedOf` | Dropped, for `TestTheStarterFilesLedgersHoldTenBillionObjects`. |
| `TestAnErasedGroupIsRestoredWithinTheQuotaThatHeldIt` | Dropped. No restore fills etcd. |
| `TestAnUnreadableBundleKeepsItsStripesAndStopsNothing` | Dropped. Only a migration reads bundles, and `TestLedgersAreGivenEveryRowThatTheyNeed` demands that a bad one stops it. That test now lays the old rows out itself. |
| `TestBundlesAgreeWithAListOfWhatLives`, `TestSettleRacesACommitThatIsBundled` | Now `TestReferencesAgreeWithAListOfWhatLives` and `TestSettleRacesACommitThatTheFloorPasses`, as they ran on ledgers, but for the old restore's `Decided`. |
| `TestAnImageKeepsLittleMoreThanOneKey` | Now `TestAnImageTakesLittleOfALedgersDisk`: the same 500 bytes, but of a real store's tables. |
| `TestAnImageWhosePartsComeTogetherKeeps550Bytes`, `TestAnImageFromTheCLIKeeps700BytesAndIsStillFreed` | The same bytes, but compressed, as bundles were and tables are. Ten rows are allowed instead of two, since a row takes no memory. |
| `TestManyFoldersTakeFewCalls` | It deletes one key in 256 at random, and no longer half of the sampled ones. |
| `TestABatchThatFailsAsAWholeAfterItsAnswerHasBegunBreaksTheConnection` | 1,024 keys are now deleted at once, so another batch first takes 1,000 of the places. |
| `TestAnErasedSiteIsRebuiltWithinTheBudget` | A budget of 5 MB/s instead of 8, and one more reading, before the start. The site was healthy 5.7 s after its start, which left no two readings 5 s apart. The limits are unchanged. |
| `TestStatusNamesSaturatedDisksAndKnowsWhenTheyWillBeDone` | It first has the status rest its trial writes, whose segments sometimes took over half of its slowed disks' time. The limits are unchanged. |
| `TestExplainForetellsARepair`, `TestATopologyIsReviewedSpreadAndKept` | They count the rebuilt bytes without the log's. The first failed once by a segment of 434 bytes. |
| `TestAHealerLiftsNoFence`, `TestAHealerWritesNoOtherSitesRecordsAndNoEra` | The first tries the map, which has the only fence. The second waits for its connection with an empty transaction, since a healer may no longer read all those keys. |
| `TestAGroupWithoutItsQuorumIsNotHealthy` | It covers the ledgers too. |
| `TestAnUpgradeFailsNoRequestAndRepairsNothing` | It upgrades the ledgers too. Repair completes segments that a restart tore, 166 of 633 bytes in one run. A bound on the mean fragment was read as weaker, so repair now counts the log apart, and nothing else may be rebuilt. The links may carry that much, and 20 kB of lists. |
| `TestAFullCatalogRefusesNewObjectsAndGoesOnDeleting` | It fills the ledgers instead of etcd. |
| `TestAFullExternalGroupThatTellsNoQuotaRefusesNewObjects` | The refusal is 503 and not 507: it is the log's group that is full, and no delete would help. Its GET failed on ledgers, and is now the test of a [fixed bug](bug-full-log-group-stops-reads.md), which was found after that reading. |
| `TestTheDashboardAndAlertsAskForWhatIsExported` | One run, with no metric excused. |
| `TestAHealerChangesOnlyWhatConcernsItsSite`, `TestAHealerCannotUndoABurial` | A healer may now neither fence the catalog nor take a lease there. It is given the operator's lease to try with. |
| `TestWhatEachReleaseStoredIsRead` | Its run in etcd and its run on ledgers are one, with the demands of both, but for the bound on what is rebuilt, which a torn checkpoint could pass. `TestEveryFragmentThatAReleaseStoredIsRead` demands what that stood for. The restore replays the log, and the backup is read by `migrate`. |
| `TestAnObjectOfAnEarlierReleaseIsRestoredWithItsChecksum` | It migrates, and restores with no file. |
| `TestAnOperatorMovesTheCatalogToLedgers`, the five `TestAMigration...`, `TestTheVerdictsFromBeforeAMigrationAreFreed` | Now three parts of the first, on a recording of 0.1.1 with two groups, and with all their demands but one: no client works until the migration has ended. |

## Five tests of the ledger that were removed

A tester who wrote none of them read each beside today's tests.

| test | verdict |
|---|---|
| `TestAReplayThatLeadsElsewhereFails` | **Lost.** The comparison with the archive's digest moved into the ledger, where no test made it fail. It is back under the same name, and also demands that the ledger has not served. |
| `TestARestoreListsUntilTheEndStandsStill` | Its mechanism is gone: a ledger now surveys again before it goes on without the others. What a client needs is in `TestASegmentThatLandsAfterTheOthersWentOnIsNotAcknowledged`. |
| `TestARestoreRefusesWhatItCannotBeSureOf` | Kept in two parts: `TestEmptyLedgersDoNotStartInAUsedClusterWithNoLog` and `TestAFileOfALaterReleaseStopsARestore`. A folder in use is now mended and no longer refused, which `TestALedgerMendsItsOwnFolder` covers. |
| `TestPagesAddUpToTheNaiveListing` | Kept. Its call is gone. `TestAFoldedRangeAgreesWithANaiveOne` judges single pages of the same keys, and the catalog's `TestListAgreesWithANaiveOne` adds pages up. |
| `TestTwoHistoriesAreNeverMixedOrChosenBetween` | Changed with the design, since a late segment of a lost history would have blocked every restore. `TestASegmentOfALostHistoryDoesNoHarm` demands exactly the acknowledged history, and that a ledger of the other is told so. It relies on a new epoch storing a segment before it acknowledges anything. |

## A blackout on ledgers

`TestRacksThatReturnOneByOneCostTheLinksNothing` demanded that no byte cross. It now allows the measured size of the segments that never reached the dark site, which is [a few kilobytes](occasional-failures.md).
A second reader found it as strict: no object's fragment fits under that limit.

## Two rolling restarts

A second tester read both. [Another entry](steady-tests.md) has the causes.

| test | change | reading |
|---|---|---|
| `TestCertificatesAreRenewedAndEveryProcessRestarted` | It demanded that no byte of repair crosses a link. Now as much may cross as was rebuilt of the ledgers' log. | At first **weaker**: a small object's copy could hide under that. So if anything crosses, nothing but the log may have been rebuilt. |
| `TestRollingRestartFailsNoCall` | Calls may fail only if Raft's term rose by more than the leaders that were stopped. | At first **weaker**: the product might cause that election. So `TestPlannedRestartsFailNoCall`, whose elections take 10 s, now forbids any extra term. It had none in 12 runs on a starved machine. An extra election that needs the timeout of 1 s is no longer caught. |

A third, `TestNodesThatRestartOneAfterAnotherAreNotDeadAndCostTheLinksNothing`, sent 252 unplanned bytes in one run of about eight. That is less than any piece of an object. We did not trace them. By reading, repair met a segment of the log
that was being deleted, and asked another site for it, which promise 5 allows. We first gave it the rule of the first row. A second reader refused that, since a move's bytes could hide under it. **The first row still has that hole.**
Its limit is now 1,023 bytes, one less than the smallest object, and none may be of offloaded reads. Another reader accepted that as **slightly weaker**: an object's fold or manifest could hide under it.
Several segments at once would still fail it. The cure for both tests is to count the log's bytes apart where they cross.

## A slow answer to `repair resume`

`TestRepairInTinyStepsThroughPowerCuts` failed in 3 of 17 runs, because the repair was over before the second cut. In the run that we timed, `repair resume` answered after 5.5 s, and the repair had ended by then. We did not trace that delay.
The test now watches the repair while the command runs. The command must still succeed, and both cuts must still meet a running repair. It then passed 20 of 20.

## Two premises that depended on placement

Both tests failed on [seed 410901](seeds.md#seed-410901), where a share moved honestly. Their assertions and waits are unchanged.

| test | change | still fails if |
|---|---|---|
| `TestAShareLeavesASiteOnlyWithItsConsentOrTheOperators` | It stored one object, and the log's placement decided whether the donor should agree. It now stores objects until the thief has a share, and asks for the donor's only one. The donor's leader is replaced first, so that its figures are fresh. | the donor agrees without comparing the two sites |
| `TestASiteInMaintenanceIsNotRebuilt` | Repair is paused until the site is destroyed, and runs for all of the 80 s after that. | healers ignore the window: 0 of 26 shares are left |

## Racks that return in all sites

That case of `TestRacksThatReturnOneByOneCostTheLinksNothing` shows [an open bug](bug-deposits-cross-after-a-blackout.md). It is now the marked `TestRacksThatReturnInAllSitesCostTheLinksNothing`, with the same steps and demand.
Its place in the gate is taken by a **weaker** test, which lets as much cross as was rebuilt of the log. A few fragments of objects could hide under that.

## With the new log and the key ring

A model that wrote none of it read 156 changed tests between 1e15d72f and ebf5d2b8, and ran none. These are its verdicts, but for tests that only gained cases or changed in form.
Every simulation now runs under a seeded scheduler, so a given seed gives another run than before.

- `TestStoredBytesNeverChange`: new shapes get a digest of their own; the earlier digests are unchanged.
- `TestADepositCountsOnlyOnceItIsSpread` (replaced): deleted with deposits; one volume with all twelve copies is demanded instead. Sound.
- `TestOneNodesWordNeitherBlocksARestoreNorDeletesAnything`: the unknown kind of file moves from 4 to 5; as strict.
- `TestAFileOfALaterReleaseStopsARestore`: the unknown kind of file moves from 4 to 5; as strict.
- `TestASecondBackupPassesTheFirstAlthoughTheClockWentBack` (replaced): was marked and compared positions; replaced by TestASecondBackupSupersedesTheFirstAndItsFilesAreFreed, which compares stores. Stricter for format 3; before `upgrade finish` the clock still dates the leap, and no marked test says so any more.
- `TestALoadThatStallsAfterItsLastLookDoesNotPassOneThatHasFinished`: unmarked; both orders, and compares stores. Stricter for format 3; it no longer covers an unfinished upgrade, where the old leap stays.
- `TestWhatWasAcknowledgedOutlivesAnyLossOfLedgers`: workload changed: some seeds run in generations, some switch, one never does. Same seeds, faults and assertions.
- `TestRestartedLedgersTryToStoreTheLastSegmentAgainAndThenShowIt` (replaced): replaced by a stricter one: the unstored tail must stay hidden.
- `TestChangesAreRefusedBeforeTheLogOutgrowsItsList`: workload changed, and disclosed after I asked: the 320,000 files are merged segments, since pieces no longer count against the room. Same limit and assertions. Nothing here bounds the list for pieces any more.
- `TestACommitWhoseAnswerWasLostIsRecognisedAfterAnOverwriteWithoutHistory`: stricter: its bug mark is gone, same demands.
- `TestAnOldObjectNeedsNoReferenceToGetItsKey` (replaced): was marked; the bug is not fixed, but declared a limit. The replacement demands the safe answer (set aside).
- `TestAPartIsNotStarvedByOthersOfItsNumber`: was marked; workload changed (rivals began earlier; later rivals have a test of their own). Stricter about answers. At format 2 it accepts ten lost tries.
- `TestANullVersionThatIsOvertakenIsReleasedAndNoOther`: its fault is **narrower**, and disclosed: answers are lost up to the commit's own, which still tests the recognition of a lost commit. Same assertions, so as strict about answers. A later write that is never answered is no longer covered.
- `TestAResumeByTheLastReleaseLiftsAPauseForEverywhere` (replaced): was marked, and is deleted with no code change: it acted as 0.2.0, which does not run beside 0.3.0. No answer to clients is involved. Accepted.
- `TestRollingRestartFailsNoCall`: stricter: an allowance is gone, or a bound is added.
- `TestASegmentThatRotsKeepsItsNameAlthoughItsMarkFoundNoRoom` (replaced): was marked; the flag is now demanded with no mark, and passes. Stricter.
- `FuzzSegment`: drops the check of a deleted field; records are checked as before.
- `TestASegmentThatAReplayFindsRottenKeepsItsName` (replaced): replaced by a test of the volume's flag. It was weaker for ledgers on old disks; since 9999dfb0 the flag names the segment, and two tests hold that. As strict.
- `TestAKilledStoreNamesItsLatestSegmentIfThatHasRotted` (replaced): replaced by a test of the volume's flag. It was weaker for ledgers on old disks; since 9999dfb0 the flag names the segment, and two tests hold that. As strict.
- `TestATornSegmentIsNotCalledRotten` (replaced): back as TestATornSegmentIsDamageButIsNotNamed. That a torn write is damage is availability that the design gives up.
- `TestASegmentThatRotsRightAfterAPowerCutKeepsItsName` (replaced): replaced by a test of the volume's flag: as strict for empty ledgers. **weaker** for ledgers on old disks: after a power cut, or with no mark, only the flag is demanded, not the name (the mark is unsynced, as in 0.2.1 and by the design's step 3).
- `TestARepairedSegmentThatRotsKeepsItsName` (replaced): replaced by a test of the volume's flag: as strict for empty ledgers. **weaker** for ledgers on old disks: after a power cut, or with no mark, only the flag is demanded, not the name (the mark is unsynced, as in 0.2.1 and by the design's step 3).
- `TestASegmentKeepsItsNameIfNothingIsLeftOfItsRecord` (replaced): 'head' is replaced as strictly by the flag. 'file' is **weaker**, and disclosed: after a kill, no longer after a power cut (the mark is unsynced again, as in 0.2.1 and as the design's step 3 asks).
- `TestAnErasedSegmentIsNotCalledRotten` (replaced): replaced; no longer deletes the index, but adds a kill. It guards availability only. Accepted.
- `TestADiskThatHasNoRoomForTheMarkTakesTheLog`: deleted or cut with the mark's sync; guarded no answer but through the mark.
- `TestTheReserveMakesRoomForTheMark` (replaced): deleted or cut with the mark's sync; guarded no answer but through the mark.
- `TestTwoHoldersOnOldDisksDoNotEndTheLog`: was a marked unit test; now a passing simulation that checks the answers. Stricter.
- `TestOneSiteCannotMakeUpARottenSegment` (replaced): deleted with the census's names. TestWhoMayOpenTheLogOnAList keeps empty ledgers closed in these stories (it has whole copies only). One site's false report now costs a `regrow restore`.
- `TestRottenSegmentsCountInSlotsThatARebuiltMapLacks` (replaced): deleted with the census's names. TestWhoMayOpenTheLogOnAList keeps empty ledgers closed in these stories (it has whole copies only). One site's false report now costs a `regrow restore`.
- `TestOneSitesRottenSegmentCountsIfNoOtherHolderAnswers` (replaced): deleted with the census's names. TestWhoMayOpenTheLogOnAList keeps empty ledgers closed in these stories (it has whole copies only). One site's false report now costs a `regrow restore`.
- `TestACodedSegmentIsHiddenOnlyIfSilentHoldersCouldMakeItReadable` (replaced): deleted with the census's names. TestWhoMayOpenTheLogOnAList keeps empty ledgers closed in these stories (it has whole copies only). One site's false report now costs a `regrow restore`.
- `TestAnUpgradeFailsNoRequestAndRepairsNothing`: stricter: an allowance is gone, or a bound is added.
- `TestTheConsoleStatesOnlyWhatItKnows`: expects another headline; the other demands stay, and two are added.
- `TestCertificatesAreRenewedAndEveryProcessRestarted`: stricter: an allowance is gone, or a bound is added.
- `TestADepositIsNotUndoneWhileAllItsHoldersAreOff` (replaced): renamed and unmarked, same body. Stricter.
- `TestAChangeThatRestartedLedgersCannotDepositOutlastsTenNodes` (replaced): was marked; now demands 503 for a minute, so nothing is shown that could be undone. As strict.
- `TestADepositIsNotUndoneWhileItsLastHoldersCannotGiveIt` (replaced): renamed and unmarked, same body. Stricter.
- `TestEmptyLedgersOpenBesideATornCodedSegmentWithoutOneSitesNodes` (replaced): runs `regrow restore` first (availability given up by the design); same answers.
- `TestADepositOutlastsAnyTenNodes` (replaced): runs `regrow restore` first (availability given up by the design); same answers.
- `TestACodedDepositIsNotUndoneWhileAnotherSitesNodesAreOff` (replaced): accepts the right answer 404 beside 503; never the object. As strict.
- `TestAChangeThatRestartedLedgersShowFromTwoSitesOutlastsTenNodes`: runs `regrow restore` first (availability given up by the design); same answers.
- `TestAChangeThatWasUnderWayWhenOneOfThreeSitesStoppedIsShownAndStays`: one case demands 503 for 45 s, then starts the dead node earlier than before (availability given up); same answers.
- `TestRacksThatReturnInAllSitesCostTheLinksNothing` (replaced): renamed and unmarked, same body. Stricter.
- `TestABackupThatFollowsNoLogDropsErasedPartsAndPassesTheOldHistory`: demands a root epoch 2^32 higher where it demanded an index; as strict for the new design.
- `TestOneWriterStoresTheWholeClustersLog`: stricter: limits moved down, to those from before the second sync.
- `TestRotInASegmentThatWasPartlyStoredLetsEmptyLedgersOpen`: stricter: its bug mark is gone, same demands.
- `TestARestoreMissesNoVolumeOfCopies`: with one witness a plain restore must refuse, and --accept-loss gives the object; also verifies all. As strict.
- `TestAHalfFreedStripeThatTheBackupHasReleasedStopsNoRestore`: starts gateways for the backup, which needs one now; same assertions.
- `TestRandomHistories`: same three rounds and seeds, with the stories of the log added. Stricter. It is skipped unless seeds are named, as before; its seed 1 now fails, unexplained (journal/random-histories.md).
- `TestARestoreFromAnOldPKIFolderLosesNothing`: calls CatchUp as every command now does; same assertions.
- `TestMaintenanceFromAnOldPKIFolderStillRefuses`: calls CatchUp as every command now does; same assertions.
- `TestABackupFromAClockThatIsAheadHidesNoLaterDelete`: now runs with --unfinished-upgrade, so it covers only the earlier kind of backup. The new kind refuses without a gateway, which another test holds.
- `TestDataFromBeforeANewRootKeyIsNeverReadWrong`: set-up changed: distrusts the ring's keys, to reach the same path without MACs; same assertions.
- `TestAWorkerSendsNoOldJunkInARepairThatCrossesTheLinks`: stricter: its bug mark is gone, same demands.
- `TestTheConsoleTakesHealthyBackSoonAfterACut`: was marked; reads the figure that the page now shows, same 3 s, and demands more.
- `TestUploadsThatFailAreNotCountedAsStored`: was marked; now demands 'unknown', then the exact bytes, of the figure shown. As strict for what operators see.
- `TestACommandOnKeysFindsTheCatalogFromAnOlderFolder`: calls CatchUp as every command now does; same assertions.
- `TestErasingIsResumedByTheNewestTopology`: calls CatchUp as every command now does; same assertions.
- `TestABillThatLacksAGatewaysCountsSaysSo`: stricter: its bug mark is gone, same demands.
- `TestABillFromAGatewayThatWasDownSaysWhatItLacks`: stricter: its bug mark is gone, same demands.
- `TestTheStatusCountsAllThatRepairSends`: still marked, same limit; timing changed (30 s idle before, 5 s after), and it reads the billed figure.
- `TestSmallObjectsCostTheDisksLittle`: stricter: limits moved down, to those from before the second sync.
- `TestAClientThatWritesAloneWaitsForNobody`: stricter: limits moved down, to those from before the second sync.
- `TestASiteWhoseEmptyNodesStartOneByOneKeepsToItsPlan`: stricter: its bug mark is gone, same demands.
- `TestAtThePeakWritesShareTheirSyncs`: stricter: limits moved down, to those from before the second sync.
- Two new tests were changed after they had failed, with the same assertions, and neither cause was traced. The set-up of `TestASitesRebuildOfStripesWithoutProofs…` now runs on disks that take no time. `backUpPackAndLoad` waits for less to be packed.

The first whole run of the suite then failed three older tests. Their assertions and waits are unchanged.

| test | why it failed | change |
|---|---|---|
| `TestCopiesThatASwapLeftBehindComeBackWithTheirHolders` | On all six seeds, no slot was swapped. A swap of a volume of copies that rests on one witness now waits until the ledgers have stored their log again. With 11 of 28 nodes dead, no site took writes. | Sites have nine nodes, not seven, so the swap that it is about takes place. |
| `TestAShareLeavesASiteOnlyWithItsConsentOrTheOperators` | On seed 410901 the donor agreed. The status showed that a share had been copied meanwhile. We infer that the donor took it from a third site, and then had one to spare. | Repair is paused, which does not stop a donor's consent. It passes on six seeds, and still fails if donors always agree. |
| `TestWhatAnArchivesUsersExpect` | It wants the log to have the error of a command that meets a dead map. `drain nowhere` now finds the topology without the map, and says that there is no such node. | It drains a node that exists, which fails for the map. |

## With spare parities, encryption, locks, lifecycle rules and tokens

Each change was read by a second model that had not written it, mostly without running it. They found each as strict, except where this says otherwise.

| test | change |
|---|---|
| `TestLedgersThatWentBackReaffirmNothingThatTheyLack` | Gone with the poll that it tested. The test of a ledger whose clock stood still is unchanged, and [tokens](log-tokens.md) have a model and three tests. |
| `TestTheManualsWayToEraseOldVersionsCanBeStoppedAnywhere` | Gone with the script that it ran. `TestRulesThatAreStoppedAnywhereBringNothingBack` has the same keys and demands for the rules that replace it, in eight orders, at the catalog and not through S3. |
| `TestPruningKeepsUpWithDeletesAlthoughEachWriteWaits` | It was marked as a bug. It counts rounds of 170 ms where it timed sleeps of 100 ms, for the same rate. **Weaker in two ways:** local reads are not timed, and its blobs now fit one page. |
| `TestDisksThatFailAreRebuilt` | It failed, because a disk that was writing a spare counted as read-only, and was rightly emptied within its 4 s. It now waits for the spares before each wave. |
| Three tests in `slow_nodes_test.go` | They run on three sites, since on four a change no longer waits for a late one. One had failed for that reason. A new test keeps the form with four. |
| `TestStoredVolumesMoveIntoPairsAndBackInsideTheirSites`, `TestPlacementIsRefusedWhereItCannotHold`, `TestTheShapeFollowsTheExpectedLosses` | They name the former default of placement or spares. |
| `TestNoKeyIsUsedUntilThreeSitesHaveItOnDisk` | Gateways must write with no key, where they used one derived from the root key. |
| `TestOnlyTheStripesChange`, `TestAPackThatKeepsLosingObjectsComesDue` | They follow a new field and a new queue. |
| The race of a copy onto its own key, and the outside check's copies of a multipart object | They ask for a checksum, so that bytes are still stored. New tests cover the copy that stores none. |
| The lists of what is not offered, in `gateway/s3`, the boto3 script and the outside check | Tags, locks, lifecycle and `AES256` gave way to other calls that are refused. |
| `SpoilOwnCopies`, `forgeOwnFragment` | They forge without reading plain text. |
| The outside check's `disks` | A live stripe's spare is not astray. Bytes lost are those of promised fragments. |
| The store's `slotOf` | It keeps to positions under 128, since the rest are spares. |
| `TestSmallObjectsCostTheDisksLittle` | It is 30 ms stricter. The second reader did not read this one. |
| Four tests of late sites, late ledgers and cut links | Their marks as bugs are gone. |

Four pages' budgets of words grew by 50 or 100, for new topics, and that of `docs/security.md` shrank by 100.

## With bucket policies

| test | change |
|---|---|
| The lists of what is not offered, in `gateway/s3` and the outside check | `?policy` gave way to other calls that are refused. The outside check wants 400 for an empty policy. |
## With hot keys, temporary keys, imports and the peak through failures

| test | change, and its second reading |
|---|---|
| `TestATryThatFollowsALostRaceUndoesNoLaterChange` | Where a PUT loses twice, the second rival has `If-Match: *`. A blind one now [absorbs](hot-keys.md) it, and leaves no third try to hold back. `TestATryThatWasGivenUpUndoesNoPutThatLostToItsRound` covers the new path. Read by a second model: as strict. The try is still held back and must not land, and its rivals still write the key. |
| `TestWritersOfOneKeyTakeTwoTriesAtMost` | New with absorbing, whose first form it held to 5.5 round trips. That form could lose a PUT. **The limit is now 9.5,** which is what the safe form promises. Its check of which write stays is unchanged. Read by a second model. |
| `TestASmallObjectFromABackupNeedsNoReferenceToBeNamed` | It was marked as a bug, and asked for what `TestALossAfterABackupLooksLikeADeleteBeforeIt` shows to be impossible: it dropped the vacancies, as only a backup of 0.2 does. It now loses changes as today's backups do, with the same demand, and also demands silence where the vacancies are gone. |
| `TestNoOneSitesGatewaysClearAStripe`, and two tests of saved reprieves | Gateways are asked about batches, and the database is closed before it is opened again. The first now also looks at stripes that have left memory. |
| Two tests of locks in `later_locks_test.go` | Their marks as bugs are gone. The thief also tries to delete the lock's row. |
| `TestSparesOutlastASiteARackAndANode`, `TestASitesRebuildKeepsToItsPlanUnderANewLeader` | Stricter: the first no longer waits 65 s before it erases the ledgers, and the second has lost its mark. |
| `TestRoomAndTheLoadWithASiteOutAgreeWithSumsDoneByHand`, `TestEncodeMatchesTheMatrix`, the rotation's tests | They follow the [serpentine](site-out.md) and a new signature, with the same limits. Every test of `code` that runs on each profile now runs on that shape too. Second reading: as strict. The straight shapes keep their checks and their stored digests, and the sum by hand changes only where a helper now seeks once. Any ten losses are still decoded plane by plane, which winding only permutes. |
| `TestThePackageHasThisReleaseAndUnitsThatSystemdAccepts` | It wants seven units, with `regrow-nodes`. |
| `TestTheCallsOfEachReleaseAreUnderstood` | A check-in's answer now embeds the edition that it was. Its example is filled as before, and is still compared with the recordings. |
| `TestARestoreBringsBackNoPutThatWasToldToSlowDown` | It slows the disks of three sites, where it slowed one. Writes now [go round](slow-peers.md) one such site, so none was given up and the test failed on its premise. Its PUTs have 100 kB, where they had 20, since the smallest are no longer given up. What it asserts is unchanged. The size had no second reading. |
| `TestASegmentDoesNotWaitForASlowSiteOfFour` | It waits out `health.Memory`, which has taken the place of the hedge's own memory. |
| `TestRepairInsideASiteIsPausedAndLimited` | It wanted nothing left to rebuild under a pause, which held only while no segment of the log lay on the lost rack. One of 118 bytes now does, with a margin of 7, and rightly waits. It wants every object's stripe to lack only the cut site, and under 4 KiB left. It then wants every object whole, and resumes repair before it wants a healthy status. That last step had no second reading. |
| `TestRandomHistories`, in its story of a second backup | It erases the log on every node that has some, and not only on the holders in the map. Its demands are the same. |
| The scale test | With the new flag `-full`, writes may get 507. |
| The catalog's harness, `TestObjectsThatComeWhileOthersAreStoredGoTogether` | Each follows a new field, with the same demands. Read by a second model, with the changes to freeing, pruning and crowds that they came with: as strict. |
| The tests of lines, manifests and `Pieces.Pad`, with sealed payloads and bare pieces | They follow new signatures, and run on more versions and protocols. Read by a second model, with the transport, the pieces that are received in place, the proofs and the parallel encoding: no demand is weaker, and no way to a loss or a wrong answer was found. |

**Second reading of the tests of spares and of a new leader.** The two that lost a wait and a mark are stricter. The scale test allows 507 only under its new flag.
`TestSparesGiveTheirRoomToRepairAndToClientsAndComeBack` was **changed after it failed, and is narrower:** it waits for rebalancing before it fills the site, with the same assertions. The product still refuses writes while the status shows room,
and that case is now [a marked bug](bug-room-on-too-few-nodes.md) with a test of its own. The wait was read by a second model, and the new test was not.

**Second reading of the three tests of slow parts.** The restore's test changed only its premise, and the segment's only the name of its wait. `TestRepairInsideASiteIsPausedAndLimited` now allows 4 KiB to be left, which is less than any of its objects' fragments, and newly counts those objects' stripes: as strict for what it is about.
The hedges of reads and of lookups were read with them. A read's hedge waits for its call to end before it plans again, so no late answer lands in a buffer that is in use. No way to a loss or a wrong answer was found.
| `TestAHealerThatIsBehindIsGivenAPackOnlyAtItsLastEntry` | A call's limit now counts the stripes that its entries name, so a limit of one reads one entry. The test asks for two, and still wants several pages in a call, and the pack once, at its last entry. |

A second model read the tests that changed with the reprieves on disk, the later locks, the lost vacancies and the story of a second backup, and the erasing that they cover. They are as strict. The backup's test of a small object demands less than its marked form did, for the reason given above.
| `TestASlowSiteDelaysReadsWithoutMACsLittleMoreThanOthers` | It fails by 0.4 ms, and is marked as [an open bug](bug-first-read-waits-for-late-nodes.md), with its limit as it was. A form that rounded to 10 ms was taken back after its second reading. `TestAReadWithoutMACsWaitsForASlowSiteOnceMoreAtMost` counts the waits meanwhile. |

| test | change |
|---|---|
| `TestAStoreThatDiffersFromTheArchiveIsSetAsideWhereverThePowerIsCut`, and the like test of a load | The first hung once, since Pebble's disk in memory deadlocks if it is cloned during a `Lock`. The two now take turns. |
| Two planted bugs, and the tests of the known issues | They follow two changed calls, and the second page of known issues. |

The tests that changed with policies, the seventh unit and the check-in's answer were read by a second model, and are as strict.

**Every lab has [ten cores](suite-time.md#ten-cores-for-a-lab) where it had six, after four fault runs failed.** That had no second reading.

`TestASiteThatIsNotRebalancedRefusesWritesOnlyWithNoRoomShown` lost its mark with [the fix](bug-room-on-too-few-nodes.md), and is otherwise the same.
All of `test/races` [runs in virtual time](races-in-virtual-time.md), with the same limits and assertions. Its look at the map is no longer repeated after a timeout.

`TestRevisionsRiseWhenOneBackupIsLoadedTwice` shares its steps with a new test. It writes the same keys and makes the same comparison.

A second model read `test/races` in virtual time and `TestRevisionsRiseWhenOneBackupIsLoadedTwice`. Both are as strict. The races now pass over one error, a closed listener in a process that the test has killed.

`TestAClientKeepsToItsSiteWhileAllMembersAreLateNowAndThen` replaced a test that was an hour old. Its lags are random where they had taken turns, it asks for 75% of writes at home and not 80%, and it also counts probes. The second reader could not call it as strict.

`TestGatewaysPruneTheCatalog` was **changed after it failed.** It had a gateway prune an entry that no healer had read, which is [the bug](bug-pruning-forgets-unread-deletes.md). The healers now read a later entry before they are killed, and its assertion is the same.

`TestClientsFeelOneSlowPartForThreeSecondsAtMost` **lost its row for a narrow node after it failed.** The row is now [a marked bug](bug-narrow-node-delays-a-later-write.md) with the same limits, and `TestANarrowNodeFailsNoRequestAndDelaysFew` holds it to all but the PUTs' p99.

A second model read the tests that changed with the one format and with recovery. It found three weaker:

- Three stories of `TestTheWorstTenNodesDoNotSurviveAPowerCut` now run `restore`.
- Bounds on syncs and latency are up to twice as loose, for the mark's second sync. `TestSmallObjectsCostTheDisksLittle` allows for that sync twice.
- The test of a backup from a clock that is ahead went with the old formats, since only their kind of backup could be taken so. Such backups still load.

Another read those of the import, the keys and the clients, and found none weaker for what 0.3.1 serves. It noted that the checks of 501 and 404 in a lab without encryption are gone.

A third read those of the leaders. Only the holder's are weaker, by design: they call `Flush`, since `Take` no longer waits for the disk.

For the cloning of a store, the body of `TestWhatWasAcknowledgedOutlivesAnyLossOfLedgers` moved unchanged into `loseAtRandom`, so that a second test runs it with ledgers that clone.

## With the last wrong answers of 0.3.1

| test | change |
|---|---|
| `TestNoChangeIsMadeOnceItsClientHasClosed` | Stricter: it no longer leaves out pipelining over TLS alone. |
| `TestHoldersThatReturnWithChanges…` and the others that share its fixture | Back to two lost changes from five. |
| `TestACopyAsksForTheLockThatIsInForce` | Its gateway now refuses dates that have passed, by a clock of its own. It has two more dates. |
| `TestSmallObjectsCostTheDisksLittle` | The busiest disk may take 0.125, not 0.167. Seeds 0 and 1 gave 0.086 and 0.102. The p99 still allows for the second sync twice: seed 0 takes 410 ms beyond a verdict, and once would allow 400. |
| `TestSyncsHangAndAreSlow…` | It skips only if the kernel lacks the means, and fails otherwise. |
| `TestALabThatDoesNotEncrypt…` | It checks the 501 of a rule, and the code of the 404, again. |
| `TestAVolumesTokensChangeOnly…` | One more step. |
| The import's unit tests | They pass a time, and give the job a catalog for its clock. |

## With one budget

`TestAPackOutwaitsOrdinaryFaults` has moved with its code from gateway/object to cluster/placement. It passes the time in, where it slept, and demands the same.

## With starved nodes

- `TestAFingerprintIsRememberedOnlyWhileItsFragmentStays` sees from the bytes that a node owes whether its disk was asked. It used the bytes swept, which now count only once they are sent.
- The row "the gateway is overloaded" of `TestWhenAReadIsNotOffloaded` sets `Crowded`, where it set `Patient`. A read is also patient when the budget for going round is spent, and such a read is now offloaded.

`TestStatusNamesSaturatedDisksAndKnowsWhenTheyWillBeDone` now slows the disks 2 s after the rack is destroyed, and not just before. Its premise is that repair has the disks to itself. On about one seed in four a segment of the log followed the loss by half a second, met the slow disks, and was hedged for 20 s.
Repair still begins 5 s after the loss, and the limits are the same. Nobody else has checked this change yet.

## A second reading of the changes for speed

A tester (a model) read the tests that changed with the one budget, the backlogs and the clone, and ran none. All are as strict or stricter, but for two:

- `TestWhenAReadIsNotOffloaded` is narrower by design, since a patient read is now offloaded. No test checks that the gateway sets `Crowded`.
- `TestStatusNamesSaturatedDisksAndKnowsWhenTheyWillBeDone` keeps its limits, but no longer has a segment of the log meet the slow disks. It fails on one seed of ten.

The scale model also rescales `runWaitPerByte` now, so its helpers are as patient as the product's.

`TestADistrustIsStoredOnceTheDiskTakesIt` failed 81 times of 1,500: the keeper made its folder again between two of the test's own steps. The test now waits until the keeper is idle, and failed in none of 1,500. Its demands are unchanged.

`TestAProbeBehindALongQueueIsNoStall` failed 8 times of 1,000, and 6 times in 0.3.0. Its clients all began at one instant, so the first could reach the disk last, and the queue rightly took that for a stall. They now begin a nanosecond apart, and it failed in none of 6,000. Its demands are unchanged. Neither of these two changes has had a second reading.
