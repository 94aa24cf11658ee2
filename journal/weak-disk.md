# One disk at half speed

**Problem.** Among 260 disks there is always one. A stripe that lacks two fragments needs all ten others in its site, so a heal waits for that disk: at a110dfb it cost a third of the rate with no clients (modelled).
The test for a slow peer, 150 ms and five times the median, does not see it.

A node now reports how fast its disk reads long runs, which the scrub keeps up to date. One that is far behind its site is **weak**. It is named in `status`, and gets no new writes.
Lone losses are rebuilt without it, so it has its time for the stripes that need it. If it would still finish last, reads leave it out too where that is free.

| a rack, MB/s for each disk | even disks | one at half speed | kind |
|---|---|---|---|
| a110dfb, no clients | 19.8 | 13.1 | modelled |
| now, no clients | 20.1 to 20.4 | 20.1 | modelled |
| now, under the whole load | 11.4 to 12.6 | 11.2 | modelled |
| fc6bd8d, under the whole load, on capped machines | 14.1 to 15.6 | 9.1 | measured |

Those with a weak disk are single runs. [docs/performance.md](../docs/performance.md) has the commands.

**Going round it** over the links is a trade of dollars for hours, so it is the operator's: `hour_worth`, zero by default. The healer works out both, and `status` shows them.
Only so many batches go round that the disk ends with the others. In a site of 14 it took a quarter off a heal, for 0.16 bytes between sites for each one rebuilt (modelled, one pair of runs).
At full size the projection finds nothing to go round: the weak disk ends its share after 45 hours, and the others after 48.

## Drain it when it is found

Sparing helps only lone losses. With one disk at half speed, the last stripe of a rack lacks two fragments for 44 hours and not 31. With [pairs](pairs.md) there are no lone losses, and the whole heal waits.
But the scrub finds the disk long before a rack dies, and copying from it costs the links nothing.

| a rack under `tidewater`, projected hours, one run each | even disks | one at half speed | that one drained first |
|---|---|---|---|
| spread: healed, and until no stripe lacks two | 45.5, 30.6 | 46.3, 43.6 | 46.1, 31.3 |
| pairs | 38.4 | 48.0 | 38.5 |

For the last column, the real schedule was run on the map until nothing moved, before the rack died. `bench project --half-speed-disks` still shows a disk that has just turned weak.

| option | |
|---|---|
| Treat it as `regrow drain` does | Not built. Such moves join repair jobs, take any rack if they must, and the node gets no lost slot even as the last resort. A false alarm would start 200 moves. |
| Wait until it has been weak for some hours | Not built. It needs a clock that outlives a leader, and the bounds below make a false alarm cheap anyway. |
| **Rebalancing counts it as very full** | It then has all of rebalancing's bounds: only while the site is calm, behind all repair, never to a worse layout, and only to nodes under 85% full. |

- Four slots leave at a time, so a short false alarm costs no more than those.
- One disk in 50 is drained, or one in a small site: those that hold least. One that is empty so keeps its place until it is replaced, and a site in which a third of the disks are of an older model gives up 2% of them and no more.
- **It keeps its last slot.** The disk's rate comes from the scrub's reads, so an empty disk could never be found well again.

A slot that has no place as good as its own stays. A site at its limit has only 2% to spare under that 85%, so with pairs, where slots should stay in their rack, a drain may stop short there.

## Spares stand in for it

A disk that has only just turned weak cannot have been drained. But with spare parities, a stripe that has lost a pair still has twelve fragments in its site, and needs ten. So a batch leaves out its busiest helper if a spare's node has less to do.

| a rack in pairs under `tidewater`, projected hours, one run each | even disks | 6 at half speed | 26, with `--work 1TB` |
|---|---|---|---|
| no spares | 28.3 | 42.3 | |
| **two spares, of which one may stand in** | 28.1 | **28.8** | 31.3 |
| both may stand in (e219a73b) | | | 31.7 |

We expected the second to help, since those 26 disks fill a rack, and so are often both of a pair. It did not, and we did not find out why. **Without spares, six slow disks still cost 14 hours**, because their stripes need all ten survivors.

## The first test failed on real machines

It took the median speed of the last 32 reads. A disk that the kernel or a cloud rations reads in bursts, at up to 1.4 GB/s, and then waits. Equal disks were called weak, up to 19 of 64 at once,
and the one that really was weak was named in only a third of the answers. Three things changed:

- The rate is a mean of the time for each byte, over 64 reads, so the waits count. One stall counts for no more than a read at 20 MB/s.
- Peers count as no faster than 200 MB/s, since a rationed disk that is underused shows any speed. So a disk that keeps up 133 MB/s is never weak.
- A disk becomes weak at 1.5 times behind, and well again only at 1.25.

This has unit tests, and has not been run on those machines again. A rationed disk that is the only one at its cap can still be called weak.

The rates above are of the build on which this was decided. [The merged code measured less](earlier-figures.md#before-020).
