# Ledgers are the only catalog

**Decision.** The catalog in etcd is deleted, and not kept as a setting. Two stores meant two forms of listings, usage, pruning and restores, and a suite that ran only one of them.
What stays of it is what `regrow migrate` reads: the old rows, their bundles, and backups.

| question | chosen | instead of, and why |
|---|---|---|
| A process whose topology has no ledgers | It runs, and every call of the catalog fails with the step to take | Refusing to start. A migration needs gateways and healers, and should check the old groups before it changes the topology. |
| Testing the migration | On recordings of labs that 0.1.0 and 0.1.1 filled | Simulations, which would need the old writer. That loses clients at work during it, but the upgrade is a full stop. |

## What the old tests found on ledgers

Every simulation and lab was run on them once, and [those that changed](changed-tests.md#the-catalog-in-etcd-is-gone) are listed. Four faults were the product's. Each gain is that of one change alone, in virtual time.

| fault | before | after |
|---|---|---|
| Each status stored a segment for its trial write, and waited for it. On disks 40 times too slow, a rack healed under a polling status in | 72 and 93 s | 26 s, on two seeds |
| The same, from a node's death under overload until repair was seen to read (6.5 s in etcd) | 10.5 and 11.8 s | 6.8 s |
| A key's ration counted a new bucket, but not its delete. Its share of the disks, where 5% is allowed | 6.2% | 3.0% |
| `regrow explain` waited for the log to be stored, so it failed in a network split in two | no answer | an answer |

The first two rows were measured with no trial write at all. One trial a minute was tried next, but then the status no longer said at once that ledgers reach no gateway.
So a gateway still writes for each status, until one but its first takes over half a second. That heal then took 26 to 61 s in five runs, so polling still costs such disks something. Waiting for two late ones in a row was worse.
So was a single trial in the middle of the heal: clients then had 59 to 74% of those disks' time, probably because the segment is tried again and again. That was not looked into. For a minute it then only reads, unless a segment fails.

**`lab up` was reported to take 15 s instead of 4.** Four runs took 4.2 to 5.4 s, beside 4.5 s for 0.1.1. The code has one wait of 10 s there: a healer that finds data on the nodes while its map is still empty.
Ledgers store a segment as soon as the first volume opens, which makes that likely. The wait now ends when the map has volumes. That cause was read from the code, and not reproduced.

## The migration's speed

0.1.1 filled a lab with a million objects of eight parts (`regrow bench catalog --fill`), and `regrow lab up` migrated a copy of it. These are three alternating runs each, on a quiet 32-core machine, with all files in memory.

| the new store is summed and verified | seconds, from the first read until the checkpoint is stored | objects a second, at the median |
|---|---|---|
| on one processor | 33.9, 31.6, 35.6 | 30,000 |
| table by table, on a quarter of them | 17.7, 19.2, 23.1 | 52,000 |

**The goal of 100,000 is missed.** The whole `lab up` took 39 to 47 s. What remains was not profiled. The first attempt failed: the lab did not wait for members that were still checking a large database.
