# Writes and deletes at the target's rate, for ever

Ten billion objects are 58 days of the target's 2,000 writes a second. So such an archive also deletes 2,000 a second, and no queue may grow.
Benchmarks of the real catalog on one store, and some arithmetic, found nine ceilings below that. Two, a ledger's memory and the count of the log's files, had been lifted already. This entry is about the others.

"Before" is 94dd63a5. Unless it says otherwise, a figure is a count of rows and calls, or is in virtual time, so a busy machine does not change it.

## Clearing up after copies

A commit waits about 170 ms for the other sites and the nodes, however idle the ledgers are. So a job's rate is set by how many of its writes wait for one another. `pace_test.go` in internal/catalog counts those rounds, and leaves out the time of local reads.

| stripes a second, at 170 ms a round | before | now | what changed |
|---|---|---|---|
| leaving the queue | 692 | 11,765 | 32 writes at once, and not one. A packer also removes the stripes that it has emptied, so nobody reads them again. |
| burials | 1,961 | 7,843 | 32 at once, and not 8 |
| pruning | 840 | 9,412 | 32 at once and pages of 8,000 gave 5,882. The rest came from full transactions, with no delete of vacancies that are not there. |

A benchmark with real sleeps and reads ran three times on each commit, in turn, on 32 idle cores. It took 8,192 objects through their lives.

| a second, from the worst run to the best | before | at 9ad4fab6 |
|---|---|---|
| one gateway's commits of packs | 383 to 388 | 806 to 851 |
| leaving the queue | 630 to 635 | 6,569 to 7,642 |
| burials | 1,693 to 1,727 | 5,285 to 5,461 |
| pruning after packing | 680 to 684 | 3,115 to 3,179 |
| pruning after all packs were deleted | 518 to 527 | 581 to 599 |

**The last row showed what the count had missed.** Dead packs are old, so they sort together, and one caller deleted their thousands of references write after write. Readers now hand full transactions to writers of their own, and the count for that case is 9,638 a second. Reading on, the part keys of ended uploads also went one write at a time, or six uploads a second. They now go 32 at once. The benchmark was not repeated after that.

- **64 at once** was the first plan. 32 reaches the goal of 4,000, and puts half as many rows ahead of a client's change.
- **Reading a whole page before writing** was built and dropped. A page of 8,000 dead packs has eight million references. Now eight calls read at a time, and 32 write.
- **Pruning runs in one gateway.** Every site used to do the same page, and send the same deletes.
- **A slice of the log for each site** was not needed. Healers already bury a page in random order.
- **Pruning and burials do not get faster with more gateways.** They are the next ceiling. If deletes are scattered at the target's rate, pruning is busy nearly all the time, by a rough sum.

## Scattered deletes

One delete put its pack back in the queue, and every gateway then looked up all 1,024 of its objects. New objects waited behind those packs.
Now such a pack joins a second queue, whose row has its stripe and size. One gateway adds up its vacancies, which are adjacent rows, and looks up the objects only to pack them again.

| rows that a ledger sends | before | now |
|---|---|---|
| to eight packers, for the first delete from a pack | 12,294 | 5 |
| to eight packers, for each new object of a busy bucket | 30 | 5.4 |
| to a healer, for a delete from a pack with one object left | 1,024 | 2 |

A later delete costs a row for each vacancy that its pack has, so up to 256, and the healers' ledgers still count those rows. A counter for each pack, kept as a ledger's weight, would make that one row. It was not built, because vacancies from before the upgrade have no weight, and a count that is too low would never release the pack.

## How often an object is packed again

When the 1,024 objects of a pack expired over eight hours, each was moved 1.38 times first. Now a thin pack waits while it is still losing objects, and none is moved.

Waiting for a quiet day, the first idea, never ends at the target: each pack loses an object every 1.4 hours. So a pack is also ripe once its vacancies of a day ago make it thin.

