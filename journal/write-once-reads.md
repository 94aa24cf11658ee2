# Reads that need no quorum

**The problem.** Every read waited for the catalog to confirm its version: two round trips between sites, even when the bytes were in the site's cache, and seconds
when etcd's disk stalled. Yet most of an archive never changes.

## Why a replica is enough

Every change to a key is conditional on its group's copy of the bucket's record. Suppose that one local read shows both the object and a copy that says write-once.
Then no later change to that key can apply, and the bucket can never be empty again, so it cannot be deleted and made anew. How far the replica lags makes no difference to the bytes.
Recoding may have moved them. A read of freed stripes fails, and the confirmed lookup that follows any failure finds the new ones. A key that the replica lacks is always confirmed.

## What was weighed

Only the last of each table was built.

| to know that a bucket is write-once | why not |
|---|---|
| Remember it in the gateway | The bucket may have been emptied and made again. And a lagging replica may hold a version from before the setting. |
| Read the replica first, for every bucket | Ordinary reads would wait for one more call, which is a round trip in a site whose member is down. |
| **Read both in one transaction, if the gateway last saw the bucket as write-once** | A wrong hint costs one local call. Each gateway's first read is confirmed. |

| to keep a revoked key from living on | why not |
|---|---|
| Demand that the member has a leader, as the lookup of a key already does | From reading etcd: a member whose disk has stalled may go on believing in one. The confirmed lookup used to stop such a request. |
| Go by the date of the replica's last token | It would rest on clocks that are set elsewhere. |
| **Ask a quorum for the group's revision every 2 s, and trust a member only if it has applied one that is under 5 s old** | One small read for each gateway and group. A stall of etcd that lasts over 3 to 5 s still stops reads. |

So a revoked key dies within a second of the site's member applying that, and within about 6 s whatever the member does.

**We first got this wrong.** With no recent revision, the lookup of a key fell back to believing the member. So when a site that had been cut off came back, a key that was revoked meanwhile worked
there for a second, until the member had caught up. The independent check of the promises found it. Without a recent revision, a quorum is now asked.

## Measured

| | ordinary bucket | write-once |
|---|---|---|
| A small object, in round trips at the slowest site | 2.00 | 0.01 |
| A range whose bytes are in another site | 2.00 | 1.01 |
| Cached ranges of 64 KiB to 1 MiB, p50 and p99 in ms | 71, 91 | 4.1, 16 |
| Small objects, the same | 70, 84 | 3.6, 13 |

The first two rows are in virtual time, from `TestAWriteOnceObjectIsReadWithoutAQuorum`. The others are single runs on real processes, 30 ms apart, with a load average of 300 to 460 on 32 cores:
`regrow bench serve --preset ranges` or `mix`, with `--read-rate 100`, at one gateway of `lab up --cache 200MB`, before and after `regrow bucket write-once`.

`bench faults` now also creates and reads keys in a write-once bucket, and judges them like any others. With a planted bug that believed the replica's "no such key", seed 1 failed on several keys.
