# Half an hour of steady load, and the worst day on 1,200 nodes

Two checks of 0.2.0 on real processes, by a tester who wrote none of the product. Each ran once. The machine's load average was 200 to 750 on 32 cores, so the times say little.

## Does everything level off?

    test/outside/steady path/to/regrow /dev/shm/lab --seed 86001

At `c856265a`, on 64 nodes, with packing after 20 s and reclaiming after 5 s. Twenty clients sent 40 requests a second to 1,000 skewed keys: half PUTs of up to 20 MB, 15% deletes, and the rest reads.
They made 46,600 changes. No request failed, no read was wrong, and no status listed a problem.

**The nodes, the gateways and the ledgers' log levelled off. The catalog, the ledgers and etcd did not, in half an hour.** Each figure is the sum over a role's processes, in MiB unless it says otherwise. Memory is what is resident and is no file's.

| minute | 5 | 10 | 15 | 20 | 25 | 30 | after 3 of rest |
|---|---:|---:|---:|---:|---:|---:|---:|
| memory of 64 nodes | 3,895 | 3,788 | 4,094 | 4,105 | 3,891 | 4,009 | 3,145 |
| of 8 gateways | 824 | 895 | 829 | 845 | 756 | 736 | 434 |
| of 8 healers | 190 | 194 | 192 | 193 | 195 | 195 | 197 |
| of 5 ledgers | 260 | 298 | 379 | 413 | 417 | 485 | 460 |
| of the log's 5 etcd members | 243 | 293 | 408 | 470 | 514 | 583 | 583 |
| of the map's 5 | 191 | 209 | 233 | 242 | 260 | 278 | 286 |
| nodes' open files, a count | 2,591 | 2,769 | 2,570 | 2,839 | 2,751 | 2,586 | 1,901 |
| nodes' disks | 1,544 | 2,010 | 1,858 | 2,078 | 1,741 | 1,955 | 707 |
| one site's log and checkpoints, files | 26 | 880 | 614 | 604 | 603 | 674 | 15 |
| the same, MB | 11 | 19 | 12 | 19 | 15 | 21 | 13 |
| the catalog on one ledger, MB | 5 | 10 | 16 | 21 | 28 | 32 | 32 |
| ledgers' disks | 353 | 482 | 483 | 511 | 547 | 575 | 575 |
| disks of the log's members | 82 | 122 | 122 | 162 | 202 | 202 | 202 |
| one member's database of the log, MB | 0.51 | 0.53 | 0.54 | 0.54 | 0.55 | 0.55 | 0.55 |
| and of the map, MB | 0.48 | 0.88 | 1.28 | 1.68 | 2.10 | 2.54 | 2.54 |

What still grew has a bound in the code, which this run was too short to reach. These bounds were read, and not seen:

- **The catalog** took 690 bytes for each change, although the objects stayed near 770. It keeps tombstones for six hours and its log of releases for a day, and no setting shortens that.
- **A ledger's memory** was about 100 MiB of the 1 GiB that it may use. Its disk also keeps the log for ledgers that were away.
- **An etcd member** keeps 100,000 Raft entries in memory, and five files of them. The log's group had made 50,500 by minute 25.
- **The map's database** keeps 15 to 30 minutes of history, and its file does not shrink.

The limit on Raft entries counts no bytes, so I suspected that large batches could fill a member's memory. At 500 commits a second (`regrow bench catalog` in four sites, one minute, `35a0910e`) an entry averaged about 540 bytes,
which makes 54 MB. Higher rates were not tried.

## The worst day

    regrow bench heal --scenario random --nodes-per-site 300 --data 2GiB --read-rate 30 --slow-share 0.02 \
        --node-rate 1MB --dead-after 30s --scrub-rate 100kB --seed 86001 --dir /dev/shm/lab

At `f7c3fc28`. It destroyed 40 of site a's nodes, and 24 others were slow by 500 ms. The disks were capped so that the repair would last long enough to be disturbed.
When 14% was rebuilt, a script destroyed two more random nodes in a and one in b, and killed two in a and one each in c and d for a few seconds. It did the same again at 98%. So 46 disks were lost.
The victims were not chosen by what they were doing, so some may have been helping nobody.

| | |
|---|---|
| reads, with every byte read back at the end | 3,298: none wrong, none failed |
| writes | 204: none failed |
| rebuilt | 179 MB, in 122 fragments |
| the least margin of any stripe | 5 |
| from the first node counting as dead until healthy | 64 s, of which about 25 went in waiting for the later victims' `dead_after` |
| between sites for each byte rebuilt: metered, counted, planned, optimum | 0.660, 0.641, 0.618, 0.309 |
| Reed-Solomon would send | 10.7, or 2.2 with partial sums |
| read p99, quiet and healing | 1.1 and 2.1 s |
| the largest memory of a node, a healer and a gateway | 128, 195 and 1,455 MB |

The metered 0.660 is above twice the optimum plus 0.02, which is 0.638. Promise 5 makes an exception for helpers that die. With so few stripes, the optimum itself depends much on which nodes are lost.

## A longer run of 0.2.1

At `3a25ce5b`, once, on 32 nodes. It packed after 20 s, reclaimed after 2 s and audited every 15 s, with a grace period of 30 s and 256 MiB for each ledger. Eight clients overwrote and deleted objects and versions, and completed or aborted uploads.
In 48 minutes none of 61,787 requests failed, and nothing was quarantined. After minute 40, two ledgers and two etcd members were restarted. Sizes are in MiB. Memory is the largest resident size in a role, of which about 65 is the program's file.

| minute | 10 | 20 | 30 | 40 | 48 |
|---|---:|---:|---:|---:|---:|
| objects | 436 | 445 | 450 | 426 | 439 |
| one site's disks | 61 | 54 | 63 | 56 | 66 |
| one site's log and checkpoints | 19 | 14 | 15 | 18 | 20 |
| the same, files | 636 | 844 | 654 | 617 | 520 |
| the catalog on one ledger | 1.1 | 2.1 | 3.4 | 4.4 | 5.4 |
| that and the ledger's own log | 11 | 20 | 32 | 43 | 52 |
| the map's database | 0.7 | 1.2 | 2.0 | 2.1 | 2.4 |
| the log's database | 0.5 | 0.5 | 0.6 | 0.6 | 0.6 |
| memory of a node | 129 | 124 | 127 | 130 | 124 |
| of a gateway | 156 | 135 | 167 | 145 | 157 |
| of a healer | 87 | 88 | 88 | 88 | 89 |
| of a ledger | 138 | 162 | 225 | 229 | 241 |
| of an etcd member | 121 | 116 | 123 | 130 | 142 |

**The disks, the log's files and the memory of nodes, gateways and healers levelled off.** The rest still grew, as in the first run, since its bounds lie hours away. The checkpoints grow with the catalog. Three of those bounds were tried:

- **The catalog** ended with 280,000 rows. One call of `Prune`, by a clock 26 hours ahead, left 900 for the 424 objects, and 29,600 marks of deletes and refusals. Half of those are in a fixed number of cells. `Catalog.Account` removes the others after a day, which was read and not run.
- **The map's database** stood still from minute 30, its first compaction, to 38. It grew again around the restarts.
- **A ledger's own log** is kept to a sixteenth of its capacity. With that cut to 256 MiB, its folder fell from 109 MiB to 51, and was 86 at the end.
