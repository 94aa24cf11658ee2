# The catalog with 10 million keys

## Narrowing a listing

etcd counts all of a range, whatever the limit. The usual cure is to guess a narrow range and widen it. That fails when all
keys share a long prefix, since the first guess that is not empty holds them all. etcd 3.7's `RangeStream` does not count
until its end, but the client's namespace wrapper refuses it, and a user's own etcd may be older.

So a hash picks one key in 128, and one in 16,384, to be written also in two small indexes, in the same transaction. Each
level says where to end a read of the one below. It costs 0.8% more keys, and no answer depends on it.

| keys that etcd walks, of 50,000 | whole range | narrowed (the test's limit) |
|---|---|---|
| the first page of 1,000 | 50,001 | under 5,000 |
| five folders | 150,001 | under 5,000 |

## Measured

Groups are **single members** in the benchmark's process, with fsync, behind gRPC, on 8 cores. So there is no replication
and no link in these figures, and they are the catalog's calls, not S3 requests. Seven objects in ten have one stripe and
the rest four. Latency is for one client, and rates for 32. The machine was shared and very busy.

`regrow bench catalog --keys 10000000`, two groups:

| | empty p50 ms | p99 | a second | 10 million p50 ms | p99 | a second |
|---|---|---|---|---|---|---|
| lookup | 0.62 | 3.5 | 15,516 | 0.68 | 7.6 | 9,148 |
| commit a new key | 2.1 | 6.3 | 6,955 | 3.5 | 12 | 1,683 |
| overwrite | 2.1 | 7.5 | 5,148 | 3.4 | 17 | 2,641 |
| list 1,000 keys | 8.0 | 75 | 701 | 15 | 41 | 57 |
| list 2 folders | 2.8 | 5.2 | 2,424 | 18 | 56 | 370 |
| settle 1,000 live stripes | 11 | 14 | 123 | 42 | 152 | 19 |

"Empty" holds 2,000 keys, so that there is a page to list. That run measured the two sides twelve minutes apart, while the
machine's load average went from 26 to 204, so its ratios mix size with noise. The benchmark now lets them take turns.
This is one group of the same size, under a load average of about 200 (`--keys 5000000 --groups 1`):

| | empty p50 ms | p99 | a second | 5 million p50 ms | p99 | a second |
|---|---|---|---|---|---|---|
| lookup | 0.19 | 8.1 | 4,104 | 0.22 | 5.6 | 3,327 |
| commit a new key | 3.1 | 26 | 1,365 | 3.5 | 228 | 1,005 |
| overwrite | 2.7 | 10 | 2,076 | 2.9 | 16 | 2,627 |
| list 1,000 keys | 10 | 52 | 218 | 19 | 121 | 115 |
| list 2 folders | 1.9 | 22 | 886 | 7.2 | 34 | 389 |
| settle 1,000 live stripes | 38 | 142 | 28 | 40 | 122 | 22 |

Lookups, commits and `Settle` hardly depend on size. A page costs twice as much, and a folder about four times. Folders are
found one after another, so a page of 1,000 large folders will take a second or more. That was not measured.

Loading, which is what a restore does, went at 19,746 objects a second on two groups and 10,133 on one. Exporting, which is
what a backup does, went at 102,752 and 81,656.

## Projection to 300 million

An object takes 375 B of disk and 380 B of live heap in each member. So 300 million fill 60 groups like these, with 1.9 GB
of each in every member, and about twice that resident. Commits and lookups touch one group, so they stay as above, and
2,000 writes a second is 33 for each. A listing makes about three calls to every group, one of them linearizable. A backup
would take an hour.

This assumes single-part objects. Each part of a multipart object adds a reference, and so does its trace: a 60 MB image
in eight parts takes ten keys instead of two.
