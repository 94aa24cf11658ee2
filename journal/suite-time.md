# How long the tests take

**Problem.** On two cores `./test/run` had not finished after 55 minutes, and on 32 `.ci/run` took 763 s. The targets are half an hour and ten minutes.

We ran each of the 169 clusters and each package alone, and counted the processor time of everything that it started. That was on a shared machine, with a load average of 35 to 85 on 32 cores.

| | processor-seconds |
|---|---|
| the clusters in `test` | 8,170, of which the six fault runs are 1,560 |
| `internal/meta` | 303, and 856 under the race detector |
| `test/races` | 112, and 495 |
| `node/store` | 16, and 247 |

Two cores have 3,600 in half an hour, and must compile too.

| option | |
|---|---|
| Make the clusters cheaper | Three profiles were flat: the scrub 11% or less, the garbage collector 9 to 13%. A factor of five is not there. |
| Less data, or fewer rounds | It would weaken the tests. |
| Choose the tests by the number of cores | One command would then mean different things on different machines. |
| **Leave the detector and the longest clusters to `--all`** | Built. The list names those that go, so a new test runs unless someone decides otherwise. |

On 32 cores the trouble was waiting.

- `test/races` runs four clusters at a time, which mostly wait, and had the machine to itself for 115 to 195 s. So had `internal/meta`, for 40 s. Both now run beside the rest.
- Three tests with parallel subtests did not call `t.Parallel`, so nothing else ran meanwhile.
- Subtests join the queue for cores last, and the fault runs are subtests of a minute each. Labs now go before simulations.

`.ci/run` then passed in 689 s on 30 cores, beside other work that kept the load average between 90 and 370. It used 10,800 processor-seconds, which is 340 s of 32 cores.
On an idle machine with an empty build cache it took 628 s. The clusters waited for `node/store` and `admission`, which under the detector keep a few cores busy
for 140 and 70 s. They now run beside the clusters too.

## The fault run that did not fit

We first kept the fault run with seed 1, since it took only 306 processor-seconds. That was a wrong guess: its clients send 50 requests a second whatever the machine, so on two cores everything else
takes longer, and the load goes on for longer. `./test/run` took 37 min 45 s with an empty build cache, on two cores of which it got 77% (3,504 s). Every test passed but that run, which met its limit of nine minutes.
Seeds 4 and 5 did no better with two cores to themselves. Repair was left so little that both broke **heals** after three minutes, and nothing else. In a lab, nodes yield to the gateways.

So all six stay as they are, behind `--all`, and need more than two cores. A seventh has 10 requests a second and one round. On two cores it passed twice of twice, in 205 and 216 s.
We also lowered the line for a long cluster from 20 s to 15.

## Neither goal is shown yet

Each run had an empty build cache and two cores to itself, but the other 30 were busy. An idle lab then takes 1.3 cores.

| `taskset -c 30,31 ./test/run` | time | outcome |
|---|---|---|
| 58f3641 | 37 min | passed |
| 3d991b0 | stopped | The light fault run met its limit of nine minutes, at a load average of 600. Alone, at 300 to 600, it took five and passed. |
| cbd8cb0, which leaves `test/races` and `internal/meta` to `--all` | 28 min 40 s | The light fault run met its limit again, at 200 to 600. All else passed. |

| `.ci/run` on 30 cores, beside | load average | outcome |
|---|---|---|
| a few labs | up to 360 | 10 min 45 s. One race in a test's harness, since mended. |
| many labs and builds, twice | 300 to 600 | Tests of `internal/meta` and `healer/reclaim` passed their time limits, and others in one run. |
| a busy loop on each core, and also a lab and the simulator | 200 to 600 | Four tests of `test/races` passed their time limits. |

Those loads were several times what fills every core. No run was made beside the busy loops alone, nor on two cores of an idle machine.
The first two minutes are the likely weak spot, since five steps begin at once and four have the race detector.