**Two goals cannot both hold if deletes are scattered evenly over all ages.** Suppose that a pack is packed again when a share f of it is left. An object is then moved f/(1−f) times, and packs take 1.6·ln(1/f)/(1−f) times their live data.

| f | moves | space |
|---|---|---|
| 0.75, as now | 3 | 1.84 |
| 0.70 | 2.3 | 1.90 |
| 0.50 | 1 | 2.22 |

The goals were one move and 1.9. Three quarters stays, since the manual promises its bound on space. With objects of 256 KiB, a half would be cheaper: it would save about $1.2 million a year on the links, for 1 PB more of disks. `regrow plan` shows the price of the moves.

## Packing

One gateway packed a burst of writes on modelled spinning disks, in virtual time, with sites 30 ms apart. Each figure is one run.

| objects a second | 16 KiB | 256 KiB |
|---|---|---|
| before | 200 | 150 |
| four packs at once, with vacancies written side by side | 426 | 284 |
| and one read for adjacent objects | 1,185 | 414 |

Four at once gained less than was guessed. A few seconds' copies lie on about nine disks of a site, and each object was a seek there. Packs of 64 MiB go only two at once, in the default memory.

Eight gateways would pack 9,500 and 3,300 a second, if they are independent. That is computed: each has other minutes of the writes, and so mostly other disks. A test shows only that they share a bucket and copy nothing twice.
A gateway still commits 256 moves at a time, so a backlog takes no more of the catalog than it did.

## Passes

| pass | before, at ten billion | now | how it is known |
|---|---|---|---|
| recoding's search | 35 hours in each gateway, after any outage | It lists the volumes on three sites, and looks up only their objects. | A test counts the other objects that it looks at: none. |
| the patrol | over 39 days | about 5 days | Computed. It asks the nodes about each pack once in a pass, and reads up to 40,000 records in a step, at a measured 107,000 a second. |
| `references` | 53 days | about 6 days | Computed from 61,000 references a second at two million objects (55,000 to 67,000), and rests of two thirds. It looks up eight batches of owners at once, where one at a time gave 16,600 (16,000 to 22,600). At ten billion those lookups go to the SSD, which was not measured. |

A queue in the catalog for the outage's writes would have needed the walk all the same, for data from before it and from backups. The lists need no new format. A site that lacks a share of some volume on three sites still walks.

## A checkpoint's list

It takes 40 bytes a piece, and one file may have 17 MiB, so a catalog of 7.4 TB could not be stored. A longer list is now cut into pieces like any of the store's files. That waits for `regrow upgrade finish`, since an older ledger would find no pieces in such a checkpoint, and prune them all. The test has 500,000 pieces, but no gateway.

## Backlogs

A status cannot count millions of rows, so a job does, and keeps an hour of counts. The age of the oldest row was the first idea for `oldest_seconds`. But a few copies stay queued for good, and a tombstone's key has the date of its object and not of its delete. So the age is that of the job's last finished pass.

## The plan

`regrow plan` takes these figures as they are: 1,000 objects or 100 MB a second for a gateway, and 43 bytes of a node's index for each fragment. A small object sends 53 kB or 791 kB between sites when it is written at 16 KiB or 256 KiB, 19 or 265 kB when it is packed, and 2.9 kB when it is deleted. Those were counted in virtual time before objects were encrypted.

## What is left

- **Write-once buckets** had room for only 3.5 stripes a second. That has [an entry of its own](reprieves-at-scale.md).
- **An object of 256 KiB** sent 4.1 times its size between sites until it was packed. See [crowds](crowds.md).
- **A billion records and the full rate** were [run later](steady-hour.md), and showed that freeing was far slower than these counts say. `regrow bench steady` is the load for that. It ran twice on a lab of 48 nodes, at 10 and 15 writes a second for about two minutes, on four cores that had other work. No request failed, and no answer was wrong. At 10 the backlogs came and went. At 15, `free` ended at its highest. The same load in virtual time stayed level for 150 s, with nothing in `free` older than 7 s, so that was probably the machine.
