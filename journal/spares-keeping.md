# Keeping spare parities

## The problem

Writes stop at about 83% so that a rack can be rebuilt, and that room lay empty. Meanwhile 40 nodes at random sent 0.53 bytes between sites for each byte rebuilt, the least that the code allows,
and a rack's loss left most stripes with no local margin for a day and a half. [The code](spares-code.md) had two more parities. They had to be stored, made and dropped without weakening any promise.

## Where they are made

| option | why not, or why |
|---|---|
| Written with the stripe | A new shape and manifest, writes that wait for 56 disks, and nothing for what is already stored. It was computed to be safer for the last minutes' writes (0.03% against 0.9% in a bad week), and was not built. |
| A job of repair | A job seals, which stops writes, and the map would have to record two more positions. Not built. |
| **A cache that the polls describe** | No seal, no record and no format but the slot's number. With all dropped, the cluster is what it was. |

## Room

The design had the janitor evict in the background from 96%, and writes that outran it wait. But the janitor gets a hundredth of a disk behind repair, which is just when room is needed.
So **the write that needs the room evicts, in its own turn**: it takes one segment out of the index and unlinks it. That skips the rule that bytes go only once the index has saved their removal. It is safe here, since
recovery already drops what a missing file held, and a lost spare flags nothing. There is one mechanism, and nothing waits. The janitor calls the same function when another program fills the disk.

A segment, and not a slot, is the unit, so spares go as bytes arrive. They are never compacted: a compaction that did not fit would have held up the others.

A store that is kept full of spares was run beside a twin without, through 1,500 random writes, installs and power cuts. They refused the same calls, and reported the same usage at every step.

## Placing

Each first spare counts the room of second ones as free, and second ones are then given homes from what is left. That one rule makes "one before two" hold as the site fills, with no budget to keep.
A spare is booked with 3% and 4 KB a stripe to spare. Booked by its bytes alone, one that nearly fitted would be made, dropped and made again for ever.

The holders' lists say what a spare should have, and an emptied holder lists nothing. So nothing is pruned unless the volume is at rest in every site, three holders all lack the stripe, and each answers from the run that was verified.

Stripes of 0.1.0 get no spares. They are the oldest, so batches go from the latest back, and one id for each volume remembers where they begin.

## What it costs

In the scale test, with 30 nodes a site under the peak load, in virtual time. Each cell has seeds 1, 2 and 3. The load was measured for 30 s, which is 26,000 reads, and both sides lie in pairs.

| | no spares | two, kept up | two, being made for all that is stored |
|---|---|---|---|
| read p50, ms | 40, 40, 40 | 40, 40, 40 | 40, 40 |
| read p99, ms | 74, 74, 75 | 75, 75, 75 | 76, 76 |
| small PUT p50, ms | 438, 429, 440 | 431, 426, 437 | not taken |
| image p50, ms | 1004, 972, 687 | 997, 948, 719 | not taken |
| a rack's heal, s | 17.7, 16.5, 15.9 | 15.9, 17.3, 17.7 | making waits |
| repair's bytes in its middle, % of a disk | 64.7, 63.7, 63.9 | 67.6, 65.0, 65.3 | |

The last column has two seeds, and is spread, where p99 was 74 and 74 without spares. To repeat it, pause repair during the fill. The heals take 1.6% longer on average, over the same range.
Seed by seed they differ by -10%, 5% and 11%, in their tails. Those disks were nearly empty, so nothing was evicted.

With the disks 79% full, all spares made and no clients (`-slots 96 -fragments 9 -load none -lab '--placement pairs --node-capacity 36MB'`), a rack healed in 14.6 s against 13.9 s, which is 5.0% longer, in one run each.
The likely cause is that each eviction syncs the folder, for a segment that stands for 18 MB there and is up to 1 GB on a real disk. That was not tested.

While clients use the disks, a lane rests four to six times as long as its batch took. That was meant to give a tenth of the disks' time, and gave 6%, since a batch's reads and writes do not overlap.
The peak's ingest needs about 4%, so it keeps up, and it was left there. Under that load 96% of the data had its spares at any moment, in an archive that grew by a tenth in those 30 s.

## What failed

- **A batch of spares held repair up at its start.** It was cancelled only by a task that ran once a second, and its write then still waited behind repair, with the worker's memory.
  Heals of 19.0 and 18.9 s took 19.7 and 21.4 s (spread, seeds 1 and 2). The tick now cancels it, and the write gives up with its call.
- **A test of a rack's loss at the very limit failed without spares too,** on disks of 16 MiB. A slot is at least 1 MiB, and the last ones fit nowhere. The test loses its rack at 72%, where the spares have filled the disks.
- **The first order of eviction took a volume with a gap for whole,** and did not tell one loss from two. A second reading found both.

## What is left

- A site can [refuse writes before it is rebalanced](bug-room-on-too-few-nodes.md).
- A hostile node can claim spares that it lacks. A new leader would believe it, and drop the true ones. That loses no promised fragment. A poll that claims more than the node's capacity now counts for no spare, which leaves it 4% of the first spares of a full site of 300, as an empty node may honestly have. A bound by its share of the nodes would have refused such a node.
- Ingest above about 1.5 times the peak outruns the making, until it falls.
- The processor time that making takes on fast disks has not been timed.
- A heal with clients in a site that reaches its limit was run once (`-nodes 30 -spares 2 -slots 54 -fragments 32 -full 79`). It made 18.4 MB/s a disk, and 20.3 in its middle, against 19.1 and 22.0 on empty disks with longer slots. Its short slots cost 6.5% of the disks in seals, and eviction seems to be the 1.5% booked to repair's small writes.
  Reads' p99 went from 77 to 87 ms. A few batches met a full target and were sent again. 1,937 requests failed, which by the logs were writes at the limit, and some of those got their 507 only after 4 s.
- The check for junk recomputes one stripe of a volume a day, so it finds a bad worker, and not one bad stripe. Repair finds that.
