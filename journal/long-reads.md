# Long reads

**Problem.** One download made 408 MB/s, where MinIO made 1,385 on the same machine. The first byte of a 60 MB GET came only when all of its stripe had been fetched and checked.

## The MD5 of a whole read

It was computed on one core, although MACs had vouched for every block. But it also caught two things that they did not.

- **A cache owner that lies.** Now the client's gateway checks the MACs too.
- **A record with the wrong extents**, as a bug in a copy or a move would leave.

| option for that | |
|---|---|
| Put the object's name into each MAC | Then no copy could share a stripe. |
| A MAC over the record's extents | Whatever wrote the wrong extents would seal them too. |
| The client's own S3 checksum | Many clients send none, and some send SHA-256. |
| **A CRC-32C of the content, in the record** | 6 bytes a record. It follows from the client's bytes, so no move changes it. A forger could match it, so it counts only where every block has a MAC. |

A record without one, as from 0.1.1, is still held against its MD5.

## The first byte

A stripe's bytes lie fragment after fragment, so it could be fetched in order. But a whole stripe sends 0.667 between sites, and its ranges 0.75. So only the first 256 KiB are fetched by themselves, beside the rest.
In virtual time, with 30 ms between sites, the first byte of 60 MB came after 61 ms, and the last after 193 as before. That is 2.0 round trips, as for a range of one byte. Two of 36 reads took 2.5.
Between sites, 0.668 to 0.673 crossed for each byte.

The price: if the rest cannot be read, the client gets a broken connection and not a 503. So it is not done in overload, or for a volume with no margin left. The request keeps its place at the gate until the stripe is in.

## Reading ahead

Two stripes were read ahead at once, also for a client that only looked at a header. Now none is until 6 MiB have been taken.
So an object of a few stripes waits for one more fetch than it did.

A window that then doubled from two to eight was built and taken out again. One download of 1 GiB took a gateway to 421 MiB, where its test allows 256. With two it was still 240 to 266, against 223 before any of this,
and 232 to 248 once a download of many stripes got no early first bytes. So only one stripe of over 8 MiB is read ahead. That is one fewer than in 0.1.1, which may cost speed on long links. **The figures for one download below were measured with the wide window.**

## What each change gains

A quiet 32-core machine, a default lab with `--link 0 --rtt 0`, and a plain Go client with the requests of `regrow bench serve --preset sizes`. Builds ran in turn, three times. Each has the early first byte.
These are second passes, in MB/s.

| | eight GETs of 60 MB at once | one of 1 GB | gateways' seconds a GB, for the first |
|---|---|---|---|
| none of the three | 1,381, 1,525, 1,417 | 398, 413, 448 | 6.4 |
| only the CRC | 1,767, 2,181, 2,086 | 833, 875, 644 | 4.6 |
| only hashing on eight cores | 1,671, 1,264, 1,548 | 414, 380, 427 | 6.4 |
| only a window of eight | 1,183, 1,588, 1,486 | 431, 432, 438 | 6.2 |
| all | 2,014, 1,905, 2,047 | 1,124, 1,045, 1,015 | 5.0 |

So the other two gain nothing while the MD5 is there. After it they add a quarter to one download, and nothing to eight.

First passes against 0.1.1, at another time:

| | 0.1.1 | now | goal |
|---|---|---|---|
| one download, MB/s | 408, 392, 446 | 1,070, 1,120, 1,228 | 1,400: missed |
| GETs of 60 MB, MB/s | 1,475, 1,537, 1,485 | 2,227, 2,157, 2,165 | 2,900: missed |
| their seconds a GB, in all roles | 9.5, 9.2, 9.5 | 7.9, 8.2, 8.5 | 5: missed |
| their first byte, ms | 189, 177, 190 | 33, 36, 33 | |
| one upload, MB/s | 372, 384, 401 | 515, 459, 536 | |

**What is left.** A profile of the gateways on a busy machine gave SHA-256 16%, AES 14% and copies 11%, with much of the rest in the kernel. The nodes take another 2.4 s a GB.
Most bytes pass through two TLS connections, which the design demands. A polynomial MAC and fewer copies might save a fifth of the gateways' time. Neither was tried.

## With one stripe read ahead

Three runs in turn with 0.1.1, on a quiet machine: one download made 869, 643 and 693 MB/s, against 342, 415 and 450. Eight GETs of 60 MB made 1,892, 2,174 and 2,079, against 902, 1,420 and 1,469. The first run of 0.1.1 was disturbed.
