# On separate machines

The lab shares one kernel, so it can neither lose a page cache nor leave a connection half open. These runs used 64
virtual machines and the production commands (`regrow init`, then `regrow node`, `gateway`, `healer` and `meta`; not systemd).

**The machines' speeds vary, by up to a factor of two, and their network is tunnelled on their own cores.** Trust
ratios before rates. An fsync there takes under a millisecond, and a power cut drops unsynced writes but tears no 4 KiB block.

| in each of four sites | cores each | runs |
|---|---|---|
| 12 storage machines | 2 | 4 nodes each; 6 racks of 2 machines |
| 2 gateway machines | 8 | a gateway each, with HTTPS, and a healer on one |
| 1 metadata machine | 4 | the site's etcd members, and a healer |
| 1 client machine | 4 | `regrow bench serve`; it never loses power |

Sites are 30 ms apart, with links capped at 10 Gbit/s, which no run reached. The profile is `local`.

## Power loss

Each client wrote 100 small objects and three of 2 MB a second for 148 s, with `bench serve --record`. The power of
sites a, b and c was cut in turn for 6 s each, and then three times that of all 60 servers for 3 s. Then `bench verify` read
everything through another site, and once more with site d cut off and two nodes of b killed.

| run | acknowledged | exact | exact without d and two nodes | failed PUTs: whole, absent | wrong |
|---|---|---|---|---|---|
| first | 52,238 | all | all | 366, 9,074 | 0 |
| after the fix below | 54,563 | all | all | 51, 6,077 | 0 |
| control: no fsync of the store's log; 22 s, one cut of all | 8,018 | **3,944 lost** | not run | 22 unreadable, 1,306 | 0 |

In the second run, `status` said healthy within 5 s of five of the six restarts. After the second cut of all, `status --watch`
gave no answer for 17 s, though writes were back within 3 s; the first run had one such gap too. I did not find out why.

**A site that came back could hardly write for 20 s.** In the first run, nothing was lost, but about half of that site's PUTs
failed after 5 s, until 30 s after the cut. I first guessed that its etcd members were still catching up. But the *fastest*
PUT took 580 ms instead of 70, and 500 ms is a full queue of 64 messages sent four in each round trip: etcd's fallback
for a peer that has no stream. The leader was still listening to the stream from before the cut, which nobody had closed.
etcd 3.7.4 means to give up after 5 s, but it sets that timeout on its transport's `Dial`, which `DialContext`
overrides. So only TCP's keep-alive, after 30 s, ends the wait. SIGKILL closes connections, so the lab never showed it.

The transport is private to etcd, and a proxy of our own in front of it would be one more port and hop. So a member now keeps its
client port closed until the leader has opened its stream, and the site uses other members meanwhile. Failed small PUTs
in the three sites fell from 2,659, 2,814 and 2,629 to 1,691, 1,627 and 1,615, all due while their gateways were down or just starting.
Still open: a member that already serves may get a new leader that is stuck in this way.

**After the control, `status` said healthy.** Health compares nodes with each other, and nothing walks from the catalog
to the nodes. A stripe that every node has lost is noticed only when it is read.

## Twice the machines

Six storage machines a site against twelve, with the same nodes and data on each, in 16 MB objects, and no client load. A rack
is one machine or two, so every stripe lacks two fragments either way. Its power was cut in sites a, b and c in turn. The time is
from `last_death_ms` to `healed_ms`. `cross_site_bytes` stayed 0.

| storage machines | rebuilt | a | b | c | median |
|---|---|---|---|---|---|
| 24 | 1.336 GB | 12.1 s, 110 MB/s | 10.4 s, 129 MB/s | 11.3 s, 118 MB/s | 118 MB/s |
| 48 | 2.668 GB | 12.7 s, 210 MB/s | 16.5 s, 162 MB/s | 13.7 s, 195 MB/s | 195 MB/s |
| ratio | | 1.90 | 1.26 | 1.65 | **1.65** |

