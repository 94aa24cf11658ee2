# The peak with a site out

**Problem.** While a site is out, a quarter of all ranges are decoded from 30 disks. The README said that the disks then carry half of the peak. That was `regrow plan`'s figure, which takes every read for 1 MB and leaves the disks 30% idle.
Nobody had sent the [scale test](scale-test.md)'s load, whose ranges average 350 kB.

    go test ./test/sim/scale -v -timeout 0 -nodes 30 -slots 96 -fragments 3 -rows site-cut [-share 0.8]

Each row below is **one run** in virtual time, on seed 0, of 10 to 16 s. The figures leave out the first three seconds. With no fault, the p99 is 0.07 s for reads and 1.1 s for writes.

| each row adds to the one above | refused: reads, writes | reads: p50, p99, s | small PUTs: p50, p99, s | disks busy |
|---|---|---|---|---|
| before, at 80% of the peak | none | 0.14, 1.4 | 3.6, 5.5 | 87% |
| before, at the peak | 12%, 34% | 0.24, 1.3 | 3.8, 7.1 | 90% |
| a serpentine code (a51ac77b) | 9%, 22% | 0.16, 1.2 | 3.2, 5.8 | 86% |
| short turns (6e714dcb), and a scrub that gives way (c7fb28f2) | **none** | 0.18, 1.0 | 4.1, 7.6 | 89% |
| writes pass reads at the disk (fafde84f) | **none** | 0.27, 1.4 | **1.4, 4.3** | 93% |
| not kept: reads never go round a busy disk (5decfc5d) | none | 0.22, 1.5 | 1.3, 2.9 | 91% |

So the true share was between 80 and 100%, and now all is served. **It is served slowly:** the goal for one lost part, 0.25 s for reads and twice the quiet p99 for writes, is missed.
The last two rows lasted 16 s and the others 10 or 12, so those weigh the backlog of the first seconds more. The two changes of the fourth row were not measured apart.

## The limit

Each of the remaining disks gets 6 × 4/3 × (0.75 + 0.25 × 30) = 66 accesses a second for ranges, which is 53% of its time, and 11% more for their bytes. Writes take 13% at this size, and by the model about 9% at 300 nodes.
Small reads and upkeep take 3%. That is 80%, and we count 87% without the scrub. A read waits for the longest of 30 queues, so at that load it waits long.

## What "any 10" allows

Change one data fragment of a site, and erase what differs in it and in one other site. That is the fragment, its site's two parities, and in the other site the w fragments that depend on it, with their two parities.
For any ten losses to be survived, that must be eleven or more, so w is at least 6. **No code of this form reads fewer than 18 disks** on average for a range. [Words of 5](words.md) are below that.

| option | |
|---|---|
| Two words of 6, in sites of 12+2 | It meets the bound. But Clay would have 128 planes, and every repair would read 12 disks. Not built. |
| A word of 6 beside one of 4 that leans on it | 23 disks on average. Each of 8,008 losses, for each pair of sites, must have full rank, which random points in GF(256) will not give. Not built. |
| Short words that differ from plane to plane | By counting, that could survive any ten. But a range covers eleven planes, and would need all their helpers. |
| Odd fragments store their data backwards | Saves the second seek of a range that spans two fragments. But long reads could no longer be received in place. |
| **Odd fragments join the code across sites backwards** | The same saving, with the data where it was. It is all inside package `code`. |

**The serpentine** saves a seventh of the accesses for ranges of 350 kB, and a third for ranges of 1 MB. The plan's share went from 48% to 62%. Counted for each read that was served, accesses fell by about a tenth.
The tolerance is unchanged, since any ten losses are decoded plane by plane. Beyond it, of 300 losses each of 11, 12, 13 and 14 fragments in two sites, one was fatal to either code. Volumes from before the upgrade stay straight, and take writes until they are full.
Encoding now runs for each of 64 planes and not once for all. We did not time that, and it should cost most for stripes of a megabyte.

**Short turns.** At full size a volume's [turn](shared-syncs.md) takes 73% of its disks for two seconds, and reads leave them about 30%. So with a site out, a turn is one round at 150 nodes for each volume, and 1.25 s at 30. That is by arithmetic: no large site was run.

**Writes pass reads.** A small PUT waits for three commits in a row, each behind up to 32 reads on the slowest of twelve disks. Now a disk that seeks gets four reads at a time while it has writes. A real drive then has fewer to reorder, which the model cannot show.

**Never going round a busy disk** saved two points of bytes, and helped writes. One run was too little to weigh against the reads that would wait for a disk that is really slow, so it was taken back.

## Slow parts at the peak

The same test, on 30 nodes a site, with the estimate [from real calls](slow-peers.md). Each pair is for GETs and PUTs.

| row | bad seconds | p99 after 3 s, ms | failed |
|---|---|---|---|
| `disk-slow=10`, in the middle of a rack's heal (`-healing`) | 0/1 | 84/1,629 | none |
| `ledger-late=500ms`, at about the end of that heal | 0/0 | 93/1,574 | none |
| `site-late=700ms` | **12/10** | **1,142/4,296** | none |
| `site-cut`, as above, before that estimate | **16/15** | **1,426/4,703** | none |

So a late site costs no more than a lost one, and both miss for the disks' sake. At this load it would be quicker to wait 700 ms than to decode. The other rows were not run, for want of processor time: each takes four minutes.

## Writes in a mixed overload

In `load=3+disks-slow=4`, the line of writes refused 905 of about 1,530 PUTs. Most were whole copies, which share their syncs, so refusing them sped up nothing, and the line shrank further. Letting writes pass reads did not change that.
Now writes of up to 256 KiB are refused there only once as many wait as the gate's floor (9354c5af). In one run each:

| | refused: GETs, PUTs | p99 after 3 s: GETs, PUTs, ms |
|---|---|---|
| before | 1,267, 905 | 1,015, 6,373 |
| after | 1,142, **71** | 772, 5,127 |

## What stands in the way

The 30 seeks. Only a cache, shorter words or a drive's own reordering goes lower. At 30 nodes a few disks are also full all the time, since each has only 96 slots and writes share few syncs. Whether 300 nodes do better is not measured.
