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
| A patched Go runtime, with a seeded scheduler, `select` and map order | It alone would replay exactly. It would tie the tests to one version of Go. |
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
