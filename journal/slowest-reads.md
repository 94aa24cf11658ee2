# What the slowest reads wait for

**Problem.** While a rack healed under the whole load, read p99 had to stay within 1.5 times its quiet value. One build of the modelled lab gave 93 → 139 ms, and a few merges later it gave 100 → 264 and 95 → 389.

## The merges were not the cause

We ran the old build and the new in turn, on one otherwise idle virtual machine of 32 cores. The figures are **modelled**:

    regrow bench heal --scenario rack --disk hdd --load tidewater --data 128GiB --quiet 3s --seed 1

| | MB/s a disk | read p99, ms | small PUT p99, ms | load for each core | cores' wait for their host, s |
|---|---|---|---|---|---|
| 53c3d42 less its parent, which had given 93 → 139 | 11.0 | 117 → 211 | 367 → 645 | 2.0 | 165 |
| a88db21 | 11.6 | 101 → 185 | 308 → 474 | 1.7 | 8 |
| a88db21 with seed 2, on a machine with other work | 11.4 | 89 → 165 | 290 → 623 | 2.4 | |

So the old build is no better on the same day. That is one pair of runs: with seeds 2 and 3 both builds passed our limit of 420 s, while the cores waited 1,500 to 2,200 s for their host.
In the third row the p99 of single steps of 3 s was 101 to 273 ms. In virtual time, where processors cost nothing, the heal's is 107.
**One machine of 32 cores is too small for 64 nodes under this load**, and its latencies follow its host's other work.

## The processors

In that lab's heal the gateways used 299 s of processor time, the nodes 367 and the etcd members 146. Profiles of all its processes, 12 s each, showed:

| | where the time goes |
|---|---|
| etcd members | No function stands out. It is the clients' 580 requests a second, and Raft's messages. Our own checks of the log and the keys take 5%, and the map's members, which have only polls and tokens to serve, use a seventh of what the catalog's do. |
| nodes | Moving the bytes: system calls 18%, copying 14%, TLS 13%, new buffers 14%, checksums 5%. |
| gateways | The same, MD5 8%, and **collecting garbage 15%**, of which 7% was done by requests that had been stopped to help. |

The heap was allowed to grow by only 16 MiB or 5% between collections, to keep a small process small. But an image's fragments are 96 MB, so each such buffer that was not on the shelf passed the goal at once.
A heap may now also grow by half of what it has over 256 MiB. In one pair of runs, **measured** on a busy machine, collecting fell from 10% of the gateways' time to 3%, and the help from 2.5% to under 0.5%. The largest gateway took 840 and 855 MB.

    regrow bench overload --nodes-per-site 12 --gateways-per-site 1 --nodes 32 --saturation 1 --surges 1 --rest 15s --duration 10s --data 2GB --seed 1

Buffers outside Go's heap would need no collection at all. We did not build that: one that is not put back would be lost for good, and one that is touched afterwards would end the process.

## The disks

We logged every job of every modelled disk, in virtual time, on the cluster of `TestTheProjectionAgreesWithTheRealRoles` with 8 s of quiet load before the loss.
A client should wait for one slice of repair at most, which is 39 ms. But one read in ten waited longer, and a lost fragment's read waits for the slowest of ten disks. There were three causes.

1. **A read waited for a slice, and then for a write that had come during it.** An image's fragment takes 34 ms, and nobody is in a hurry for it. It now stays in the queue until the slice ends.
2. **A slice of an install was only begun.** `sync_file_range` returns before the disk has the bytes, so the queue took the disk for free, and let the next slice or the final sync in behind it. A slice now ends when the disk has taken it.
3. **A new table of the index was read back from the disk**, a block at a time, because Pebble opens it before we had streamed it into memory. Each of those seeks could wait for a slice, so one lookup took 200 ms.
   That was also 1% of the disks' time. A table is now kept as it is written.

| in virtual time, **modelled** | MB/s a disk | read p99, ms | small PUT p99, ms | a range's wait for a healing disk: p90, p99, ms |
|---|---|---|---|---|
| before, two runs | 11.6, 11.5 | 82 → 108, 78 → 114 | 376, 351 | 42, 73 |
| with 1, and only the last slice of an install awaited | 11.8 | 78 → 102 | 410 | 39, 66 |
| **with all three**, two runs | **12.0, 12.4** | **78 → 91, 76 → 91** | **306, 338** | 36, 55 |

The last column is of one run each. These heals last 16 s, and the disks are about half idle in their last three.
With one disk, a steady install and 20 reads a second, a read's p90 was 64 ms before, 55 with the last slice awaited, and 45 with every slice. The price is that copying a slice into the page cache no longer overlaps with writing the one before.

These were tried only on a simple model of one disk's queue, which gave 108 ms for the old rules and 99 for 1 and 2:

| | rate | read p99, ms | |
|---|---|---|---|
| A large write also waits until a read interrupts the run, and shares its seek back | +1.4% | 104 | Not built. |
| Slices of 8, 9 and 12 MiB | +1.4, 2.1, 4.4% | 103, 106, 117 | Not built: the reads have no room to give. |

Nor did we build reading a fragment from its new holder before the volume is swapped. Reads of lost fragments take about an eighth of a healing disk in a lab, where half the volumes are under way at once. At full size only 4% are.

## Afterwards, in real time

Three runs of the first command at 578cdc0 gave 11.0, 11.6 and 10.8 MB/s, with read p99s of 98 → 144, 86 → 267 and 87 → 287 ms. Of their 47 steps of 3 s, nine had a p99 over 200 ms.
Seven of those are the only steps in which the probe of the machine's own disk took over 40 ms. So the mended causes do not show here: the lab still measures its machine as much as the product.

**A wrong guess** was that the members' time went on polling.
