# Each block's MAC lies beside it

## The problem

0.1.1 gave blocks [MACs](bug-hostile-node-wrong-bytes.md) without changing a format, by putting them in a table at the end of the label's padding. That is at the start of the extent, and so on another disk than
nearly every range. A gateway keeps the tables that it has read, which hid the cost in every lab: with 8 images, a range of 256 KiB took 1.16 accesses. An archive has 160 million images, so with uniform keys every read is a first one.
We counted those with a new test, in which each gateway reads each image once. A range of 1 MB took 2.48 accesses, where its own bytes need 1.5.

## The options

| option | accesses for a first 1 MB | what became of it |
|---|---|---|
| Keep more tables in the gateways | 2.5 | Not built. All of them are 3.5 TB. |
| Keep the table in the catalog | 1.5 | Not built. An image's records would grow from under 550 bytes to 22 kB. |
| Put the MAC in the checksum's place | 1.5 | Not built. It saves 4 bytes in 16 KiB, but a restore has no key, and a lost key would leave nothing to check by. |
| **Put the MAC after the checksum** | **1.50**, counted | Chosen. It takes as much room as the table did. |

1.5 is the floor for this code: a fragment holds 2 MB of an image, so every second range of 1 MB lies on two disks.

`stripe.Framing` is a field of the label and of the extent, and all code asks it for strides and sizes. It is in the extent so that a read needs no label, and no node has a say in it. That costs each extent's record one byte.
Encrypted blocks would be one more framing, with a longer trailer. Verdicts keep the framing without MACs, since only a restore reads them.

The writer of tables is deleted. Their reader and its cache stay, in `gateway/object/tables.go`: without the cache, all ranges of a popular image of 0.1.1 would ask one disk.
Such data still pays the extra access until it is written again or recoded, and `plan` and the projection do not charge for that.

## What it gains, alone

The accesses are counted on the real roles, in virtual time (`test/sim/traffic`). The first row was the same in three runs of each build. The other rows are single runs.

| | before | after |
|---|---|---|
| accesses for a first range of 1 MB | 2.48 | 1.50 |
| for each of the first 2,000 ranges of 256 KiB, of 8 images | 1.16 | 1.12 |
| for each of the first 2,000 ranges of 1 MB, of 4 images in parts | 1.74 | 1.64 |
| `bench project --load tidewater`: one node | 111 min | 101 min |
| a rack | 57 h, or 11.2 MB/s a disk | 47.2 h, or 13.6 |
| until no stripe lacks two | 39 h | 31.2 h |
| `plan` for `deploy/cluster.yaml`: clients' share of the disks | 37% | 31% |
| the same with a rack lost | 69% | 53% |
| the peak load that fits with a site out | 31% | 43% |
| a year of reads between sites | $4.35 million | $4.26 million |

The model only lost its term for the table.

We guessed that a lab would show little of the gain, since its gateways keep nearly all its tables. It showed more than that. `regrow bench heal --scenario rack --disk hdd --load tidewater --data 64GiB --quiet 3s` ran
on a quiet machine of 32 cores, with d38de1f and ddc913e in turn. The latter has all of 0.2.0's fixes so far, so this is not the change alone, though no other was meant to be faster.

| | 0.1.1 | now |
|---|---|---|
| MB/s a disk | 9.06, 8.94, 8.54 | 10.59, 10.98, 11.13 |
| read p99 when quiet, ms | 112, 102, 110 | 95, 92, 94 |
| read p99 while healing, over that | 1.61, 1.56, 1.45 | 1.42, 1.36, 1.33 |
| accesses for each MB rebuilt | 5.6, 5.9, 6.6 | 4.5, 4.2, 4.2 |

The goals of 14 MB/s and 1.15 are still missed. In 0.1.1's first two runs the processors waited 52 and 27 s for their host, against 3 to 9 s in the rest. One new run sent 0.0001 between sites, and we did not find out why.

## A wrong count

The new test first gave 1.56, or 100 accesses for 64 reads, and we suspected that a range's windows asked one disk twice. Counted one at a time, the undisturbed reads took one access or two, as their offsets say.
The rest was the idle cluster's own work, about 90 accesses a second, during the round trips between sites. The test now has no round trips, and counts 96.
