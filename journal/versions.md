# Versions in the catalog

## The problem

After a mistaken `rm --recursive` nothing brought the objects back. A backup holds only metadata, and a deleted object's stripes are soon freed. S3's answer is versioning.
The catalog had one record for a key, and called a stripe alive only if that record listed it. So old versions would have been collected as garbage.

## Where the records lie

| layout | verdict |
|---|---|
| All versions among the objects, as `o name 0 version` | A plain listing would walk through every marker and old version. Not built. |
| The current version under `o`, and older ones moved to `v` | This was the plan. But deleting the current version moves the next one back, so a backup or a check that reads `o` and then `v` can miss it in both. Not built. |
| **All versions under `v`, and a copy of the newest under `o`** | Chosen. It costs a second record for each current version. |

An object from before versioning stays under `o` until its key next changes, so enabling it on a large bucket rewrites nothing. That is the only move that a record makes. A scan reads
both ranges in one call, and gives such an object the key that it would move to. The listing of versions, the check, recoding, backups and the test for an empty bucket all use that scan.

A version's id is random, and an index row `i name 0 id` gives its rank, which is its place in the order. An id that held the rank would save that row. But the rank changes
with each try, a slow copy must send its id before it commits, and the null version needs the row anyway. A multipart version has its upload's id, because
the references of its parts were written before it and name only the upload.

A page's `NextVersionIdMarker` is a rank and not an id, because clients delete a page's versions before they ask for the next.

## Order, and hot keys

A new version commits only while no version of its key has an equal or higher rank. So ranks follow the ledger's order whatever the clocks say, and the model test
uses gateways that are an hour off. What remains to choose is how far above the newest version a writer bids.

These are single runs in virtual time: 32 clients, eight in each of four sites, write one key for 8 s.

| rank | PUTs that succeeded, by site | 503s |
|---|---|---|
| no versioning | 187, 184, 168, 168 | 0 |
| the newest plus one | 71, 7, 0, 0 | 19 |
| the time in microseconds, if that is more | 139, 354, 100, 82 | 0 |
| the same, and 5 ms more for each lost race | 143, 228, 150, 141 | 0 |
| **the newest or the time, plus a lead that doubles with each lost race** | 120, 111, 64, 63 | 0 |
| suspended, comparing the null version that is replaced | 72, 6, 0, 0 | 19 |
| **suspended, replacing whichever is there after a lost race** | 182, 174, 168, 168 | 0 |

The row with 5 ms looked best, and was the first choice. A review showed that a gateway whose clock is half a second behind then never wins. The lead is now added on top of the newest rank,
and a write takes at most eight tries with a clock 3 s behind. That costs such a key nearly half of its rate. Dates no longer follow from ranks, so they are kept in order as without versioning: a first try
applies only to what it saw, and a later one overtakes only changes of the same second.

Suspended buckets were first left to starve, for fear of releasing a version that is kept. The rule that makes it safe is short: a change releases what it found current only if that had the same id.

## Turning it on

Every change already compared its group's copy of the bucket's record, so a gateway that has not heard of the change loses its transaction and decides again.
`SetVersioning` returns once every copy has it. If its gateway dies halfway, a client could read "Enabled" while some keys were still unprotected. So reading the setting first brings the copies up to date.

A bucket cannot have both versioning and write-once. Write-once reads skip the quorum because a key never changes, which a delete marker would make false.

## What it costs

Calls to a ledger for an object of one stripe, counted in the catalog's test harness: local calls + calls that need a quorum, and the bytes of requests and answers.

| | before | unversioned | enabled |
|---|---|---|---|
| PUT of a new key | 1 + 1, 828 | 1 + 1, 828 | 2 + 1, 1,371 |
| overwrite | 2 + 1, 1,538 | 2 + 1, 1,538 | 3 + 1, 2,503 |
| GET | 0 + 1, 228 | 0 + 1, 228 | 0 + 1, 290 |
| DELETE | 1 + 1, 1,220 | 1 + 1, 1,220 | 2 + 1, 2,053 |
| a healer asks about a current object's stripe | 2 + 0 | 2 + 0 | 2 + 0 |
| and about a deleted one's | 2 + 0 | 3 + 0 | 4 + 0 |

A stripe that its key's current record does not list is looked for among the versions, whatever the bucket's record says. That one local call is shared by up to 42 references, and it means that
a lost or forged bucket record cannot have old versions erased.

## Restores

The ledgers' log and checkpoints hold rows, so a restore needed no change. `restore --lost-objects` goes by the stripes' labels, which have no version id. A lost version gets its id and
its place back if its reference and its index row are left. Otherwise it becomes the null version of a key that has no other, or is set aside. A lost delete marker has no stripe, and cannot be found.

The first form of this could lose data. An older version that came back as the newest under `v` overwrote an object that was only under `o`, such as a null version that had just been brought back. It is now set aside.
