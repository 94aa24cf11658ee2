# Encryption at rest

## The problem

`grep` found an object's text in 12 files of a lab's nodes, with its name, and an S3 secret on all five ledgers and all five of their etcd members. The catalog's log on the nodes, and so the backups, were encrypted already.

## Where it goes

Before the code. Parities are then of ciphertext, and each block's checksum is of what is stored, so nodes, repair, spares and the caches need no key and did not change.
`stripe.Framing` was made for this: [the tag takes the MAC's place](block-framing.md).

## Where the salt lives

A nonce that is used twice gives GCM's key away. Ids should be unique, but a restore, a clock or a bug could repeat one, so each run has a key of its own from a random salt.

| option | costs | what became of it |
|---|---|---|
| No salt: a key from the id, and the offset as nonce | 20 bytes a block | The spike did this. It rests on the ids. |
| The salt in the label | One more disk access for every range | Not built. It is the mistake of 0.1.1's table of MACs. |
| The salt in the catalog's extent | 13 bytes a record: 130 GB on each ledger at ten billion, and a third layout of the extent | Not built. |
| **The salt after each block** | 32 bytes a block: 0.20% of the space, where the MAC took 0.06% | Chosen. No record changed. |

The id is in the key too, and the offset is the nonce, so a block opens nowhere else. That is also why a stripe that is written again must be sealed again.
It is sealed in place, and opened in place after an attempt has failed. Sealing into a second buffer would be simpler, but takes 64 MiB more for each stripe that succeeds.

## Keys

- The key that follows from the first S3 key never encrypts. Until a drawn key is on disk in three sites, a write asks the other gateways, and then gets 503.
- We thought of letting gateways draw a key if they were given none. The operator's `pki/keyring` would then lack the only key that matters, and nobody would know until the gateways' disks were lost.
- A missing key is an error of its own, found before any node is asked. The first version stopped there, and the outside check showed what that misses: with 50 of 51 objects unreadable, the status was healthy and `regrow check` found nothing. Both now compare the records' keys with the ring.
- A restore stops at a missing key, even with `--accept-loss`, since the key may turn up. That alone blocked every restore for good once a key was really lost, so `--lost-key` names such a key.
- One node could put any key's id in a label. So a restore believes that a key is missing only once the stripe's other holders bear the bytes out.

## S3 secrets

A signature is checked with the secret itself, so it is sealed and not hashed. `regrow key create` seals it before it is sent, and so it never enters the log. Older ones are sealed by the job that prunes.
Their plain form stays in Pebble's and etcd's files for an unknown time. Rewriting those files would not clear the disks' free space either, so the manual says to replace the keys.

## Old data

It is recoding with a wider test of what to copy, so it has that job's budget, its verification by MD5 and its races. Two things were new.

- Recoding never copied a copy, and a trace names its parts by their first stripes. So the job reads the label of what it copies, and keeps that label's origin.
- An object in many parts has only its trace in its record. To answer a HEAD truthfully without reading its pages, a trace is encrypted only once all its parts are.

The bill first assumed that a read finds a quarter of its bytes in its own site. With `mbr` the job then sent 1.07 times that bill, so it now assumes none.

## Benchmarks that stay plain

`bench heal --disk hdd` and the scale test keep 64 GiB in 5 GB, on [disks that leave out zeros](modelled-disk.md). Ciphertext has none. Gateways of such labs therefore write MACs, which cost more processor time than tags. No cluster file can ask for that, and `--dense` encrypts.

## What it costs

One core seals 4.0 GB/s, where the MAC took 1.65. Through S3 that is lost in the rest. These are three runs each of 69aed216 and aab32e9b in turn, which differ by the encryption alone. The lab had 64 nodes and no delay, on a quiet machine of 32 cores, and every byte read was checked.

| rate; processor time | MACs | encrypted |
|---|---|---|
| PUT 60 MB: MB/s; s a GB | 383, 689, 624; 44, 23, 24 | 670, 619, 684; 22, 24, 22 |
| PUT in parts | 255, 308, 312; 27, 20, 20 | 310, 341, 339; 18, 19, 18 |
| GET 60 MB | 2,067, 2,094, 2,113; 8.3, 8.0, 8.0 | 1,861, 1,958, 2,300; 8.2, 8.0, 7.3 |
| GET, one stream | 702, 765, 722; 7.8, 7.7, 7.2 | 630, 635, 605; 6.8, 7.3, 8.1 |
| a range: a second; ms each | 2,024, 1,965, 1,848; 9.2, 9.6, 9.2 | 1,887, 1,867, 2,150; 9.1, 9.5, 8.9 |
| PUT 16 kB | 402, 452, 438; 26, 24, 24 | 106, 466, 502; 44, 24, 23 |

In the first encrypted run the processors waited 376 s for their host, against 2 to 30 s in the others.

**A wrong guess.** That version verified the tags as blocks arrived, and decrypted them again straight into the client's buffer. We reckoned that the second pass was nearly free, since it replaced a copy.
But it ran in the client's own goroutine, and one stream became 13% slower. Blocks are now decrypted where they are fetched, in the pass that verifies them. Only those that go through a cache take two passes, since caches keep ciphertext.

That change was not timed by itself.

## Reading further ahead

A download of many stripes had one of 16 MiB on its way while it sent another, so it waited a round trip for each. The spike read six ahead. That would let one slow client hold 220 MB, and waste 96 MB when it leaves.
We let the window grow with what the client has taken (4680f533), up to the 64 MiB that one long stripe already may hold. In virtual time, with sites 30 ms apart and links of 10 Gbit, three GETs of 400 MB made 855, 861 and 857 MB/s without this, and 1,267, 1,264 and 1,216 with it.

It was taken out again. `TestAHugeObjectStreamsThroughLittleMemory` passed with it once, but on a busy machine a gateway then peaked at 282 MiB, where 256 are allowed. Each span on its way also holds its pieces, so remove those copies first.

## Not built

Both were [built later](cost-of-a-byte.md), and so was a wider window.

- **Ciphertext beside TLS.** The spike saved 29% of a GET's processor time, but on all links. Links between sites keep TLS, which leaves about half of that. It also needs a second try under TLS before a node is blamed, and a way to tell which pieces are of old, plain stripes.
- **BLAKE3 for the proofs.** The spike saved 1% of a PUT, for a new library and a new version of the manifest.
