# What a byte costs the processors

## The problem

A byte that was read cost more processor time than in Garage, and a heal on real processes waited for the processors and not for the disks.
On [separate machines](where-the-time-goes.md), 30% of a healing node's time went to page faults for new buffers, 19% to copies and 9% to TLS. The code and the hashes took 2%.

## The roofline

One pass over a gigabyte takes these seconds of a Xeon at 2.8 GHz, on a busy machine:

| MD5 | SHA-256, with its own instructions | BLAKE3 | AES-128-GCM | GMAC | HighwayHash | CRC-32C |
|---|---|---|---|---|---|---|
| 1.6 | 1.0 | 0.36 | 0.2 | 0.13 | 0.11 | 0.1 |

The EPYC that timed the clusters took about 0.36 for a pass of AES. A byte that was read had 4.3 of those: two inside its site, two on the link for two thirds of the bytes, and its block's own.
With one pass, two checksums, the files and the sockets, a GET would cost about 1.6 s a GB, and a PUT 6. TLS on the links adds about 0.6 and 0.9.
The machine's one disk takes about 1.65 GB/s with syncs, and a stripe with its spares is 1.87 times its data. So no PUT can pass 880 MB/s there for long.

## Inside a site

| option | why not, or why |
|---|---|
| Everything in the clear, and nodes test a write by its proof | The proof costs half of what the two passes of AES do, so a PUT would gain 3%. A changed byte would look like a failing node. Not built. |
| Ciphertext with a GMAC under TLS | It saves only a third of GCM, and must still know which stripes are encrypted. Not built. |
| **Long payloads leave TLS's records, under GCM with a key that is used once** (a510d8ab) | Three copies fewer, and a system call for 192 KiB and not 16. It needs to know nothing of the data, so it serves writes, installs, parts and old stripes. |
| **Pieces of encrypted stripes go as they are** (67c04fd4) | Their reader tests the outcome anyway, by tags or proofs. |

The first is agreed in the handshake, so it needs no `upgrade finish`. The second needed three things:

- **A node must know that a stripe is encrypted.** For repair its manifest says so, which the node reads anyway. For a range that would be a second seek, so the gateway says so, from the extent.
  But a piece may hold some of the neighbouring runs. So no stripe now has plain runs beside encrypted ones, which could happen in the moment when encryption began.
- **The network must not get a node blamed.** The first try after a wrong outcome blames nobody, and goes under the cipher. Repair needed one more such try before it suspects a spare.
- **Nothing untested may be kept.** Gateways keep repair's sums for a retry, so those are made from sealed pieces.

