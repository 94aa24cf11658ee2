# The figures of 0.3.0

**Problem.** Most of the manual's figures were from before 0.2.1.

The build is be598dca. Each comparison had a fresh machine with 32 cores that ran nothing else, on which the builds took turns. "Host wait" is the seconds for which its processors together waited for their host.
In every heal that gave a result, no request failed and no read was wrong.

## A rack on modelled disks, beside 0.2.1

    regrow bench heal --scenario rack --disk hdd --load tidewater --data 64GiB --quiet 3s --seed 7101|7102|7103

0.3.0 had `--spares 2`, and so pairs, which are the product's defaults. Its disks held 1.87×. 0.2.1 has no spares.

| | 0.2.1 (62ccc23c) | 0.3.0 with spares | goal |
|---|---|---|---|
| MB/s a disk | 7.4, 9.5, 9.3 | 11.9, 13.7, 13.1 | 14: **missed** |
| the heal, s | 35.9, 26.8, 27.5 | 20.7, 18.6, 19.8 | |
| read p99, quiet → healing, ms | 114 → 178, 107 → 159, 130 → 174 | 109 → 154, 105 → 157, 114 → 149 | 1.15 times: **missed**, at 1.3 to 1.5 |
| bytes between sites for each rebuilt | 0.0084, 0.0060, 0.0060 | 0.0056, 0.0059, 0.0041 | 0.02 |
| bytes inside the site for each rebuilt | 7.1, 7.4, 7.4 | 5.6, 5.7, 5.7 | |
| accesses for each MB | 6.8, 5.2, 5.4 | 4.1, 3.2, 3.4 | |
| load for each core | 1.8, 1.6, 1.9 | 1.7, 1.5, 1.4 | |
| host wait | 164, 71, 58 | 16, 30, 14 | |

The median gains 41%, and the ranges do not meet. But 0.2.1 waited longer for its host in every pair, and on an earlier day ffdd49be made [9.5 to 11.5](last-figures.md). 0.3.0 was not run without spares, so the gain is not split by cause.

## Beside the baseline

    regrow bench heal --scenario rack --link 0 --data 8GiB --quiet 2s --seed 7201|7202

Neither had spares. Time ran out before the third pair.

| | [the baseline](baseline.md) | 0.3.0 |
|---|---|---|
| MB/s | 264, 395 | 385, 357 |
| the heal, s | 1.63, 1.11 | 1.11, 1.26 |
| read p99, quiet → healing, ms | 75 → 173, 86 → 136 | 304 → 88, 283 → 97 |
| bytes between sites for each rebuilt | 0.0005, 0.0011 | **0.0414**, 0.0024 |

**No gain in rate shows.** The first run misses the goal of 0.02. 0.3.0's quiet p99 is over three times the baseline's in both runs, and we did not find out why.

## Bytes between sites, by profile

    regrow bench heal --profile P --scenario node|rack --data 3GiB --slow-share 0.02 --read-rate 200

There were no spares. To save time, in all rows but the first the node's lab and the rack's ran at once.

| | seed | node; rack | optimum | the heal, s | read p99 while healing, ms |
|---|---|---|---|---|---|
| `local`, alone | 7201 | 0.0012; 0.0007 | 0; 0 | 0.7; 1.6 | 60; 73 |
| `local` | 7202 | neither ended within the 80 s that we allowed | | | |
| `local` | 7203 | 0; **0.988** | 0; 0 | 1.4; 1.8 | 211; 101 |
| `hybrid` | 7201 | 0.0033; 0.135 | 0; 0.133 | 1.6; 1.7 | 76; 86 |
| `mbr` | 7201 | 1.003; 1.175 | 1; 1.086 | 1.4; 2.2 | 341; 510 |
| `msr` | 7201 | 1.494; 1.590 | 1.5; 1.5 | 2.9; 3.9 | 1,676; 1,849 |
| `rs` | 7201 | 19.02; 15.52 | 1.5; 1.5 | 9.9; 14.7 | 71; 77 |

**The 0.988 is unexplained.** No read was offloaded, the quiet p99 was 159 ms where it is 48 alone, and the host wait was 69 s. We did not keep repair's own count, which would decide between two guesses:

- Repair crossed the links, to go round nodes that seemed slow.
- Or other work did, such as recoding writes that had gone round a late site. The meter charges repair with all that it cannot explain.

Mere noise is unlikely, since the clients' payload is counted, and only their overhead is estimated.

