# Packing small objects

**Problem.** An object over 128 KiB was coded alone, so a GET of 256 KB took 29 disk accesses. Smaller ones took 12 times their size for ever. And each had a stripe of its own, while the nodes' indexes hold
0.8 billion stripes.

## What each change gains alone

In virtual time, one run each of `go test -v ./test/sim/pack`. The 29 is from an earlier review, on the same modelled disk. Accesses are counted in one burst of reads.
Over several seconds, with two readers and the background work left in, the same reads came to 2.9 and 3.6.

| change | gain | price |
|---|---|---|
| Whole copies up to 1 MB, and not 128 KiB | a lone chunk of 256 KiB is read in 1.06 accesses, not 29; none of its bytes cross a link | its write sends 3.07 times its size between sites, not about 1; 12 times the space until it is packed |
| Objects that arrive together share a stripe | 60 writers of 60 kB at one gateway make 0.20 stripes for each object | a wait of one stripe's time, 100 ms at most; none for a lone writer |
| Packing in the background | 1,000 objects of 60 kB take 1.605 times their size, not 12; a chunk is read in 1.19 accesses | 1.02 bytes between sites for each packed; 0.75 for each read |
| Packing again | 1.605 times again, after 600 of those were deleted | the rest is read and written once more |

A lost node's fragment of a pack was rebuilt with nothing between sites, as an image's is. Its speed was not measured: a full pack is a stripe of an image's size, and repair cannot tell them apart.

## On real processes

A default lab with no delay between sites, on a quiet 32-core machine. 32 clients, or 16 for 2 MB, checked every byte. The builds ran in turn, and nothing was old enough to be packed.

| requests a second, every run | before | after | processor ms for each, before and after |
|---|---|---|---|
| GET 256 KB | 1,188, 1,126, 1,146 | 4,195, 5,373, 4,777 | 20, 3.8 |
| PUT 256 KB | 236, 218, 226 | **187, 194, 172** | 76, 43 |
| PUT 2 MB | 107, 113, 117 | 118, 144, 134 | 139, 120 |
| PUT 16 KB | 525, 544, 504 | 397, 515, 573 | 20, 21 |

We expected sharing to speed up the smallest PUTs. With four clients at each gateway it did not. When an object waited for any one stripe of copies, they fell to 199, 364 and 431, against 450, 508 and 514. So four go at once.

## A wrong guess

We set out to reach two accesses by sharing stripes on the way in. But an object lies on two disks only if its stripe is 30 times its size. Four chunks in one stripe take eight disks each, and a lone writer has
no company. Hence the copies, and coding at once only for 32 or more. Objects of 1 to 8 MB are still spread widely until they are packed, and those of 8 to 30 MB stay so.

## Options that were not built

| option | why not |
|---|---|
| Pad a lone object's stripe, so that it fills two fragments | 24 times the space, against 12. |
| Find new objects by a cursor over the references | A late commit falls behind it, an unreadable object holds it up, buckets are interleaved, and deletes need a second mechanism. A row in a queue, written by the commit or the delete, serves all four. But the cursor would have found what 0.1.1 stored. |
| Free a shared stripe when nothing refers to it, as for parts | A neighbour's delete would erase an object whose record was lost, with no quarantine. So the extent says how many objects the stripe has, and each must leave a vacancy. |
| Put that number in the stripe's id | Old ids have random bits there. |
| Store a pack, and then say which runs went unused | If its gateway dies between the two, 1,024 copies look like lost objects, some of them deleted since. So all runs are vacated first, and each move takes one back. |
| Deal objects out to the gateways by hash | Each would leave its own 31. A bucket has one packer, and gateways take turns only at minutes that fill a pack. |

## What the review found

- Two PUTs of one key in one stripe wrote the queue's row twice in one transaction, which the ledger refuses.
- A commit of unknown outcome was vacated although it had applied.
- To learn that a pack is alive, repair read all its 1,024 owners. It now stops at the first page that has a live one.
- With a site out nothing is packed, and copies of up to 1 MB would have piled up.

A later seed showed that a full pack took part of a stripe of copies, whose rest then kept all its space. A pack that is half full now ends before such a stripe.

## Tests

Older tests build their premises from one stripe for each object, and code small ones to need little data. They keep that layout unless they pass a `--pack-` flag. `bench faults` runs with the defaults, and packs after 3 s.
