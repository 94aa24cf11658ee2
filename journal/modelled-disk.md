# A disk that seeks, and a heal long enough to measure

## The problem

Every heal so far was measured for about a second, from the page cache. Trials on capped machines put a rack at 8 to 10 days
where the README said 23 hours. Before the store could be changed, the lab needed a disk on which the old layout looked as bad
as it is, and on which a new one could not look good by accident.

## Where the model sits

An earlier experiment charged a seek for each fragment, above the store. That cannot judge a layout: it has to be told which reads
lie together. `testbed/disk` is a file system under the store instead. It gives every file blocks on a platter, and prices each call by
where the head is. The choices in it that could flatter a store:

| choice | why |
|---|---|
| Blocks are allocated at the write, not at the sync | Delayed allocation would hide interleaved appends for free. A store that wants long runs must preallocate. |
| The platter is finite, and the benchmark sizes it to the data | Nodes have a capacity of 64 GiB only so that slots are long. With a platter that large no freed block would be used again, and an aged store would be as good as new. |
| After a sync the head is elsewhere | So a small synced append costs two accesses, and not one. |
| `SyncTo` starts a write and waits only for the one before | That is what `sync_file_range` does with Pebble's flags. |
| `Prefetch` is paid once and serves once | Ignoring it would have been unfair to the old store, which used it for Clay's spans. Keeping its data would have been a cache. |
| Passing over a short gap is seeking, not moving bytes | It is counted apart from the accesses of 8 ms. |
| Busy time comes from the model | The node's accounts only divide it among clients, repair and the scrub. |

**Late timers.** A node that makes one call at a time loses the lateness of every sleep. With serial reads of 2 MiB, on 32 cores
with a load average between 100 and 200, the arm was busy for 93.1 to 93.5% of the wall clock. Now a call that follows within 10 ms is
taken to have come as much sooner as its predecessor woke late, and the figure is 99.8 to 99.9% (three runs each). The caller's own time
between calls still counts.

## Making the data fit

Slots of 130 MB in 16 volumes are 64 GiB of objects and 100 GB of fragments. The machine had 70 GB, for several people.

| option | verdict |
|---|---|
| Let the undamaged sites throw their fragments away | Not built. Their scrub and compaction would find rot and start repairs, clients could read only a subset, and `mbr` could not heal at all. |
| Objects of zeros, in sparse files | Not built. There is a checksum in every 16 KiB of a stripe and the parities spread them, so few pages would be empty. |
| Objects of nearly all zeros, and files that leave out zeros 16 bytes at a time (`testbed/thin`) | Chosen. Every store in every site is real, and every answer is checked. The 64 GiB lab takes 4.9 GB, and filled in 34 s. |

The risk is that thin data changes the result. The old layout, a rack, no clients, `--data 8GiB --seed 1`:

| | MB/s for each disk | accesses for each MB | on the machine's disk |
|---|---|---|---|
| thin | 2.32 | 32.7 | 0.7 GB |
| `--dense` | 2.28 | 31.0 | 13 GB |

What is lost: a client checks only 8 bytes in 64 KiB against anything but zero. That suits a benchmark. The fault tests keep dense data.

## The old layout

Commit 67151d2, whose store and repair scheduling are those of c237af1. Modelled, one run each:
`regrow bench heal --disk hdd --seed 1` with the flags shown, so 16 nodes in a site, 64 GiB, slots of 143 MB and the scrub at 12.5 MB/s.
**The machine was shared**, with a load of 2 to 6 for each of its 32 cores. That inflates the latencies, and may have narrowed the old healer's
window, which went by pings.

| | `--scenario rack --load none` | `--scenario node --load none` | `--scenario rack --load tidewater --large-only` |
|---|---|---|---|
| rebuilt | 3.44 GB in 94 s | 1.72 GB in 59 s | 3.52 GB in 206 s |
| MB/s for each surviving disk | 2.6 | 1.9 | 1.2 |
| accesses for each MB rebuilt | 27 | 43 | 80, with the clients' |
| bytes moved for each byte rebuilt | 7.7 | 10.0 | 13.9, with the clients' |
| disks seeking, and idle | 58%, 32% | 68%, 22% | 78%, 13% |
| share of all their time moving repair's bytes | 8% | 6% | 4% |
| read p99, quiet and healing | | | 321 and 1,082 ms (3,843 and 78,646 reads) |
| large PUTs done, of those offered | | | 434 of 433; the median went from 0.9 to 1.8 s |

Those nodes kept no account of their disks' time, so it cannot be divided by class. At 2.6 MB/s, 600 TB on 260 disks takes 245 hours, which is
what a trace of the same store's file calls had been priced at. The rate under load is less than half of the 2.7 to 2.9 of the capped machines. I did not
find out how much of that is the model's dearer sync and how much the shared machine.

## Full size

The experiment that came first faked the whole store, and changed nine packages of the product so that phantom stripes could be rebuilt. A restart
and a returning rack rebuild nothing, so `testbed/phantom` fakes only what a node says that it holds, through one interface of four methods.

Its first run was on a build that still compared whole lists. A lab of 64 nodes and 32 million stripes was not healthy six minutes after its
start, with a load of 6 or more for each core. With the slots' digests, the same lab was healthy in 3 s.

`regrow bench restart --disk hdd`, in full-size mode, one run each on the shared machine:

| lab | load for each core | a clean restart | a rack that returns intact |
|---|---|---|---|
| 64 nodes, 32 million stripes | 4 | 3.0 s, 7 CPU-seconds | 2 nodes: 2.4 s |
| 1,200 nodes, 600 million stripes (37c1c4d) | 20 | 5.6 s, 13 CPU-seconds | 37 nodes: 86 s, 63 CPU-seconds |

The targets are 5 s and a minute, so the large lab missed both. It was short of processors: site a's healers logged 218 absences, where 38 were
caused on purpose. The CPU figures are what is left after taking off an idle rate of 9.7 cores, and are rough.

We asked later whether the phantoms should go, now that these figures are written down. They stay. They cost the product one interface, only `regrow lab` can reach them,
and nothing else can measure the two targets for a restart again when the healer changes.

## A run that did not end

`--aged --load tidewater --half-speed-disks 1` was stopped by hand in its second heal. After two racks a site of 16 has just the 12 nodes that a volume
needs, so every write and every repair touches the half-speed disk, and that disk had been busy nearly all the time. The machine's load had also passed 50
for each core. Give `--aged` more than 16 nodes in a site before combining it with other faults.

## The model, in full

- It has one arm, which serves calls in the order in which they come, and moves 200 MB/s.
- An access that does not continue the one before costs 8 ms, or the time to pass over the gap if that is less.
- Writes go out when their file is synced, in platter order. The sync costs two accesses more, for the file
  system's journal, or one if it only overwrites blocks that were written before.
- Nothing is cached or read ahead. Even the index costs a disk access, unless the node has it in its own memory.
- Files get blocks as on a plain file system: when they are written or preallocated, after the file's last block if
  that is free, and otherwise in the next gap that is large enough. Removal and punched holes free them for reuse.
  The platter is as large as `--node-capacity`, and its layout is kept in the node's folder, in `platter`.