We then ran seeds 7203 and 7204 at once on ten cores that other labs also used, which is far worse. Both had not healed after three minutes, and were stopped. By then repair had rebuilt 120 and 25 MB, and counted 0 and 158 bytes between sites.
Gateways had called sites late, and 48 and 44 MB lay on three sites, awaiting recoding. That favours the second guess, but the meter was not read. Either way, saturated processors cost bytes between sites.

### `local` alone, beside 0.2.1

The one run above was the best that we got, so the README has the worst of it and these. The host wait was under 4 s, repair itself counted no byte between sites, and no request failed.

| | 0.2.1 | 0.3.0 |
|---|---|---|
| a node, seeds 7311 to 7313: between sites | 0.0023, 0.0022, 0.0034 | 0.0041, 0.0022, 0.0019 |
| the heal, s | 0.64, 0.56, 0.70 | 0.71, 0.50, 1.20 |
| read p99, quiet → healing, ms | 54 → 58, 49 → 66, 48 → 76 | 55 → 55, 47 → 50, 46 → 50 |
| a rack, seeds 7301 to 7303: between sites | 0.0029, 0.0022, 0.0021 | 0.0030, 0.0023, 0.0015 |
| the heal, s | 1.48, 2.21, 1.39 | 1.10, 1.75, 1.42 |
| read p99, quiet → healing, ms | 58 → 99, 49 → 79, 48 → 60 | 48 → 73, 52 → 64, 47 → 66 |

The bytes and the heal's time are unchanged.

## Slow parts

`regrow bench slow` ran once, with seed 7202 and the seven rows of [the manual's table](../docs/slow-parts.md#measuring-it). All met the goal, and none of 39,211 requests failed.
Two were at its edge, with three bad seconds for PUTs: the slow disk and the cut link. With the first 3 s included, the PUTs' p99 was 0.8 to 2.8 s, and 13 s for the narrow port.

## Serving, beside 0.2.1

Each cell is a run's rate, and the servers' processor time: MB/s and seconds a GB for large objects, and otherwise requests a second and ms for each. The host wait was 62 to 337 s a run, so these are noisy.

| | 0.2.1 | 0.3.0 | its median, beside 0.2.1's range |
|---|---|---|---|
| PUT 16 kB | 231/32, 488/22, 525/21 | 446/23, 538/21, 600/20 | above |
| GET 16 kB | 2828/3.3, 7602/2.2, 3901/2.9 | 4598/2.9, 7848/2.2, 6641/2.4 | inside |
| HEAD | 3538/1.9, 10135/1.3, 5435/1.6 | 2760/2.7, 10062/1.5, 5840/1.9 | inside |
| list 1,000 | 84/47, 140/20, 137/31 | 93/46, 154/50, 130/65 | inside |
| DELETE | 745/14, 457/18, 533/17 | 298/22, 1247/11, 810/13 | above |
| PUT 256 kB | 132/66, 137/54, 114/63 | 144/54, 207/37, 160/43 | **every run above** |
| GET 256 kB | 4704/4.0, 3571/4.0, 5202/3.5 | 5565/3.2, 6088/3.0, 3942/3.9 | above |
| PUT 2 MB | 122/146, 85/146, 131/128 | 109/138, 158/103, 103/136 | inside |
| GET 2 MB | 500/39, 550/35, 531/37 | 595/30, 490/37, 694/28 | above |
| ranges | 1779/9.4, 2214/8.5, 1953/9.1 | 1934/9.0, 1238/11, 1665/12 | **below** |
| PUT 60 MB | 426/39, 735/21, 748/22 | 809/19, 469/28, 750/19 | above |
| GET 60 MB | 2064/8.2, 2119/7.8, 2333/7.4 | 2502/6.2, 1845/6.7, 2458/7.3 | above |
| copy 60 MB | 364/36, 395/31, 400/30 | 538/29, 334/35, 441/27 | above |
| one upload | 249/28, 511/19, 551/19 | 502/28, 382/29, 493/30 | inside |
| one download | 401/12, 894/6.3, 762/6.5 | 1116/7.1, 1011/9.3, 1170/6.6 | **every run above** |
| one upload in parts | 136/42, 159/28, 266/23 | 181/42, 425/18, 341/20 | above |
| one download in parts | 1694/9.0, 923/11, 1522/8.8 | 2400/6.0, 2558/6.0, 2469/6.2 | **every run above** |

Ranges are 15% slower. They, one upload and a listing take more processor time, by their medians.

## Not renewed

`bench costs`, the catalog's table, the projections, the random loss, packing and the moves of sites keep their older figures, which the manual marks. The lab's rows for skewed keys, an aged store, slow nodes and no clients were dropped, with the projections of a rack.
