# Using the time that clients leave

**Problem.** With [whole copies](small-objects.md), clients take a fifth of a healthy disk. Yet a rack under the whole load healed at 9.6 MB/s a disk, where the goal is 11.7, and read p99 tripled.
The disks were idle for 15% of the heal, and even the busiest for 11%.

Figures are **modelled**, and single runs on a quiet machine of 32 cores: `regrow bench heal --scenario rack --disk hdd --load tidewater --seed 1`. A seed does not fix where the volumes lie.
Runs of the same code differ by up to a tenth, so read the columns of time before the rate.

| | GiB | MB/s a disk | clients, idle, seeking, % | read p99, ms | small PUT p99, ms |
|---|---|---|---|---|---|
| fc6bd8d: slices of 4 MiB, runs of 25 MB | 128 | 9.6 | 39, 15, 40 | 115 → 371 | 2,501 |
| volumes one after another | 128 | 9.7 | 36, 18, 37 | 124 → 219 | 1,017 |
| and slices of 8 MiB | 128 | 9.7 | 38, 18, 37 | 125 → 217 | 849 |
| fc6bd8d, with [buffers kept](node-memory.md#buffers) and the scrub started earlier | 64 | 11.3 | 35, 11, 39 | 96 → 134 | 434 |
| and volumes one after another, in runs of 35 MB | 64 | 10.3 | 36, 14, 38 | 95 → 124 | 501 |
| and slices of 6 MiB, with a shorter queue | 64 | 10.7 | 34, 15, 36 | 91 → 127 | 444 |
| **volumes in step, runs of 35 MB, slices of 6 MiB**, four runs | 128 | 11.4 to 12.6 | 33 to 38, 6 to 11, 36 to 39 | 90 to 96 → 132 to 144 | 440 to 565 |
| and huge pages | 128 | 12.5 | 36, 6, 38 | 94 → 133 | 486 |
| volumes that lack two, one after another | 128 | 10.5 | 36, 13, 38 | 109 → 143 | 503 |
| and huge pages, and **shorter rounds** of small writes | 128 | 11.0 | 36, 12, 38 | 95 → 141 | 434 |

**The first limit was the processors.** The first three rows changed how the disks are used, and gained nothing. A slice waits until no client's call is under way, and a call that
waits for a core holds repair back as well as one that waits for the arm. A profile showed some 30% of the gateways' and nodes' time going on new buffers.

**Slices of 6 MiB** save about two points of seeking, since clients come between fewer of them. They use up what was left of the 1.5× for reads, so 8 MiB was not taken.
**Runs of 35 MB** cut the seeking with no clients from 10% to 8%. That did not show in the rate, 20.4 against 20.8, since more went idle.

**A round of small writes** was a commit and up to 100 ms of rest. On a busy disk the commit waits too, and the next writes had waited for that as well.
The limit now counts from the start of the commit. The p99 stays above 400 ms, mostly in seconds when clients take half of the disks' time.
Still shorter rounds would cost more syncs, and the rack's rate matters more.

## Wrong guesses

- **That finishing volumes one after another would pay.** A read of a lost fragment goes to ten disks until its volume is swapped, and that is about a third of the clients' time.
  But a few volumes at a time load 14 disks unevenly, and more went idle than was saved, all three times. At full size only some 4% of the volumes are under way, so those reads fall off anyway.
- **That huge pages would help.** The nodes used 8.35 cores with them and 8.33 without.

## Regenerating a lone loss

[Before](streaming.md#what-each-step-gave), disks that seek always got ten whole fragments, since Clay's halves are no quicker to pass over and ten disks are fewer than eleven. So the default used no regenerating code
on the hardware that it is for, although lone deaths are 96% of a year's repair. They are now rebuilt from pieces, unless a helper is weak, slow, or has twice the others' queue.
Under the load that downloads 5.65 bytes for each one rebuilt, and not 10, and a node is projected to take under 2 hours. While several nodes are being rebuilt the disks are all that counts, so it is ten whole fragments again.

## A cap on fast disks

Under `--node-rate 25MB` the nodes see fast disks, and a worker has 96 MiB. One disk could still be booked for 512 MiB, so the busiest tied up every worker while others had nothing to do.
With `--scenario rack --link 0 --read-rate 100`, **measured**, the time over what the cap allows was:

| a disk's queue, MiB | 512 | **48** | 24 |
|---|---|---|---|
| | 1.26 | 1.21, 1.21, 1.32 | 1.39 |

That is thin evidence, and the goal of 1.25 is not met in every run. We kept 48, which is half of a worker's memory, as on disks that seek.

## What is left

With no clients, the disks are 1 to 3% idle in much of a heal, and over half idle in its last two seconds. Those cost a heal of 24 s about 6%, and one of 30 hours nothing.
The rest is unevenness: the busiest disk works 92% of the time and the mean 88%. Under load, each image costs every one of its disks three accesses, which is 9% of their time.
