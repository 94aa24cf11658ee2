# Unit tests and labs that could fail by chance

About one test failed in each full run, and never the same one. This entry has the causes outside the simulations.
[An earlier one](occasional-failures.md) has the first search.

## The race detector crashed

`go test -race ./internal/ledger` once ended with `ThreadSanitizer: CHECK failed ... slot_locked`, and no stack.

In Go 1.26 a `synctest` bubble has one detector context for all its timers. But a timer that is already due is fired by whichever goroutine sets or reads it, so several threads may use that context at once.
Go's issue 78156 reports such crashes. Sixteen goroutines that each wait for 2,000 such timers give the same message, or a SIGSEGV, or a spoilt heap. Any of the 26 packages that use `synctest` could meet it.

| option | crashes or hangs | |
|---|---|---|
| as it was, on 2 and 8 threads | 21 of 30 | |
| one thread | 0 of 15 | It would starve the tests with real timers in the same packages. |
| a context for each thread, as real timers have | 0 of 30 | The detector would then see an order between two timers only when they share a thread, so its reports would depend on chance. |
| **a lock around the bubble's context** | 0 of 90 | The detector sees the same order as before. Go's own tests of `synctest` and `context` pass. |

The last two change the runtime. `test/detector/flags` makes the change in a copy of one file, which the compiler takes as an overlay, in tests with the detector only.

## The other causes

| test | seen | cause | cure |
|---|---|---|---|
| `TestRollingRestartFailsNoCall` | in a full run | A member that is held up for a second causes an election, which may fail a write. | [It counts Raft's terms](changed-tests.md#two-rolling-restarts). |
| all of `internal/meta` | the same | 160 members started beside the compiler and every other package. Many of its tests demand that a lone write succeeds. | `test/run` starts it after those packages, with half as many tests at once. Only `test/races` is left by then. |
| `TestOverloadIsRefusedQuicklyAndEverySizeKeepsItsShare` | 3 runs of 306 | Requests that were admitted at one instant reached the test's server in any order. The slowest took 0.76 to 1.10 s, against a limit of 1 s. The gate promises no bound for one request. | They begin in the order of admission, and 69 runs all gave 0.980 s. A second tester found that as strict but narrower. With a margin of 2%, a change to the gate may tip it. |
| `TestSpaceComesBack` | in a full run | Every stripe had been freed. But each call for the status stores a segment, which takes 10 kB on the nodes. The test allows 5%, or 2.8 MB, so about 280 of its own polls used that up. In virtual time, 100 polls of an idle cluster added 1.00 MB, of which the status counts 0.32 as the log. | It leaves out the log, and the 1,700 bytes that frame each segment in a site. It also runs in virtual time now, on real files, where 14 runs on 9 seeds used at most 38% of the allowance. |
| `TestBatchDelete` | once, when starved | An SDK's answer begins after a second. The batch in a deleted bucket took longer, so its connection was broken, as it should be. | That request comes from a client that waits for the status. |
| `TestTheLargestObject` | once, when starved | One call outlasted the catalog's patience. | More patience, also in `test/races` and the test of `bench keys`. |
| `TestCertificatesAreRenewedAndEveryProcessRestarted` | by reading | An attempt at a segment is cancelled when one node fails it, and may so miss a whole site. Repair completes it across a link. | [It allows for the log](changed-tests.md#two-rolling-restarts). |
| any lab | by reading | `lab down` looked again for processes that had ended, two seconds later. Pids come round within a minute on a busy machine, and a kernel thread looks like a process that is exiting. | It waits only for those that are left. |
| `TestRenewingFromAnOlderFolderGoesByTheLatestTopology` | by reading | Its healers called an address outside the machine, so its timing depended on the network. | The address is the lab's own. |

The gate's test was suspected after 11 passing runs. A throw-away build logged both sides of every comparison in the tests, and that figure's spread reached nearly to its limit.

## What was run

The machine had 32 cores, and load averages of 200 to 1,000.

| tests | runs | failed |
|---|---|---|
| 634 unit tests of the ledger, catalog, gateway, store and others, each alone and without the detector | 385,000. The median test ran 168 times, and a tenth ran 11 times or fewer. | none |
| about 80 packages, with the detector | from 1 of the dearest to 985 of the cheapest | see the tables above and below |
| 47 of the 89 tests in `test/lab` | 1 each | none |

## Failures that were left

| tests | what is known |
|---|---|
| most of `internal/meta`, a dozen of `test/races`, and `TestTheLargestTransactionFitsEtcd` | They shared under two cores, with 160 members running. The last needs over 3 s of processor time within a limit of 10 s. Given a share of their own, all passed but the next two. |
| `TestAMemberThatStartsHasItsLastKeyConfirmed` | It took 420 s, against at most 170 in a full run, and one member needed over a minute to start. |
| `TestAMemberTurnsClientsAwayWhileANewLeaderDoesNotListen` | Once the leadership did not move for a minute. 40 more runs passed. Our guess is that the leader's single posts to that member fell behind its heartbeats. The test now logs the error. |
| `TestMembersThatAreAheadOfTheirGroupRejoin` | It failed once, with an election that took 17 s. The log was not kept. |

## A wrong guess

The S3 tests with slow nodes were given a patient catalog too. They then ran for ten minutes without ending: some of them wait for that patience to run out. That was taken back.

## Two failures at a shutdown

Both came in one full run, of code that had just passed another.

- **`TestAStallIsNotTakenForOverload` stopped the virtual clock.** A ledger stopped its port twice at once. One call waited for the handlers under gRPC's mutex, and the other blocked on that. It now stops the port once.
- **In `TestAMemberThatStartsHasItsLastKeyConfirmed`, the leading member had not exited a minute after its signal.** The others had a new leader, which it never logged. No stacks were kept. Eight groups whose members were stopped in turn for 100 s, without the race detector, did not repeat it. The cause is unknown.
