# Codes and layouts that were set aside

**The problem.** On a disk that seeks, the regenerating code saves the network and not the disk: a helper passes over the half of a
fragment that is not wanted no faster than it reads it. And 40 nodes lost at random still cost 0.53 bytes between sites for each byte
rebuilt. These options were weighed against one or the other, before [small objects](small-objects.md) became copies.
None is in the product. Figures are *projected* (single runs of `regrow bench project` at 0a91c9d, about a tenth too hopeful) or *computed*.

## To make one loss cheaper for the disks

| option | gain | price | |
|---|---|---|---|
| **Two halves in Clay's place** (LESS; Cheng et al., FAST 2026). A fragment has 2 parts and not 64. | One loss reads 7.0 fragments, in long runs. A node heals in 0.73 h, against 1.12 with Clay and 0.83 from ten whole fragments. | To get those runs, the halves must lie apart. A range then takes 1.35 accesses and not 1.16, which cancels the gain at the peak. Compaction must rewrite every segment. It downloads 7.0 and not 5.5. | projected |
| Clay, with a file for each plane | A helper reads exactly its half. | A range takes 12 accesses. | computed |
| Clay across the stripes of a slot, and not within each | The best on paper: half of each slot, in one run. | A stripe would no longer stand alone. Every delete would have to update parities. | computed |
| Two fragments in each of six racks, and not one or two in each of eight | A rack heals 14% sooner, since one reading of the survivors mends two fragments. | No helper can ever be spared, so with one slow disk it takes a third longer. Among 260 disks one is always slow. | projected |

The code of two halves is in commit 92ee428, which is 0a91c9d with `code/halves.go` in place of `code/clay.go`. It changes the code and not the
store's layout, and the tests that expect Clay fail with it.

A node's heal has a target of 4 hours and takes about one. So minutes saved there are not worth anything that makes every read dearer.

## To send less between sites

All computed, by rank over GF(2^8) or from the cut-set bound. The figure is for 40 of a site's 300 nodes at random.

| option | between sites | why not |
|---|---|---|
| `local`, 10+2 in each site | 0.53 | It is the default. With 12 fragments in a site, no placement, lazy repair or mix of layers goes below 0.52. |
| `local`, 20+4 and 10+3 | 0.30, 0.18 | They were built, and are [a setting](wider-shapes.md). |
| `local`, 8+2 | 0.39 | It stores 1.667. |
| `pooled`: four groups of 12 in a site, each with an XOR parity, which share four more | 0.18 | It saves $4,200 in such a burst, and costs every day. An image takes 192 syncs and not 48, and large objects alone take 33% of the disks and not 15%. A rack's floor under them goes from 27 to 35 hours. It does not regenerate. |
| Passing a third loss's pieces from site to site | no less | Any three sites hold exactly the data, so each must send a whole fragment by some route. |
| A code that reaches the bound of 0.26 | | That bound allows another code for each number of losses. For one code it is about 0.41, by an argument that nobody has reviewed. |

Over a year of three deaths a day and one such burst, `local` averages 0.02.

## Other constructions

| option | why not |
|---|---|
| One product-matrix code over all nodes | It needs about 2× storage, and most helpers are in other sites. |
| One Clay code over all nodes | Its pieces cannot be added up inside a site. Ceph's sent 4.1 for a node (measured). |
| Layers mixed by any invertible matrix | Only whole sites are then sure to decode. The polynomial gives "any 12" for nothing. |
| Surviving a site and nothing more | It saves 5% of storage, and loses data if one node dies before the site is back. |
| Two `mbr` layers | It stores 1.463, and is better for a rack (1.0). For one node it sends 1 where the bound is 0.8, and `local` sends nothing. |
| Coupling the layers of `hybrid` | It would offer 4.5 inside the site and 0.5 across, in place of 9 and 0. Its tolerance is hard to prove, and was not checked. |
