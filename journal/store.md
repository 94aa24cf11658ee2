# A node's disk

**Problem.** A node holds 30 million fragments in under 50 MB of memory. It must confirm nothing that a power cut could
take back, write at the disk's own rate, give deleted space back in seconds, and survive damage to any of its files.

This is the first design. [streaming.md](streaming.md) has what changed for disks that seek: a file for each slot, checksums beside
their blocks, room reserved ahead, and an index that is rebuilt in the background.

Figures are from a 32-core VM with one ext4 disk, shared with other work (load 14 to 55). Trust their ratios.

## A log, and an index that is only a cache

Fragments are appended to segments, one `fdatasync` for each group. The index is Pebble with no write-ahead log of its
own, since ours can be replayed. Pebble's would have been a second sync for each group; we did not measure that.

`go test -run '^$' -bench 'Install|Plain|Seal' -benchtime 2000x ./internal/node/store`, two runs:

| | store | a plain file, synced as often |
|---|---|---|
| 559 kB fragments, 1 writer | 422, 473 MB/s | 376, 438 MB/s |
| 559 kB, 16 writers | 922, 848 MB/s | 1,292, 1,310 MB/s in groups of 16, which 16 waiting writers cannot always form |
| 2 kB, 1 writer | 1,150, 1,240 a second | |
| 2 kB, 64 writers | 22,900, 21,700 a second | |
| a seal | 0.6 ms | |

A stripe goes to 48 stores at once. A scratch program ran that, three times each way:

| 48 writers, each syncing 559 kB | MB/s | CPU s/GB |
|---|---|---|
| the store | 1,753 to 1,973 | 1.2 to 1.8 |
| plain files | 2,015 to 2,096 | 0.9 to 1.1 |
| plain files, allocated ahead | 2,211 to 2,579 | 0.8 |
| plain files, `O_DIRECT` | 1,467 to 2,025 | 0.6 |

Allocating ahead is faster, but 1,200 nodes on one disk cannot each hold space that they do not use. Allocating just
each group gained nothing (0.94 of the plain files' rate, against 0.97 without; six runs each), so it went again.
`O_DIRECT` saves CPU, but was no faster, and would send reads of fresh data to the disk.

## Reads

Checksums sit in the head and the data lies unbroken, so a run of parts is one `pread` into the caller's buffer. Blocks
divide parts evenly, so no other byte is checked. `go test -run '^$' -bench Read ./internal/node/store`, from the page cache,
before the prefetch below:

| of a 559 kB fragment | all | half, 1 run | half, 8 runs | half, 32 runs | 64 KiB | 1 byte |
|---|---|---|---|---|---|---|
| µs | 90 | 49 | 59 | 92 | 26 | 18 |

With a cold cache, 8 runs took 1.2 to 1.8 ms. Asking for their whole range first brought that to 0.6 to 0.9 ms, and 32
runs from 0.9–1.2 to 0.7–0.9. It reads the gaps too, and a warm read got 15 to 30 µs slower in one noisy run.

Each read opens its segment, which is a fifth of that benchmark's CPU. We kept it: a real node has 60,000 segments, so a
cache of descriptors would mostly miss, and it would hide a file that was replaced or removed.

## Deleting

A deletion only edits the index. Holes are punched where the records were, and a page goes once it is all zeros.
Segments that still waste a quarter are compacted, a few megabytes at a time, so that it works at 98% full.

The first idea was that a deletion need not be durable, since a fragment that comes back is harmless. It is harmless
only if it is whole: one that is listed but punched would make repair skip it. So the index is flushed before any
hole. A full disk cannot flush, and that is when holes are needed most. So a file's name also records how far erasing
has gone, which takes no room, and an index that is behind it is rebuilt.

## Pebble on a failing disk

Pebble ends the process when it cannot write its manifest, and its source shows that it retries a failed flush at once.
So it never sees a write error: at the first one, its new files go to memory, and the index is reopened when the disk
works. Its default scheduler also wakes ten times a second. Without that, an idle store made 4 context switches in 5 s.

With 30 million one-byte fragments, from a scratch program that starts at 24 MB:

| | |
|---|---|
| filling | 69,000 a second, at most 41 MB resident |
| the index | 847 MB, 30 bytes each |
| opening | 12 ms |
| listing, dropping a slot of 100,000 | 73 ms, 107 ms |
| random reads, 32 tables kept open | 124 µs |
| the same, 256 tables | 34 to 51 µs |

We guessed that an 8 MiB block cache would cost 8 MiB. After those reads the process held 54 MB, since Pebble allocates
through cgo and malloc keeps an arena for each thread. With `MALLOC_ARENA_MAX=1` it was 36 MB. A 3 MiB cache gives
44 MB at the same speed, and 28 MB in a build without cgo.

## What the tests found

The power is cut before every change to the disk, with none or half of the unsynced pages kept, also after the process
was killed. The test fails if the sync of a segment, the seals, the folder, its parent or an index table is skipped.
Beyond the test's seeds, 60 more made 89,402 cuts, and 400 seeds of random errors ran, with nothing lost.

It found one bug. Pebble points to a new manifest before that file's name is durable, so a power cut could cost the
whole index: no data, but a real node would have to read 15 TB. Our file system wrapper now syncs the folder in between.
The test had first excused such rebuilds, and we noticed only because it then failed to catch a skipped sync.

## Limits

A rebuild of the index reads the whole log, and the store answers nothing meanwhile. A disk without hole punching
frees space by compaction alone, so up to a quarter of a segment may stay wasted.

## A test that raced the janitor

`TestDamageToAnyFile` lost a confirmed fragment in 2 of 32 runs on a busy machine. It lists the fragments, reads them, and
excuses those that are corrupt if their volumes are reported. Half a second after opening, the janitor compacts the
damaged segment, and drops and reports the same fragments. One that went between the list and its read was not found,
rather than corrupt, so the test went on expecting it. A round of upkeep put at that spot fails the same way every time,
and every fragment that it drops is reported. The test now holds the janitor off for the list and the reads. Its demands
are the same.
