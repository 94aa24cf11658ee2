# Seeds for the simulations

**Problem.** Tests failed now and then, and a failure could not be repeated: placement, stripe ids and every jitter came from the runtime's generator. [About half of such failures](random-failures.md) were real bugs, so the randomness is worth keeping, but not in the gate.

We measured with a probe: a default cluster that takes writes one at a time and then eight at once, loses a rack and heals. At each stage it prints a hash of the map and of each node's bytes, to the nearest 20 kB. The load average was about 20.

| step | runs that agreed at the start | after the heal |
|---|---|---|
| A seed for each run of each process, and a stream for each purpose | 4 of 6 | 3 of 6 |
| Processes also start up to 10 ms apart, by their seeds, and the test's body begins on a whole second | 20 of 20, over two seeds | 20 of 20 |

Seeds alone were not enough, which we had not expected. Two healers that start in one instant race for the election, and the winner lays out the volumes.

| option that was left out | why |
|---|---|
| One seeded generator for the whole simulation | Goroutines would draw from it in the scheduler's order. |
| A different delay on each connection, so that no two things happen in one instant | The network rounds arrivals to 100 µs on purpose, so that a simulation can use several cores. |
| A patched Go runtime, with a seeded scheduler, `select` and map order | It alone would replay exactly. It would tie the tests to one version of Go. It was [built later](#a-seeded-scheduler). |
| Seeds in real processes | Their timing differs anyway, and a restarted process must never draw its old stripe ids. |

Boot numbers, nonces, tokens and tickets are still unseeded. They only tell things apart, and no choice depends on their values.

## Folders and packing

The 384 cluster tests were one package. A program moved each test, with all that only it used, to a folder for its subject, and put it under `lab` if anything that it calls starts a real process. What several folders use became package `fixture`.
Packages are separate processes, so the count of free cores became a set of abstract sockets that they share.

The simulations used to wait for the labs, and the labs for the unit tests. A simulation cannot be starved into failing, so they now run from the start under the idle policy.

`.ci/run` then took 16 min 37 s on 32 cores, where it had taken 21 to 23, with more tests and 19,700 processor-seconds. **The goal of 15 is missed.** The unit tests take 5.6 minutes and the labs 10.6, five at a time, and the simulations end before the labs do.
A sixth lab at once would about close the gap. We did not try it, since starved labs are what fails now and then.

## The first soak

`REGROW_TEST_SEED=2391132891 ./test/run --soak` passed: every simulation, 20 random histories and the eight fault runs. It took 19 minutes, beside two other labs.

With seed 215066369, at 63c0ecd9, one case of one simulation failed: [restarting-targets-raise-the-bill](bug-restarting-targets-raise-the-bill.md). The same seed then passed four times, so a seed does not fix the order of goroutines.

## Seed 410901

At 62ccc23c three simulations failed on this seed, and twenty new random histories passed. At 2728b340 all three failed in every repeat.

| test | what it saw | cause | outcome |
|---|---|---|---|
| `TestAShareLeavesASiteOnlyWithItsConsentOrTheOperators` | The thief was allowed to finish its takeover. | The donor's own healer had agreed. Without the share it would still hold 10,929 bytes, all of the log, and the thief held 6,279. A thief [may have what an honest healer would be given](bug-healer-takes-a-share.md). | The test's premise is [now built](changed-tests.md#two-premises-that-depended-on-placement). |
| `TestASiteInMaintenanceIsNotRebuilt` | The site had 25 of its 26 shares left. | One share was copied away to even the sites out, with the site's consent, after the count and before the site was destroyed. Nothing was rebuilt. | The same. |
| `TestRacksThatReturnOneByOneCostTheLinksNothing`, all sites | Repair sent 1 MB between sites, with every disk intact. The repeats sent 1 to 4 kB. | By reading, [an undecodable volume did not wait](bug-undecodable-volume-awaits-nobody.md). The kilobytes are [deposits of the log](bug-deposits-cross-after-a-blackout.md). | The first is fixed, and the second is open. |

A donor measures the volumes that it has no share in once a minute, so its consent can rest on figures that old.

## A seeded scheduler

**Problem.** Six of nine runs of CI failed, the last three on a different test each. With 615 simulations that never run the same way twice, one failure in 1,000 each fails 46% of runs.
`test/detector/flags` already patched Go's runtime, so the reason above for leaving the scheduler alone had gone.

| option | outcome |
|---|---|
| One thread, with preemption and the garbage collector off. The test collects at instants when all else waits. | A trial repeated 85,849 messages exactly, with 22% less processor time and up to 300 MB more memory. But it was exact only if it collected at fixed times, which was slow, and it lost the watchdog of the clock. |
| **Goroutines take turns.** One keeps its turn through preemption, system calls and help for the collector. | Built, in `test/scheduler`. The collector and the watchdog run as usual, since nothing in the bubble can tell when they do. |
| A random order of turns | Not tried. The order is Go's own: the latest to be woken, then first come, first served. The seed decides selects, timers of one instant and the order of maps. |
| `labtest` rebuilds its own binary with the overlay, so that a plain `go test` replays | Left out. It would drop the overlays that plant bugs, and those tests would then run clean code. |

Taking turns was not enough. We logged every message, and then the caller of every random draw, and compared two runs up to their first difference.

| what reached the schedule | cure |
|---|---|
| Maps hash the addresses in their keys. | An object gets a number when it is first hashed. Our first try forgot that a large object begins 8 bytes into its slot, so new objects kept dead ones' numbers. |
| Pools and weak pointers are emptied by the collector. | They never are. This was by reading. |
| The heap of timers is not tidied while the collector waits for the goroutine. | It always is. We took this for the cause of the next row, wrongly, but it is a way in too. |
| A `select` starts its timers in the order of their channels' addresses. | Channels have serial numbers. With this alone unmended, 2 of 8 simulations differed. |
| fasthttp puts the real date into each answer. | The date stands still. |
| A new cluster, a new site and a new member probed the machine's real ports. | A simulated one does not. |
| Paths are in errors and in the keys of maps. | The temporary folder is `/proc/self/fd/3` everywhere. This was by reading. |
| The order in which a file system lists a folder, and its free space. | Lists are sorted, and there is always 1 TiB. |
| TLS draws from the system's generator. | `testing/cryptotest` seeds it. This was by reading. |

We then ran 60 tests, drawn at random from the shorter simulations, twice each: in memory, and in another folder on ext4 with another setting of the collector. The load average was 200 to 450. All passed, and 57 gave the same fingerprints.
Two of the other 3 showed the probe for a new member's ports and a listing by `migrate`, and replay now.
**`TestSearchesBesideClientsFindNothing` replays on either file system, but differs between the two.** The first difference is in the content of one message. We suspect the blocks that a node's files take, and have not traced it.
Of the longer tests, 65 then passed, and 25 of those were run in both places. Four differed. We ran three of them in memory again, and each repeated its fingerprint there. So the kind of file system still reaches about one test in twenty.
`test/run` keeps its files in memory where there is room.

One thread hides races between goroutines that never wait, so `./test/run --soak` keeps the ordinary scheduler. A seed that failed there is tried again under the seeded one, where it gives the same placement but another order.
Any change to the code draws other numbers. So a pass predicts CI for the same commit only, and a test that fails on one seed in 1,000 still does.

## A goroutine that spins

`TestADrainKeepsNoPlantedJunkThatHasTheTrueDigest` at 026db943 passed, and then used a core for 13 minutes while it stopped its cluster. gRPC tries a call again without waiting, for as long as its picker offers a connection that has closed. Go's own scheduler preempts that, but here the goroutine kept its turn, so the one that updates the picker never ran.
A goroutine now loses its turn once it has made 100,000 channels in it, since each try makes one. That count replays, where time would not. The same commit and seed then ended in 8.5 s.

## The soak before 0.3.0

There was time for four of the 19 packages of simulations: `gc` and `metadata` at 5ee349f5 with seed 7700401, and `ledger` and most of `repair` at ac178a16 with seed 7700402. One of 193 tests failed.
In `TestRecodingIsSharedOutAndNotStarvedByALongHeal`, the site that had been out sent 505 kB to each other site, and site b sent none. So the one site that must fetch every byte had done recoding. All objects read back, and the cluster healed.
The cause was not traced. Just before, the gateways had called that site 10.7 s late. The seed is not in the suite, since nothing is mended.