Labs that leave out zeros [do not encrypt](encryption.md#benchmarks-that-stay-plain), so their heals pay for the cipher. They overstate repair's processor time.

## What each change gains alone

A build of 24ed3ea5 had a switch for each. A lab with `--link 0 --rtt 0 --spares 0` was started for each row, three times in turn, on 32 cores that ran nothing else.
The cells are the servers' processor time, in seconds a GB or milliseconds a range. The first row's runs differ by up to 10%, and rows whose switch cannot touch a column by 15%. Bold cells lie wholly outside the first row's range, and their switch can explain it.

| | PUT 60 MB | GET 60 MB | a range | one download of 1 GB, MB/s |
|---|---|---|---|---|
| all of them | 18.9, 19.6, 19.4 | 6.4, 6.6, 6.9 | 7.6, 7.7, 8.4 | 1,123, 1,216, 1,259 |
| pieces sealed, not bare | 19.2, 20.1, 19.3 | 7.4, 6.8, 7.1 | 8.4, 8.6, 8.4 | 1,151, 1,217, 1,227 |
| all under TLS | 20.1, 19.1, 19.7 | **7.1, 7.0, 7.2** | 8.4, 8.5, 8.4 | 1,042, 1,109, 1,153 |
| plain pieces are copied, and not received in their place (b6314ea4) | 19.5, 19.9, 19.1 | **7.0, 7.2, 7.1** | 7.9, 7.9, 8.2 | 979, 1,138, 1,153 |
| no huge pages (fd3b0a27) | **20.9, 21.5, 20.8** | 6.3, 6.5, 6.2 | 8.0, 7.8, 7.9 | 1,069, 1,252, 1,144 |
| SHA-256 for proofs (65751f3c) | 20.4, 18.7, 18.9 | 6.7, 6.6, 5.7 | 8.0, 7.4, 7.6 | 1,107, 1,101, 1,138 |
| one span ahead, not three (24ed3ea5) | 19.4, 19.2, 19.4 | 6.5, 6.3, 6.2 | 7.9, 8.1, 7.7 | **771, 833, 812** |
| encoding on one core (f3a79396) | 18.7, 18.4, 18.7 | 6.9, 6.3, 6.4 | 7.6, 7.8, 7.4 | 1,202, 1,193, 1,130 |
| *added:* ranges on lines (4758e76e) | 19.5, 19.1, 18.4 | 7.1, 6.2, 6.0 | **6.8, 7.0, 6.7** | 1,000, 1,266, 1,127 |
| *added:* any idle buffer of up to four times the size (af00798f) | 18.9, 19.2, 18.8 | 5.8, 6.5, 5.7 | 7.0, 7.4, 7.4 | 1,109, 1,271, 1,071 |

- **The sealed segments show no gain of their own here.** Nearly all of the transport's gain is from leaving the cipher out. We had expected TLS's copies to cost as much as that.
- **Nor does BLAKE3.** That EPYC has quick SHA-256 and no AVX-512. In profiles the proofs went from 1.0 to 0.6 s a GB of a PUT in parts, and on the Xeon they take a third. Making spares proves every byte once more.
- **Encoding on eight cores costs 4% more** processor time. PUTs of 60 MB made 717, 671 and 693 MB/s with it, and 638, 690 and 671 without. In parts they made 387, 398 and 392, against 385, 380 and 318. That is thin evidence for it.
- **Huge pages matter while buffers are new.** In one profile each of a first round of PUTs, page faults were 47% of the gateways' time before and 4% after. The first of those ran on memory that the host had not yet given, so it overstates the gain.
- **Ranges stay off lines,** although that is the largest gain left for them. Linux restarts an idle connection slowly, which for 1 MB is seven round trips. Most lines lie idle between bursts, and the shared connection does not. A lab has no slow start, so it would show only the gain.
- **Larger idle buffers** gain perhaps 5%, but let a process hold more than its budgets count. They were taken out, [as once before](repair-processor.md).

The wider window had [failed the test of a gateway's memory](encryption.md#reading-further-ahead) while each span held its pieces too. That test now peaked at 230 MiB of its 256, in one run. A client that leaves wastes one span, or as much as it has taken.

## Together

5a7ec521 and 3555979b in turn, with spares, which are being made while the reads run. The second has other work in it too. The host kept the first run's processors waiting for 153 s, and the others' for 28 to 64.

| rate; processor time | before | after |
|---|---|---|
| GET 60 MB: MB/s; s a GB | 1,736, 1,997, 1,845; 9.8, 9.2, 10 | 2,614, 2,343, 2,194; 6.2, 7.2, 7.7 |
| one download | 614, 719, 708; 14, 13, 12 | 953, 982, 1,044; 11, 10, 9.9 |
| a download in ranges of 8 MiB | 1,605, 1,717, 1,693; 9.5, 9.4, 9.9 | 2,284, 1,976, 2,096; 6.7, 7.3, 7.0 |
| PUT 60 MB | 423, 614, 560; 39, 24, 25 | 674, 688, 618; 22, 21, 22 |
| PUT in parts of 8 MiB | 272, 323, 311; 36, 23, 28 | 346, 337, 321; 25, 25, 25 |
| in parts of 5 MiB | 145, 135, 136 | 223, 231, 233 |
| a range: a second; ms each | 1,650, 1,809, 1,691; 11, 10, 11 | 1,981, 2,046, 1,971; 9.3, 9.2, 9.7 |
| GET 2 MB | 445, 527, 476; 40, 38, 42 | 557, 536, 478; 35, 35, 40 |
| a rack's heal: MB/s; s a GB beyond the other sites' | 382, 359, 372; 28, 29, 32 | 474, 451, 410; 21, 20, 24 |

The heal is `bench heal --scenario rack --data 10GiB --load none --quiet 1s --link 0 --seed 1`, and lasts under two seconds.

**One download seemed to cost 13 s a GB.** It follows its own upload, and the nodes are then making that upload's spares: their profile shows proofs and writes. With `--spares 0`, a download takes 4.4 to 4.8.
A listing's 29 to 60 ms are a third of a second of the whole cluster, just after 2,000 PUTs. We did not find out how much of that is the listing's.

## Sizes that we had not tuned for

One run of 24ed3ea5, with 16 clients up to 20 MB and four above. Copies had half as many.

| size | 1 kB | 100 kB | 900 kB | 1.1 MB | 5 MB | 9 MB | 20 MB | 35 MB | 100 MB | 150 MB |
|---|---|---|---|---|---|---|---|---|---|---|
| PUT, MB/s | 0.4 | 24 | **52** | 195 | 398 | 531 | 576 | 538 | 728 | 626 |
| GET | 5 | 360 | 2,570 | **940** | 2,202 | 2,150 | 2,735 | 1,806 | 2,508 | 2,367 |
| copy | 0.2 | 13 | 57 | 127 | 325 | 390 | 601 | 289 | 440 | 575 |

- **Parts of 5 MiB made 173 MB/s,** and those of 16 MiB 426. Ten of them never fill a stripe, so each round waited 150 ms for an eleventh that the client would not send. Ten parts now wait 30 ms.
- Parts of 64 MB made 145 MB/s in that run, but 480 to 517 in three later ones. We do not know why.
- **The two sides of 1 MB** are the price of [whole copies](packing.md): twelve times the bytes on one disk below it, and 30 calls for a read above it.

## What stands in the way

- **A lone object of 2 MB lies on 30 fragments.** Fewer would take more space or survive fewer losses, so no new layout was made. Packing is the layout: 20 s after it could begin, the same GETs made 1,082 and 1,130 a second at 15 ms, for 673 and 684 at 29.
- **Short calls cost their wake-ups.** For such a GET, a fifth of the nodes' time is Go's scheduler and its monitor, in processes that sleep between calls. The rest is spread thin.
- **An upload in parts is one stripe at a time,** since eight of the client's ten parts fill it. Each takes 165 ms, of which the one disk needs about 60. Shorter stripes would overlap, but cost spinning disks more syncs. Sealing blocks as they arrive would save about 5 ms, and was not built.
- **TLS between sites** is about a quarter of a gateway's time in a GET.
- **Two copies remain in a read:** the node's, which takes out its checksums, and the gateway's, which takes out the tags. Each is about 5% of its process. Both would need reads or writes of many pieces at once, which the store's files and the HTTP server do not offer.

## What a GET of 2 MB touches

Counted on a lab on three cores, with two clients. It makes 30 calls to nodes and two to other sites, and the servers read 2.73 bytes for each that they serve.
The least for this layout is 2.67: one from the disks, one from the nodes, and two thirds from the links. **We had guessed that it asked more nodes or read more bytes than it needs, and it does not.**
It took about 17 ms, nearly half of that on the nodes. The profiles are flat:

| | share of its process |
|---|---|
| node: Go's monitor thread, which each call wakes | 13% |
| node: the index | 8% |
| node: opening the file, which is ten system calls of a call's sixteen | 7% |
| gateway: writing to sockets | 14% |
| gateway: AES | 10% |
| gateway: HTTP/2's copies, on the shared connection between sites | 5% |
| gateway: growing the stacks of new goroutines | 4% |
| gateway: the copy that takes out the tags | 3% |

A stripe of 2 MB has 1,920 parts of a kilobyte, so work for each part counts. Two such wastes were removed. These are three runs in turn of `BenchmarkReadShortBlocks` and `BenchmarkReadOfTwoMB`, on one core of a busy machine:

| | before | after |
|---|---|---|
| A node sums a fragment's key once and not for each block, and sizes its list of blocks once | 96 allocations, 12 kB; 28.7, 28.5, 27.9 µs | 27 and 6 kB; 21.3, 22.0, 21.6 |
| A gateway passes plain pieces on whole, and sizes its list of rows once | 776 kB; 422, 423, 419 µs | 520 kB; 345, 345, 346 |

That is 0.3 ms a GET, or 2%. On the lab it is lost in the noise: with `--spares 0`, 16.6, 17.4 and 17.6 ms became 14.6, 17.0 and 15.0.
Of the garbage that is left, 370 kB are a matrix that the Reed-Solomon library allocates for each call.

Not built:

- **Keeping files open.** A full disk has too many segments for that to hit, and the checks around each open are what tells an unmounted disk from lost fragments.
- **A line for a range whenever one is still warm.** Lines become warm only through calls that pay for a slow start, and a lab cannot show that price.
- **One write for an answer's head and payload.** The product does that already. A lab's listener, which can delay a connection, splits it in two, so labs overstate short calls a little.

**Saturated processors cost more than all of this.** With 32 clients on those three cores, calls seemed late and reads were hedged. A range then took 6.6 ms and read 5.6 bytes for each, against 4.5 and 3.0 with two clients.
With 16 clients a GET of 2 MB took 24 ms, and new plans were 11% of the gateways' time. Those are single runs. The hedges' budget allows a burst of 500 calls, which is much of so short a run.