**The goal was 1.7, and this misses it.** In site a, the storage machines were only 50 to 80% busy at both sizes. During b's slow
heal, up to five of its nodes counted as slow. My guess, untested, is the healer's window: there is one for a whole site, and
it shrinks when over a quarter of its probes are late, so a few slow machines hold back the others.

## 9,000 reads and 2,000 writes a second

Each client ran `bench serve --preset mix --data 256MB --read-rate 2250 --write-rate 500` against its own site's two gateways.
So the reads are of small, hot data in the page cache, and say nothing about disks. No answer was wrong in any run.

| run | catalog groups | reads: p50, p99 | writes: p50, p99 | failed |
|---|---|---|---|---|
| 1. as it was; three sites a rack short | 2 | collapsed | collapsed | 61% of reads, 62% of writes |
| 2. fixes A and B; writes alone | 1 | | 87-122, 126-1,281 ms | 0 |
| 3. the same; 4,000 reads alone | 1 | 37-71, 47-92 ms | | 0 |
| 4. the same; the whole mix | 1 | 47-87, 863-1,334 ms | 149-351, 2,448-3,113 ms | 0 |
| 5. fix C too: the 10 s before a rack is cut | 1 | 73, 1,025 ms | 128, 1,488 ms | 0 |
| its 6 s until the nodes count as dead | | 82, 868 ms | 525, 3,332 ms | 0 |
| **its heal**: 2.0 GB in 21.8 s | | **80, 554 ms** | **222, 826 ms** | **0** of 239,209 |
| 5 s after the heal | | | | 350, which a client with 4,096 unanswered did not send |
| 6. again, with `cache: 26MB`: before | 1 | 73, 407 ms | 122, 479 ms | 0 |
| until dead | | 72, 804 ms | 144, 2,522 ms | 0 |
| **its heal**: 2.2 GB in 16.9 s | | **73, 312 ms** | **212, 1,827 ms** | **0** of 185,700 |
| 7. the layout of 1, freshly made, with all fixes | 2 | 88-169, 807 to about 1,400 ms | 359-473, 1,113-1,389 ms | 0 while measured; 4,058 outside, not looked into |

Ranges are over the four clients. During the heal of run 5, the servers used 101 of their 176 cores: nodes 29, gateways 25,
etcd and healers 6, and the rest for the tunnel and the kernel. With the cache it was 65: nodes 21, gateways 12, etcd and healers 6.

The rate holds, but the tails are long and uneven, even before the rack is lost. Run 1 showed A and B, and run 4 showed C.

- **A. Both gateways of a site exited** on `accept4: too many open files`, at a limit of 20,000. fasthttp stops serving at any
  error from Accept but a timeout. Our listener now waits a shortage out.
- **B. A storm of connections** had used them up. net/http dials for each call that finds no idle connection, and we kept
  only 32 to a node. A short delay so brought handshakes, and they more delay. One gateway held 4,800 connections, had 800 more
  dials waiting, and spent 23% of its processor time dialling. Now two dials to a node run at a time, a dial whose call has ended
  is dropped, and 64 connections are kept. In run 4 that gateway held 1,060.
- **C. Writes waited for reads' suspects.** A node that is 60 ms late for a read is avoided for 1.5 s. A volume has 48 nodes, so
  soon every volume had one, and 97 packs were asleep in `choose`. Writes now wait only for nodes that failed a write.

What is left, from reading the code and one profile:

- A small object is cut over up to 30 data nodes, so one small read can be 30 calls. The cache halved the gateways' work.
- I expected more catalog groups to help. They cost: each gateway packs for each group, and every pack is 48 writes.
- A read that goes round a late node asks many more nodes and needs a fresh plan (12% of a gateway in run 1), so lateness still feeds itself.
- Nothing sheds load. Past their capacity, gateways queue.

These runs sent a pack every 15 ms. A pack now fills while the one before it is stored, which has not been run on these machines.
