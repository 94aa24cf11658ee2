# Judging peers where processors are saturated

## The problem

Once peers were [judged by their real calls](late-by-real-calls.md), fault runs on saturated cores [stopped healing in time](suite-time.md#ten-cores-for-a-lab). No data was lost, and no answer was wrong.
We ran `bench faults --rate=50 --seed=9 --profile=local --rounds=2` on ever fewer cores, and sampled the status and each role's processor time.

| cores | 5a7ec521, from before | 656f8f6f |
|---|---|---|
| 6 | not run | held in 91 s |
| 3, where a lab gives each process one thread | held in 118 s | held in 128 s |
| 3, with `GOMAXPROCS=4` | was in its third heal after 130 s | was still in its first |
| 2 | was in its first heal after 130 s | the same |

So every build has a cliff, and the later one met it sooner. The profile is flat on both sides of it.

## What the status waited for

1. **`log-unchecked`, for 20 s and more.** The healer's request to mend the log failed whenever a checkpoint was due, even for the log's length alone. In a large catalog that could last hours. It also passed for a lookup, so it was hedged, and two ledgers tidied at once.
2. **Nodes that were catching up.** A starved node times its wait for a processor as its disk's. Up to 11 of 64 disks were called weak at once, at 34 to 55 MB/s beside 55 to 70, all in memory. So data was moved off them, 64 MB in a minute of a cluster that held little more, and volumes were opened without them. Blames and long accesses did the like. 5a7ec521 had the weak disks too.
3. **Nodes that missed the roll call.** The status waits 1.5 s for each. Past the cliff one of 64 nearly always takes longer, and more often as objects and volumes pile up.

## What changed

| change | what it gained alone |
|---|---|
| Mending fails only if something was lacking, and is not hedged. | `log-unchecked` showed in one sample of a run at most, where it had shown in three. |
| While a site's median poll is 80 ms late now and then, no disk is weak, and no blame counts. | Slow nodes fell from 8 to 17 of 64 to 0 to 4 in most samples, together with the next row. |
| No trial is sent while a caller's peers are that noisy. | 128 trials became none in a test of 40 rounds. Sending them had taken 1.7% of a lab's processor time. |
| Among noisy polls, a disk is slow only if an access takes longer than the noise. | With the rows above, 20 of the 32 times that a node turned slow were for accesses of 40 to 93 ms, under a noise of 320 to 840. |
| A client judges an etcd member or ledger beside the others, and leaves it only for one that has not been as late. | See below. |
| Trials over a link count as clients' bytes. | They no longer pass for repair on the meter. |

The polls' noise leaves out the disks' access time, so a site of slow disks is not noisy. **The price** is that a weak disk or a narrow port goes unnoticed for as long as its site is noisy, and for some 20 s more.

The router was measured in virtual time: five members, each late by a random 120 ms on average, for 300 s. These are the ranges of three seeds.

| rule | probes of other sites | calls that stay in the site, of 1,200 | changes of member |
|---|---|---|---|
| late beside no noise | 4,666 to 4,689 | 958 to 1,079 | 43 to 52 |
| late beside the others' median noise | 486 to 677 | 638 to 808 | 89 to 122 |
| **and only left for a quieter one** | 523 to 673 | 1,025 to 1,085 | 78 to 85 |

The second row was a wrong guess: a member that has not been probed looks perfect, so clients left their site and stayed away. The third still makes more short trips than the first, for an eighth of the probes.

## The outcome

These are single runs on a machine whose other cores were busy, and whose speed varied by about two to one. They are no benchmark. Only the runs of 136 and 124 s had every change, and the machine was quieter by then, so these do not show by how much the cliff has moved.

| cores | 5a7ec521 | 656f8f6f | mended |
|---|---|---|---|
| 4 | held in 139 s | stopped unhealed at 240 s; stopped near its end at 200 s | held in 230 s, 136 s and 124 s |
| 3, with `GOMAXPROCS=4` | stopped unhealed at 300 s | the same | held in 214 s; broke **heals** after 414 s; stopped unhealed at 300 s |

**The cliff is still there.** Three cores here are about six of the machine on which the runs first failed, so a lab keeps its ten.

## Not done

- **To count a node as present though it misses the roll call, while polls are noisy.** That would end the third wait, but "healthy" would then be old news.
- **To go by the nodes' `processors`.** That is the whole machine's share, so it misses a process that is pinned or rationed.
- **A site's delay** comes from its nodes, but is judged beside the other sites' gateways, so starved nodes can make each site late in turn. The status does not wait for that, but reads then decode.
