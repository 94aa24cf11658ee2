# Writes share syncs

**Problem.** Each of an image's 48 fragments cost its disk a sync, which is 24 ms beside 10 ms for its bytes. With small objects and verdicts, syncs were 15 of the 31 points
that `regrow plan` gave to clients. The projection also charged 5% for upkeep. Repair gets what those leave.

Sharing had been [tried and left out](small-objects.md#the-same-for-images-tried-and-left-out), on a lab that gets four images a second. At full size 80 come, and only then is there anything to share.

## What we chose

- **Turns.** Only writes to one file share a sync. So gateways send coded stripes to one volume for each 150 nodes of a site, and copies to one for each 100 (it was 20). Every two seconds the next volumes take over.
  A gateway that would send a volume more than its share of 256 MiB for each disk in a turn uses more volumes. So a flood still gets all the disks.
- **Rounds.** Once the writes of two objects meet in a slot, they wait for the next round: 250 ms for coded stripes, and 125 ms for copies. A round of four or more is followed by another.
  Rounds halve for each time that a disk syncs twice as fast as a spinning one.
- **Short steps.** A round goes to the disk a fragment at a time, so a read waits for one fragment, and at most one sync.
- **The index is flushed every 2 GiB** of log, where it was 256 MiB. A start after a crash may now replay for 10 s.

Nodes of under 550 GB do not take turns with coded stripes. A turn would be over an eighth of a slot, and volumes would fill unevenly. **So a lab shows none of that gain** unless it has `--node-capacity 15TB`.

## Counted on the real roles

In virtual time, on 4 × 16 modelled disks of 15 TB, where one volume of each kind takes writes at a time. Each row is one run of 8 s, with 30 ms between sites. `TestAtThePeakWritesShareTheirSyncs` repeats the count with shorter images.

| | before (c4892365) | after |
|---|---|---|
| 40 images of 60 MB a second, one volume's share of the peak: syncs for each, with its verdict | 41.9 | **8.8** |
| the same without the verdicts, which at the peak join the small objects' rounds | 39 | **6.2** |
| the disks' time; the model now says 44.9% | 92% | 44.7% |
| such a PUT: p50, p99, ms | 1,178, 1,654 | 576, 771 |
| syncs for a small PUT, at one volume's share of the peak: 128 a second before, and 640 after | 0.87 | **0.18** |
| such a PUT: p50, p99, ms | 324, 422 | 269, 435 |
| a small PUT at 2 a second: p50, ms | 169 | 169 |

The third and fourth rows flatter the change, since those 64 disks were nearly saturated before. At full size they were not: an image took [420 and 611 ms](small-objects.md#the-same-for-images-tried-and-left-out). **So expect an image at the peak to take about 160 ms longer.**

One slot of the real store, with random arrivals in turns of 2 s, makes so many syncs a second:

| writes a second | 2 | 5 | 10 | 20 | 30 | 40 | 50 | 64 | 1,300 |
|---|---|---|---|---|---|---|---|---|---|
| coded | 2.1 | 5.1 | 8.1 | 6.8 | 5.7 | 5.3 | 5.2 | | |
| copies | 2.1 | | | | 11.4 | | | 9.2 | 9.25 |

The model charges one sync for each write, up to 5.25 or 9.25 a second. That is right at both ends, and up to 35% too little in between.

**Reads.** The same store and queue served 8.5 reads a second, beside each kind of write. Weighted by the share of a full site's disks that has each, a read's time at the disk is:

| | p90 | p99 | p99.9, ms |
|---|---|---|---|
| before | 24 | 42 | 64 |
| rounds, sent in slices of 6 MiB | 13 | 43 | 64 |
| **in steps of a fragment** | 13 | **27** | 39 |

That assumes a disk whose write cache is on. Without it, each step would miss a revolution.

## What each change gains alone

Projected, in single runs of `regrow bench project --load tidewater`, with the healer as it was at c4892365.

| | a rack, h | until no stripe lacks two, h | clients' share at first |
|---|---|---|---|
| before | 47.2 | 31.2 | 36% |
| images take turns | 44.3 | 29.4 | 27% |
| copies on 3 volumes | 45.1 | 30.0 | 33% |
| upkeep at 2% | 45.0 | 30.0 | 36% |
| **all three** | **40.3** | **26.5** | 24% |
| with turns of 1 s | 40.3 | 26.7 | 25% |
| with turns of 4 s | 42.1 | 27.9 | 24% |
| if the same writes were an even flow | 37.6 | 24.9 | 24% |

A disk whose turn it is has less than half its time for repair, and a batch waits for its slowest helper. That costs 2.7 hours, so the projection now moves the writes from disk to disk as the gateways do.
`regrow plan` goes from 31% to 17.8%. Three of those points were its own mistake: it charged each verdict the syncs of a small object.

## Upkeep was never 5%

We gave each access of the modelled disk to the function that made it, during the heal of `TestTheProjectionAgreesWithTheRealRoles/tidewater`. One run each.

| a survivor's time, % | before | after |
|---|---|---|
| the scrub | 1.0 | 0.2 |
| the index | 0.7 | 0 |
| the witness | 0.4 | 0.4 |
| new files | 0.4 | 0.4 |
| **upkeep** | **2.5** | **1.0** |
| reads, for clients and for repair | 63.5 | 68.1 |
| repair's writes | 7.9 | 8.5 |
| images, of which syncs and seeks | 10.1, 7.1 | 9.9, 7.0 |
| copies and verdicts | 4.9 | 5.1 |
| idle | 11.1 | 7.3 |

So most of the projection's 2.2 hours is a correction, and only the index is a real gain. The scrub was not changed: the queue already holds it to a hundredth during a heal, and its two figures differ by chance.
We did not pause it, since that hundredth is also what frees space. No index was flushed in the second run. By arithmetic that takes about 0.2% of a long heal. The model charges 2% in all.
Two more runs, on another seed, gave 2.0% with large objects only and **3.5%** under the whole load. In that one the scrub took 2.2, probably in lulls of repair, which we did not check.

In those three runs the projection took 1.11, 0.95 and 1.08 times as long as the real roles, where it took 0.99 before. Under the whole load it is now too gloomy for this lab: it charges a sync for each
fragment of an image, which comes to 10 points where 7 were counted. That lab's nodes are too small to take turns, so **no real heal has checked what the projection charges for bursts**.

What is left on the store's side of such a lab is 12 points of syncs. Its five stripes a second share next to none.

## A slice on XFS

On a loop device, with Linux 7.3, the store installed ten runs of 36 MB. The device's and the file system's own counters gave, for each run:

| | flushes of the disk | writes to the log |
|---|---|---|
| in one piece | 2.4 | 1.2 |
| **in slices of 6 MiB, or of 2 MiB** | 2.4 | 1.2 |
| in six slices with Pebble's `SyncTo`, as 0.1.1 did | 12 | 6 |

So a slice costs no sync.

## Real processes

On a quiet 32-core machine, three runs of each in turn. The first row is `bench serve --preset large --link 0 --rtt 0 --duration 4s --warmup 1s --data 3GB`, on the machine's own disk.
The others are `bench heal --scenario rack --disk hdd --load tidewater --node-capacity 1TB --data 8GiB --quiet 1s`. No request failed.

| | before (fa32514e) | after (ba9c7c68) |
|---|---|---|
| PUTs flat out, MB/s | 487, 883, 818 | 847, 761, 783 |
| an image's median, quiet, ms | 951, 931, 844 | 954, 911, 898 |
| a small PUT's median, quiet, ms | 406, 388, 392 | 393, 386, 387 |
| read p99, quiet, ms | 95, 90, 81 | 94, 89, 117 |
| clients' share of the disks | 20, 19, 18% | 21, 20, 21% |
| rebuilt, MB/s a disk | 5.6, 5.9, 6.3 | **5.6, 5.4, 4.7** |

So at five stripes a second, turns gain nothing and cost a little. These heals last six seconds, and their data was written in a few turns, so it probably lies on few volumes.

## Gateways whose lists differ

Each gateway counted round its own list of writable volumes. They hear of slow nodes and full volumes at different times, and two lists of different lengths agreed on nothing. In a model of 64 gateways and 50 volumes, half of which lacked one volume,
4.9 volumes took writes in a turn where two should, and 11.3 if each lacked up to three. That model is the arithmetic alone: we did not make the real roles disagree.

| option | |
|---|---|
| Draw lots by turn and id | All agree, but a batch of volumes fills unevenly. |
| Count round the map's open volumes | Even, but each volume that fills moves all the others' turns, and it takes a pass over the map. |
| **Seats by id, and lots for empty seats** | A batch fills evenly, and scattered ids within a half of the mean. Under three volumes take writes in the first case. |

`TestAtThePeakWritesShareTheirSyncs` then counted 6.0 syncs for an image, and 0.21 for a small PUT. Whether this was the cause [on separate machines](where-the-time-goes.md#the-question-for-separate-machines) is still not shown.

## What failed, and what it costs

- **Waiting only when three writes were under way** spared a client that streams two stripes at once. But each turn then began with about five syncs too many, and an image took 8.2. Stripes of one object are now told apart by their ids.
- **Rounds that did not follow each other** ended whenever a commit was quick: 10.6 syncs for a short image.
- **Rounds that began with the last commit**, as the copies' did, drift apart, and a stripe waits for the unluckiest of its nodes. Going by the clock took a small PUT's median from 355 to 269 ms at the same rate.
- **A flush of the index is nine syncs.** At 256 MiB that would have added 3.4 to each image.
- **A commit of 20 MB would look like a slow disk**, so the queue counts it as ten calls.
- **A few clients on a quiet cluster now wait for each other.** With an earlier form of the rule, 4 and 10 PUTs of 256 kB in flight stored 15 to 20% fewer a second, and two small ones 28% fewer. Ten small ones stored 37% more. One PUT at a time never waits.
  On spinning disks, several long objects that meet in a slot get two stripes a round each, which is 134 MB/s.
- **Sites whose clocks differ by seconds** write to different volumes, and share fewer syncs. Nothing else depends on that.
