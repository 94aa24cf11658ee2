# Healing at the speed at which a disk streams

## The problem

On a disk that seeks, the old store rebuilt 2.6 MB/s for each surviving disk, where streaming allows 26, and read p99 rose
threefold ([the baseline](modelled-disk.md#the-old-layout)). The disks spent 58% of their time seeking, and 8% moving repair's bytes.
A node had one log, in order of arrival, so a slot's fragments lay far apart. A batch read about 2 MiB from each helper, a fragment
at a time, its head first.

Figures here are **modelled** unless they say otherwise: real processes and files, priced by the [reference disk](../docs/lab.md#the-disks).
They are single runs on a quiet machine of 32 cores, with `--seed 7`. [docs/performance.md](../docs/performance.md) has the repeated ones.

## What a run must be

A rack costs 1.5 fragments of a stripe in the lab. Each byte rebuilt is then 6.7 read and 1 written, or 38 ms for a megabyte. A batch
adds an access for each helper and two for each target. This table is arithmetic, and was made before any code:

| a batch takes in | one loss, by Clay | one loss, from ten whole fragments | two losses | at best, MB/s a disk |
|---|---|---|---|---|
| 128 MB | runs of 23 MB | | 13 MB | 22.5 |
| 192 MB | 35 MB | | 19 MB | 23.3 |
| 192 MB | | 19 MB | 19 MB | 23.8 |
| 256 MB | 46 MB | | 26 MB | 23.7 |

The goal is 21, and a node may use 512 MB. So the question was where the pieces wait until the slowest helper has read its run.

| option | verdict |
|---|---|
| Small batches, and helpers that read ahead into a cache | Not built. The memory is the same in all, and helpers whose caches are full of runs that wait for each other can deadlock. |
| The worker adds each piece into the result as it comes | Not built. It needs only the result's memory, but turns Clay's staged program into a dense matrix for each helper. |
| Large batches, whose worker reserves all the memory first | Chosen, at 192 MiB. Nothing new crosses the wire, and nobody waits while holding half of what it needs. |

If a helper fails, the second plan may be larger than the first. `gather` then halves the batch until it fits.

## The layout

- **A file for each slot and writer.** Clients, repair and compaction each append to their own, so none breaks up another's run.
  With several files growing at once, the order of the log no longer says which of two copies is later. Records now carry a serial.
- **Room is reserved ahead**, up to 128 MiB. Without that, the file system interleaves the few slots that grow together.
- **Checksums follow their blocks.** They used to be in the head, which cost a range a second access. The price is one more copy of each byte read.
- **Compaction also closes holes**, once they are a sixteenth of a segment. A punched hole frees the space, but a sweep still passes over it.
  That can rewrite 15 bytes for each one deleted, on idle time only. An archive deletes little, and mostly its oldest files, which empties whole segments.

One large file with our own allocator would have given exact control. It would also have meant writing a file system, with its own power-cut faults.

## The queue

The first idea was the usual one: learn what an access and a byte cost, and charge both against a budget. It was not needed. Clients never
wait for a turn. Background work goes one run at a time, and starts a slice only while the disk has no other call, or after nine times
the last slice's length. All of that is in measured time, so it scales down by itself on a fast disk.

One thing is learned: whether the disk seeks. It is a vote over the last 16 slices, and not a mean, since a starved process sees a few slow reads on any disk.

## What each step gave

`regrow bench heal --scenario rack --disk hdd`, with `--load none`, and with `--load tidewater --large-only`:

| commit | change | no clients: MB/s a disk | accesses for each MB | under load: MB/s a disk | share of the time left that moves repair's bytes | read p99 over quiet |
|---|---|---|---|---|---|---|
| 538fe49 | the layout, the queue and long runs | 18.2 | 0.70 | 9.5 | 0.44 | 1.23 |
| before 1c6499f | ten whole fragments for one loss; slices of 4 MiB, not 2 | 17.9 | 0.78 | 10.2 | 0.60 | 1.36 |
| 1c6499f | batches cut in the order of the disk; an image is one stripe | 19.1 | 0.70 | 12.5 | 0.65 | 1.30 |
| cc9f807 | the scrub keeps out of short gaps | 19.8 | 0.65 | | | |

Part of the step from 0.44 to 0.60 is bookkeeping: the halves that Clay passes over did not count as repair's bytes.

**Clay or not.** For one loss, Clay reads half of eleven fragments, in pieces of 1 MB or less, which a disk passes over no faster than it reads
them. Ten whole fragments sweep one disk fewer, and let the healer choose which. They cost 10 bytes inside the site for each one rebuilt, and
not 5.5, and still none between sites. Both are kept: disks that seek get the ten, and others Clay. Laying the same planes of many fragments
together would make Clay's half a real saving, of up to 1.7 on single losses. It would also scatter a client's range over 32 places. It was not tried.

**Fast disks want short runs.** With long runs everywhere, a rack on the machine's own disk healed at 368 MB/s (measured), and the nodes held 12 GB.
The first second rebuilt 10 MB. With batches of 24 MiB where disks do not seek it was 482, and with the garbage collector started sooner, 664. The old
code gave 538 and 460 in turn with those two.

## Wrong guesses

- **That ten whole fragments would show at once.** They save 4% on paper, and the run was 2% slower. Something else was larger:
- **That a slot lies in the order of its ids.** An id is made when a write begins, and writes overtake each other. Each batch had ragged ends, and the
  disks moved 8.48 bytes for each one rebuilt, where the plans asked for 7.67 and the scrub for about 0.4. A node now lists each fragment's serial, and the
  healer cuts batches in that order. With the scrub out of the way too, the disks move 7.68.
- **That the scrub is free in repair's gaps.** It took 4% of the time, and each of its slices drew the arm away just before the next run came.
- **That the disk to spare is the one with the most to do in the whole heal.** [The projection](projection.md) showed such disks idle at first and alone
  at the end. It is now the one with the longest queue.

## What is left

A heal of 12 s begins with 0.3 s of sealing and listing, and ends with about 1 s in which the last batches are decoded, written and swapped, and the status
notices. And with 16 volumes on 14 disks, the busiest disk has some 6% more to do than the mean. Neither would matter in a heal of 30 hours.

## Two faults that the larger units brought

**Half of a small budget went unused.** Each gateway has a fixed share of a link's budget. With an image as one stripe, a budget of 2 MB/s had room for one
transfer at a time, which one gateway sent at its half. The test of the budget failed in about half of its runs. The first guess was that the
links' queue was too short, but letting it stretch four times as far changed nothing (5 of 6 runs failed): only the most urgent volume may stretch it, and that had
one stripe. Now a transfer that takes half a second of the budget is divided among the sender's gateways, by ranges of bytes. Six runs left at most 1% unused.

**A slow disk starved its own repair.** In a fault run, a disk that had slowed down still answered polls at once, so it kept its share of the writes, was
saturated by them, and was chosen as a target. Four small repairs took 160 s. A node now reports the median time of its last 15 calls for clients, and the healer adds
that to the node's latency. Such a node is then slow like any other: writers, readers and the choice of targets go round it.

That was not enough: two more fault runs missed the three minutes allowed for a heal. Their disks were 16 to 20 times slow, stalled for seconds about twenty times each,
and were taken back after every stall, which cancelled jobs. The first cure let a long stall end only with a call of under 50 ms. A reviewer showed that this
kept a disk that is merely slow out for ever, and a test in which all of a site's disks are slow saw seven working nodes declared dead. A node cannot tell by itself that its
disk is failing. So the rule moved to `health`, which sees the peers: only a disk that stalls while it is slow beside them is kept out, for two minutes at most. Counting latency had a cost of its own: on a starved machine nodes
turned slow one after another, each had volumes opened without it, and a lab had 2,000 in five minutes. No more are opened now once eight times the wanted number are usable.
