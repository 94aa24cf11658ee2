# Where slots go, and how much room a rack's loss leaves

A small, fresh lab hides all of this. The figures are for 4 sites of 300 nodes, with racks of 40 and one of 20.

## One score

**Problem.** New volumes, repair and rebalancing each chose the emptiest node. Projections at full size showed three faults.

- A replaced disk is the emptiest, so it was in 50 of 50 new volumes. The peak would ask it for twice what it can do, three times a day.
- A bulk delete reopened every volume that was under half full. The same writes then made 666 files grow on one node, and a sweep ran at a fifth of streaming.
- A node's heal waits for its busiest helper, which shared 17 to 20 volumes with it where the mean is 7.5.

All three now use `placement.Score`. First come the slots that are *growing* on a node, since each is a share of all writes and a file that breaks up the others' runs.
A node that is a tenth behind may have one more. Then come its slots, and the squares of the volumes that it shares with those already chosen.
Only as many volumes are reopened as are wanted, and rebalancing sends one node four slots at a time.

**Measured** on 1,200 real processes, with disks of 32 MiB. One run:

    REGROW_TEST_REAL=1 REGROW_TEST_LARGER="--nodes-per-site 300" go test ./test -run TestABulkDelete

| | before | now |
|---|---|---|
| new volumes that a replaced disk is in | all | 8 of 137, where the mean disk is in 5.5 |
| the most open slots on a node, in three rounds of writes after everything is deleted | all that it has | 5, 5 and 4, where the mean is 2 |
| volumes added for those writes | | none to 691 |

That counts files that grow at once. We did not time a sweep over them at this size.

**Computed** by the real placement and schedule, over a year's 274 deaths in one site, each followed by an empty disk (`go test ./internal/healer/schedule -run StayEven -deaths 274 -v`):

| | the busiest helper shares, at first and after the year | slots on a node | of one death's repairs, on one node |
|---|---|---|---|
| the emptiest node | 17 to 20 | | |
| the score, with equal shares for racks | 10.5, 13.0 | 147 to 280 | 14 |
| **and shares by size** | **9.2, 11.7** | 147 to 211 | 6 |

In that year no node had more than 4 open slots, or 4 arriving by rebalancing.

## The small rack

The 280 above gave it away. Every rack got one of a volume's twelve fragments before any got two, so each node of the half rack held a quarter more than the rest.
They were full when the site was at 77%, and every heal waited for them. With 20+4 they would have held twice as much.

A rack's share now follows its size (`placement.RackShares`), but never passes both an equal share and what the site can repair by itself. So a rack's loss stays inside the site.
It costs a little: 60% of the stripes lose two fragments with a large rack, and not 57%. **Projected** under `tidewater`, before [the last correction of the model](projection.md#why-it-was-a-third-too-hopeful):

| | one node | a rack | the mean disk has repair to do |
|---|---|---|---|
| equal shares | 104 min, for 14.7 TB | 46.9 h, for 589 TB | 90% of the time |
| **by size** | **97 min**, for 15 TB | **45.2 h**, for 600 TB | 94% |

## Room

**Problem.** Clients stopped at 85% of each node, which was meant to leave room for a rack. But when the rack died at 79% full, the survivors passed 85%, and all four sites refused writes.
The reserve was being kept twice.

| option | |
|---|---|
| Write to three sites meanwhile | It stores 1.8 times, and must all be recoded, for as long as the rack is away. Not built. |
| Only raise the nodes' limit | Then clients can take the room that the repair needs. Not built. |
| **A limit for the site**, in which dead nodes count as the rack | 96% of all but the largest rack, which is 83.2%. It does not move when the rack dies. |

The price is that 18 PB holds 9.33 PB and not 9.55. `status` gives the room that is left under that limit, and how long it lasts at the present rate. `plan` gives both for the file's workload.

**Measured** on 1,200 real processes, with the command above and `-run TestWritesGoOnAfter`: at 80.0% full a rack of 38 was destroyed. Writes went on while it healed, and afterwards through each
site, all on four sites. The survivors were 92.0% full, and the room went from 386 to 336 MB, with 38 MB written meanwhile. A run before the two changes below was alike.

**On 16 nodes the same test failed** 5 runs of 8. A volume needs 12 of the 14 survivors, so the third node to fill stops the site. There were two causes.

| | the third fullest node, when the mean is 92% | runs that failed |
|---|---|---|
| Targets went by the number of slots, and not their bytes | 93.5 to 95.5% | 5 of 8 |
| Above 85%, a target may not get much fuller than the median node will be | 92 to 94% | 2 of 17 |
| **and a node may go to 97%**, where the site stops at 96% | | **0 of 24** |

With equal limits the last points of the room that `status` showed could never be reached, since nodes are never quite even.
We first thought of taking simply the emptiest node above 85%. It is a tenth of a point more even, but after a rack's loss one replaced disk would get all of each death's repairs.

## A target that turns slow

**Problem.** `regrow bench faults --seed 31004 --profile local --local-parities 3 --tiny-steps --ailing 2` did not heal in three minutes. One disk was 13 times slower than the rest, and stayed a target.

| | that run |
|---|---|
| as it was | failed, twice |
| A slow node is the last choice, and is left for one that is not slow: if its batches fail, or if the slot is under half done and needs no link | still failed |
| the same, with slices of 4 MiB and not the run's 8 KiB | healed in 83 s |
| **and with 8 KiB again, an install that still waits is dropped with its batch** | **healed in 28 and 38 s** |

We had blamed only the choice of target, and then the tiny slices. A dump of the slow node's goroutines showed 63 installs waiting for the store's lock, most for over a minute. That wait ignored the caller,
so moving a job away took none of them off the disk. Installs also go before reads, and so they starved the one volume that could not do without that disk as a helper.

A job that has sent pieces over a link keeps its slow target for as long as its batches succeed, since starting again would pay for them twice.

## An empty disk's share was left to chance

**Problem.** `TestABulkDeleteAndAnEmptyDiskLeaveFewOpenSlots` failed now and then, since the empty disk got under a mean disk's share of the new volumes.
It may have one growing slot more than its peers, so it gets a new volume only as fast as its open ones fill, and which volumes fill first is chance.

Now a node that is behind is due once a mean node would have had a turn, sits out until half of that time has passed, and never has over three growing slots more than a node is meant to.
Only one node is due for each volume, so that the same ones do not meet again and again. The cluster test is unchanged.

**Computed** by the real placement on 48 nodes, with volumes filling in random order, as `TestAnEmptyDiskGetsItsShareWhicheverVolumesFillFirst` does:

| | runs | share of about 36 new volumes | runs under 1 | runs over 2.2, after the first nine volumes |
|---|---|---|---|---|
| by the score alone | 3,000 | 0.7 to 2.2 | 5 | 10 |
| **with turns** | 1,000 | **1.2 to 2.0** | **0** | **0** |

**Measured.** The cluster test then passed 24 runs of 24. The empty disk got 1.25 to 1.76 of a mean disk's share, where the limit is 1, and at most 1.67 once it had caught up, where it is 2.2.
