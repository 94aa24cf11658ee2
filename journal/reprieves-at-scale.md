# Reprieves for 2,000 small objects a second

**The problem.** Packing leaves a stripe of whole copies behind for about every second small object. In a write-once or locked bucket each of those waits for the grace period, so the target's rate keeps 700 million [reprieves](write-once.md).
A healer had room for 2 million in memory, ended 512 a second, and had each examined by itself. Past 3.5 stripes a second, copies stayed at 12 times their size and raised `unreferenced-data`. A new leader knew none of them.

## Where they are kept

| option | why not |
|---|---|
| Erase a harmless copy at once | Two stolen gateways could then erase anything. The grace period is a promise. |
| One reprieve for each pack | The healer must still know, for each stripe, that its own wait is over. The audit must know it too, or it calls the stripe lost. |
| Read the log of releases again after a week | A shared stripe's release follows from vacancies, which are pruned within a day. The catalog would have to keep a week of references, vacancies and tombstones. |
| Sorted files, one for every few minutes | The audit looks stripes up by id, and scattered deletes put every id in every file's range. |
| **A Pebble database in the healer's folder** | Chosen. The ledgers' wrapper already survives a full or failed disk. |

It has each reprieve by its stripe, and a queue in the order of their last changes. Erasing takes the head of the queue, so its work follows what was released a week ago. Only those that are not harmless are also in memory, still 2 million at most. When that is full the log's cursor waits, where the evidence used to be dropped.

- **Stripes that are alive again** were found by going through all reprieves, which would now take 16 days. The audit passes each daily, and ends those that have an owner.
- **No second tombstone.** By the end of a reprieve the first is pruned. Each site would have written another, for pruning to delete again: up to five times the catalog's work. A floor keeps the stripe from being committed just as well.
- **The database is synced before the log's cursor moves.** The file was saved every ten minutes, which at this rate is 700,000 stripes without evidence after a crash.

## A new leader

| option | why not |
|---|---|
| Keep protected buckets' releases in the catalog for the grace period | 18 GB in every ledger, and more for pruning, which is the next ceiling. A new leader would still examine all 700 million again. |
| The standby follows the log too | It doubles the reads of manifests and the examinations. |
| **Each healer reads the others' queues** | One call in two seconds, inside the site. |

A healer may believe another of its site, since that could erase the same fragments itself. It takes only evidence and findings. The grace period is still one that it has itself led for, so a change of leader keeps the copies for one more period.
A new leader also reads the last minute of the log again, for what its predecessor learnt just before it died.

## The examination

For each object, each of two gateways read the copy's label and bytes, the pack's directory, label and bytes, and the pack's manifest on all 48 nodes.

A healer now sends the stripes of ten seconds together. Those mostly lie side by side in one pack, which is read in runs of 2 MiB, and whose manifests are read once. A stripe of copies is read whole, with one access. The catalog is asked once for the batch, and the other three healers get the same answer from memory.

## What it gains

`TestPackedCopiesOfWriteOnceObjectsAreExaminedInBulk` packs a burst of 16 KiB objects in virtual time, with a grace period of 2 s. Its 64 modelled disks are as fast together as 1,200. "Before" is 5a7ec521, and the three seeds ran in turn.

| 256 objects, a stripe each | before | now |
|---|---|---|
| disk accesses to examine and erase one | 127.7, 130.0, 129.4 | 5.8, 6.9, 7.2 |
| seconds from the first reprieve seen to the last copy's end | 13.2, 13.5, 12.8 | 2.3, 1.9, 1.2 |
| bytes held for each, once packed | 1.62 | 1.62 |

At 2,000 a second, 129 accesses are more than all 1,200 disks have, and 5 are 7% of their time. One run with 2,048 objects in 712 stripes took 4.9 accesses each, and 5.2 s, which include the grace period and the time over which packing released them. The gains of the batches, of the reads in bulk and of the manifests were not measured apart.

`BenchmarkReprieves` takes reprieves through their whole lives in a leader and a standby. With 200,000, on a busy machine, one took 50 bytes on disk and 100 µs for both healers together, where the target needs 1,200 a second. At first it took 330 µs, with 500,000: each look at the queue stepped over all that had been deleted, and the tables in memory left the cache no room.

**Not shown:** a steady 2,000 a second, a database of 700 million, and the examination's bytes between sites at that rate. It still reads each pack over the links twice, within repair's budget.
