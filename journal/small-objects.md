# Small objects: whole copies, in the place of packs

**Problem.** Under the target's whole load, clients took 83 to 93% of every spinning disk, and a rack would have healed in weeks. Small objects were 60 of those points.
Coded, each lay on 48 disks and took some 22 accesses to read. Packs were meant to share the syncs, but a pack belongs to one gateway and one catalog group.
With 16 gateways and 32 groups that is 512 packs for 1,920 writes a second, so most held one object. The packs are in 0a91c9d, `internal/gateway/object/pack.go`.

| on the modelled disk | packs (0a91c9d) | whole copies |
|---|---|---|
| accesses for a small GET | 22 | 1.00 |
| syncs for a small PUT, at the target's rate for one volume | 20 to 38 | 0.80 to 0.84; 1.10 with the idle cluster's own |
| their p99 under the whole load, with no heal | | 276 to 287 ms |
| a lone PUT, with no delay between sites | | 26 ms, which is one sync |
| clients' share of a disk under the whole load, with [parts](parts.md) and [ranges](ranges.md) | 83 to 93% | 24% |
| space for a small object | 1.6 times, and 21 to 95% more | 12 times |

All are measured, the first column in an earlier review. The 1.00 and 1.10 are on real processes: `regrow bench costs --node-capacity 64GiB --small-put-rate 128 --seed 1`.
The others are in virtual time: `go test ./test -v -run 'TestSmallObjectsCost|TestAClientThatWritesAlone'`, and that test's cluster under the rates of `--load tidewater` for 16 s.
By arithmetic, seven objects of 15 KB for every three images add 0.4% to the archive's space: 1.606 times.

## What we chose

**Copies are a shape of the code**, the layered one with a single constant layer. Margin, plans, repair, recoding and restore then needed no second path.

**The nodes share the syncs**, so gateways and catalog groups do not matter. Group commit alone would keep those disks syncing without a break, and one busy disk holds up a whole heal.
So a disk rests four times as long as its commit took, until 125 ms after that commit began at most. Fifteen volumes take writes at a time at full size, and the next fifteen two seconds later.

| option | |
|---|---|
| Rest after every commit | A client that writes one object after another would wait for nobody, up to 100 ms each time. The disk rests only if the commit had company. |
| Rest inside the disk's queue | Repair yields to any call that is under way, so it would have rested too. The rest comes first. |
| Avoid nodes that were late for a read, as coded writes do | Each gateway knows of different ones, so they part ways, and share fewer syncs. It cost 2% of all syncs on quiet disks, and undid the whole gain in the trial below. |
| Overwrite blocks written ahead, so that a sync costs one access less | On paper: it would take a point off the 24%, and every byte is written twice. For a fragment of an image that costs more than it saves. Not built. |
| Disks of their own for the copies | Not built. It needs hardware that the user has not described. |

## The same for images: tried, and left out

Images are 11 of the 24 points. We gave them few volumes at a time, and rests of their own. One run each, in virtual time, under the whole load:

| rest | share of a disk | syncs, all kinds | an image's PUT: p50, p99, ms | ranges' p99, ms |
|---|---|---|---|---|
| none, on all volumes | 24.0% | 5,173 | 420, 611 | 75 |
| 300 ms | 21.6% | 3,889 | 595, 937 | 84 |
| 600 ms | 21.3% | 3,171 | 860, 1,229 | 106 |

It does not reach the 20% that we wanted, and it makes reads slower. While gateways still avoided late nodes it gained nothing at all: 24.7% and 27.4%.

## One copy decodes, which broke three arguments

Much had rested on "enough fragments to decode are more than can be lost".

- **A repair's witnesses.** Our first rule asked for one witness that was not known to be missing. `regrow bench simulate --seed 11` refuted it: the only nodes in reach were two
  emptied ones of another site, whose state a healer does not know, and the swap took an empty slot for complete. The second took a witness that this site had verified, or the word of every node that is not dead.
  That [lost data](empty-witnesses.md).
- **A restore** would have taken one copy that missed its delete for an object. One that most answering nodes lack is now set aside.
- **A census** can miss a whole volume when only 12 nodes are silent, and now refuses if that could be.

One difference stays. If 11 copies rot unseen and the last one's node dies, no node lists the stripe, so repair records no gap. `regrow check` finds it from the catalog.

Two fault tests assumed that every write needs at least 10 nodes in a site. A small one needs three, and is rightly acknowledged in the second before the gateways hear that a site is short.
Each now runs twice: as it was for coded writes, and with too few nodes for copies.

## Before: batch, or pack?

**Problem.** A stripe costs a call and a sync on each of its 40 or 48 nodes, and a manifest with each fragment, however
small it is. Imagery comes with many files under 64 KiB. Repair always batches, up to 1,024 stripes a call. The question was
whether to pack objects into shared stripes as well, and when a pack should leave.

No packing is df37c06 with `packRuns = 1` in `internal/gateway/object/pack.go`. The machine is that of
[docs/performance.md](../docs/performance.md).

### Writing

    regrow bench serve --preset mix --read-rate 1000 --write-rate 250 --data 200MB --duration 5s --warmup 1s

| | reads: p50, p99, ms | writes: p50, p99, ms | CPU, s: gateways, nodes |
|---|---|---|---|
| no packing | 1,639, 4,950 | 3,861, 7,393 | 114, 93 |
| again; 24% of requests failed or were not sent | 7,303, none | 7,950, none | 141, 117 |
| a pack leaves every 15 ms (6f4d1ff) | 193, 1,261 | 1,658, 2,591 | 74, 71 |
| again | 79, 111 | 154, 219 | 49, 59 |
| a pack fills while the one before it is stored (df37c06) | 73, 103 | 152, 210 | 40, 53 |
| again | 72, 84 | 142, 191 | 38, 50 |

Without packs the machine fell behind both times. The timer, our earlier design, fell behind once and kept up once: this
load is at its edge. Spread over eight gateways, it brings a write every 32 ms, so most timed packs hold one object. A pack that
waits for the one before it grows just when stripes are slow, and a lone write waits for nothing. It kept up both times, on the
least CPU. Two runs each are thin evidence between those two, and their commits also differ in other ways.

### Healing

    regrow bench heal --scenario rack --link 0 --profile mbr --small-share 1 --data 60MB --read-rate 0 --write-rate 0

| about 3,900 objects; one run each | fragments | rebuilt, MB | held by the two nodes, MB | heal, s | cross-site: metered, planned |
|---|---|---|---|---|---|
| batches alone | 4,938 | 2.72 | 5.32 | 0.55 | 1.362, 1.196 |
| packs and batches | 854 | 2.73 | 3.29 | 0.31 | 1.267, 1.200 |

Batches alone heal 9,000 fragments a second, so repair could have done without packs. But a fragment of these objects is about
550 bytes, and what is stored with it doubles that. Packs cut that overhead from 95% to 21%, and the links' excess over the plan from 14% to 6%.
With 70% of objects small and the rest 60 MB, `local` healed 212 MB/s against 361, and sent nothing between sites.

**We kept both.** The price is that objects which share a stripe share its fate: its space is free only when all of them are gone.
