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