With little else running, `.ci/run` took 9 min 59 s on 30 cores at b444740. One test failed: in `TestABulkDeleteAndAnEmptyDiskLeaveFewOpenSlots` the empty disk got 0.97 of a mean disk's
new slots, where the test wants 1 or more. Ten more runs, made to see the spread, gave 1.05 to 1.52. Placement is random and favours an empty disk only a little, so this would recur. Placement [has since been mended](placement.md#an-empty-disks-share-was-left-to-chance), and the test is as it was.

## After the fixes of 0.1.0's bugs

`.ci/run` took 21 min 28 s on 32 idle cores, with its packages to install, and 19,900 processor-seconds. The unit tests took 6 minutes, the labs 8 and the simulations 5.5. No one test is the cause.

On two cores `./test/run` had grown to about 7 minutes of unit tests and over 25 of clusters. So the line for a long cluster is now 10 s, which moved 29 more to `--all`. Each simulation that was left was run alone,
on a full machine, where a test takes about twice the processor time that it takes on an idle one.

| on that machine | processor-seconds |
|---|---|
| compiling and the unit tests, with an empty cache | 1,546, in 20 minutes on two cores that others used too |
| the simulations, before | 1,956 |
| the simulations, now | 1,175 |

The labs were not timed again. From these figures we expect 25 to 30 minutes on two idle cores. **No whole run has shown that.**

## Two cores of a busy machine, again

At 986c76e `./test/run` took 34 min 49 s on two cores, while the other 30 kept the load average between 100 and 380. **It failed**, in two tests.

- `TestWhatEachReleaseStoredIsRead` met another copy of itself on the recording's fixed addresses. Only one can run on a machine at a time.
- The light fault run met its nine minutes, during its last reads. That is about six minutes more than it takes when it passes.

To see whether the fixes had made that run dearer, it was given the same two cores alone, with this program and with 0.1.0.

| | 0.1.0 | now |
|---|---|---|
| an idle lab, in cores, at a load average of about 170 | 1.55 | 1.55 |
| until the first round begins | 99 s | 56 s |
| the load average meanwhile | 150 to 420 | 150 to 430 |
| the end | still going after nine minutes | broke **heals** after three minutes: a site had silent nodes or no healer at too many looks, and no fragment was missing at the last |

So nothing shows that it got dearer. On a busy host an idle lab leaves under half a core for the run, and 0.1.0 fails there too. These are single runs. Nothing was mended, and **two cores of an idle machine have still not been tried**.

## What an idle lab spends

Nothing spins. An idle lab switched threads 43,000 times a second, and in profiles of its members, healers and gateways about half of the time was Go's scheduler and the kernel's: each message or timer wakes a thread, which wakes another to look for work,
and the runtime's monitor, which then naps for 20 µs at a time. The rest is spread over the polls, probes and heartbeats that the product needs. We changed none of those.

| an idle lab on two cores, single runs of 6 s | cores | switches a second |
|---|---|---|
| as it was | 1.33 | 43,000 |
| one thread for each process | 1.23 | 30,000 |
| timers that may be 1 ms late | 0.94 | 22,000 |
| **both** | **0.73** | 12,000 |
| both, with 5 ms | 0.71 | 7,000 |

A lab now does both on fewer than four cores. On more it is as it was, so the benchmarks and CI are too. The light fault run is unchanged, and passed on two cores in 219 s. Its longest wait to heal was 32 s, of the 180 allowed. That is one run.

That run was part of a whole `./test/run` on two cores, with an empty build cache, while the other 30 kept the load average between 45 and 260. Other work also used those two for the first minutes. **It passed, in 39 min 23 s**: 13.5 minutes to compile and run the unit tests, and 25.5 for the clusters.

So the healer's simulator (213 s) and 15 more clusters of 10 s or longer (441 s) now run only with `--all`. That leaves 28.5 minutes by subtraction. **The shorter suite has not been timed.**

## Five labs at once

With six cores for each lab, `.ci/run` passed in 23 min 40 s on 32 cores. With four it had taken 19 to 23 minutes, and had fewer tests.

## With ledgers

Each simulated cluster now runs five ledgers too. After 22 minutes about half of the simulations had not run, while a fifth of the processors idled: there were 16 places, and one simulation keeps about 0.7 cores busy.
There is now a place for each core, and the limit of `go test` is 70 minutes. Why each costs more has not been profiled.

## With the tests of 0.2.1

At 62ccc23c `./test/run` passed in 65 min 30 s, on two cores that it had to itself while the other 30 were busy. The labs took the last 13 minutes. Half an hour is still the goal.

## Labs on their own cores

The last run of CI spent 274 s on the unit tests, and only then 853 s on the labs, five at a time. The labs waited because a lab starves whatever shares its cores.

| option | by arithmetic from that run |
|---|---|
| Eight cores for the unit tests and four labs on the rest, throughout | The labs take 1,060 s, which gains nothing. |
| The fault runs begin at once on 12 cores, and the other labs follow the unit tests | About 1,180 s, since one side ends early. |
| Eight labs of four cores | 530 s. Left out, since starved labs are what fails now and then. |
| **The unit tests keep to 19 cores. Two labs begin at once on the other 13, and three more when those are free.** | Built. It gains about 110 s, less what the unit tests lose. |

Each lab's commands run under `taskset`, so its processes inherit its six or seven cores. The test's own process is not confined.
The libraries are compiled once for the race detector before the steps that need them, and staticcheck runs beside the tests. One test of the catalog idled for five minutes on a write whose answers it dropped for ever, and no longer does.
**None of these gains has been measured.** `test/races` and the users of `etcdtest` still have real timers.

## Ten cores for a lab

With peers judged by their real calls, four of the fault runs broke **heals** on six cores (19de0f34), on a machine that also ran simulations. None lost data or gave a wrong answer. Their cores were saturated, and nodes were called slow or silent in turn.
**That was a regression, and [some of its causes were found later](saturated-processors.md).** These are single runs of `bench faults --rate=50 --seed=9 --profile=local --rounds=2`, the first three side by side:

| build | cores | outcome |
|---|---|---|
| 5a7ec521 | 6 | held in 214 s, and waited 47 s at most to heal |
| 4200fbf2 | 6 | still waited for its last heal after 320 s, when it was stopped |
| the same, with the former rule for slow nodes while all polls are noisy | 6 | the same, so that was not kept |
| 4200fbf2 | 10 | held in 138 s, and waited 39 s at most |

The profile was flat. Processes changed their etcd member or ledger three times as often as before, and in one run the status had `log-unchecked` for over a minute. No etcd leader handed over.
A lab now gets ten cores, so three run at once on 32. No limit, load or seed changed, but **the suite no longer shows how a cluster fares on six.** The suite then took 39 minutes on one machine, and 31 on a quicker one. [Part of the cause](saturated-processors.md) was found later.
