# Which helpers a batch leaves out

## The problem

With spares, a stripe that has lost a pair has twelve fragments left in its site, and needs ten. Repair left out one helper: the one with the most bytes booked, unless the healer had found one weak or slow.
On [separate machines](where-the-time-goes.md), nodes with sound disks and starved processors were found neither. And letting both spares stand in [had gained nothing](weak-disk.md#spares-stand-in-for-it), for no known reason.

By reading, both have one cause. A batch stays booked on all its helpers until the slowest has answered, so a slow helper's neighbours look as busy as it does.

## Options

| option | why not, or why |
|---|---|
| Ask all twelve, and use the first ten | Not built. It needs no signal, but the two others have often begun to read, more so the more even the queues are. By a rough sum that wastes 3% of the reads. |
| Workers report how long each helper took | Not built for this. The news is as old as a batch, about 5 s. It serves to find a [late node](../docs/slow-parts.md). |
| Infer the queue from the bytes that a node has swept | Not built. It needs no new field, but drifts whenever a worker changes its plan. |
| **Each poll says how many bytes the node has been asked for and has not yet sent** | It covers the disk, the processor and the network alike. The healer adds what it has asked since. |

A slow holder is also no longer a worker while any other node can be. Its helpers would hold their answers, and so their disks would stand still.

Any one or two helpers may now give way, which makes 3,630 plans for a site's double losses. Each takes 5 ms to make in full, under the healer's lock. So the healer outlines them directly, and a test compares that with the planner.

## What each part gains

**It is little.** Projected for a rack of 12 in a site of 96 under `tidewater`, with `--work 400GB`, one run each. The projection polls about every 2 s of a heal, so its backlogs are staler than real ones.

| | hours | with 8 disks at half speed |
|---|---|---|
| by what is booked, one spare | 26.0 | 29.0 |
| by what is booked, both | 26.0 | |
| by backlog, one spare | 25.7 | |
| **by backlog, both** | **25.6** | 28.9 |
| that, with one batch of 48 MiB runs on a worker, and not two of 35 | 26.1 | |
| no spares, in pairs | 26.3 | |
| that, sending first the batch whose helpers have the least backlog: by the longest; by the mean | 26.5; 26.3 | |

In the [scale test](scale-test.md), with 30 nodes a site and two spares:

| | by what is booked, one spare | by backlog, both |
|---|---|---|
| under `tidewater`, one run: MB/s a disk, whole and middle | 18.0, 21.9 | 19.1, 22.0 |
| reads' p99 in ms: quiet, whole heal, middle | 75, 88, 85 | 77, 83, 82 |
| idle in the middle | 0.6% | 0.4% |

We expected the middle to gain, but at that size its disks were already busy. The gain is in the tail, since the disks end together. At 300 nodes they idled for 4 to 7% of the middle, and that has not been run again.

## What failed

**A trial with starved processes showed no gain.** Two of 14 survivors were stopped for 180 ms of every 200, from the loss on, in `bench heal --scenario rack --disk hdd --load none --data 24GiB --spares 2 --seed 451`. The commits were 41596d42 and db7a6ab0, in turn on a quiet machine.
The old took 11.9, 11.4 and 10.6 s, and the new 13.4, 9.4 and 11.4. The trial was too small: the whole heal fitted in the workers' memory, so every batch had left before the first poll. The starved nodes were targets too, and nothing goes round a target.
So what this does for a starved helper in a long heal is shown only by the story `spares_stand_in_for_helpers_that_lag.txt`.

## What stands in the way

- **Without spares a slow helper cannot be left out** inside its site, since a stripe needs all ten survivors. A disk at half speed must read nearly all that it holds, and only the links could spare it that (`hour_worth`).
- **Ten reads for two fragments** set the floor of 21.6 hours. Spares could instead be the site's two checks summed over half of its positions. A lost pair would then need six reads, which by arithmetic moves the floor to about 14.5 hours.
  But three losses in one half could not be rebuilt inside the site, so a site, a rack and a node would lose data again. It was not built.
