# Refusing early

**The problem.** On 80 machines, 90 s of three times the target's load left image uploads at 0.4 of 256 MB/s for as long as the normal load ran. Nothing bounded the requests
that a gateway took. They queued until their clients left, and were then finished for nobody.

`regrow bench overload` shows the same in a lab. With `--disk hdd --nodes-per-site 12` and twice the saturating load for 20 s, reads fell from 707 a second to 457, and went on falling under the normal load, to 55.
A gateway grew to 6.6 GB, and 101 of 192 images that had timed out were stored. The machine was short of processors too, so that run does not say which limit came first.

## The limit

| option | why not |
|---|---|
| failsafe-go's adaptive limiter (read, not run) | It compares each request's whole time with one baseline. A range and an image differ 20-fold, and a slow client's time cannot be left out. It has no queue for each key. |
| Refuse when memory runs out | The default memory holds about 80 images for each gateway, which is seconds of every disk's time. Ranges need hardly any. |
| The disks' queues, as the healers hear of them | It misses processors, links and etcd, and is a poll old. |
| The median request's time | With 80% cache hits, the median never sees the disks. |
| **The places taken, divided by the mean share of their allowances that requests used** | Built. It needs only what `s3` sees, and a sick node's stalled requests raise both terms. |

An allowance is 100 ms for a read, 600 ms for a write and 4 s for a part, with three round trips and 100 ms for each MB on top. These are judgements: about twice what busy clusters have taken.
The shares of memory stay, as hard bounds. Only a request with a place can wait for one, and that wait counts against its allowance, so they are no longer a queue without end.

## When to refuse

This took four tries. `TestAStallIsNotTakenForOverload` sends 300 requests a second to one gateway, in virtual time, and counts the errors among 3,656.

| refuse | leader killed | leader paused | site cut | leader's site cut | node paused | what else |
|---|---|---|---|---|---|---|
| whenever the limit is reached and some request is held up | 163 | 168 | 304 | 522 | 0 | On separate machines, it refused 788 times for 3,925 images that came only six at a time. |
| only if more come than usual | not run | | | | | In the package's own model it missed a doubling of the load, and let p99 reach 8 s. |
| only if those that finished during the wait were late | 0 | 0 | 0 | 0 | 0 | With one request finishing each second, it hardly ever refused, and they took 5 minutes. |
| **only if the last to finish were late, under load that is still there** | 0 | 0 | 0 | 0 | 0 | |

In a stall nothing finishes, and when it ends the pile shrinks. In overload late requests finish while the pile grows. A client that keeps a fixed number under way does not make it grow:
through one gateway, on real processes, 500 small PUTs at a time got no error, and nor did 200 images at a time, written and then read, though a PUT took 29 s.

That still failed in about one run of twenty with a site cut: the first reads that had waited for the site ended late while the pile was still growing. So the relay now tells the gate
when a gateway falls silent. We first excused only the requests that were then under way, and 1 run of 80 still failed. Our reading is that they all turn into degraded reads at once, which makes
new requests late too. Now no overload begins for 5 s, and that at most once in 10 s. Both cases with a cut site then passed 72 runs of 72. If the loss of a site is a true overload, refusing starts that much later.

On ledgers the same race came back with the leader of the log's group killed: one full run refused 97 of 3,656 requests, just after the election. No gateway falls silent then, so nothing told the gate.
Now the catalog's client does, when no call has been ordered for a quarter of an election's time, and four round trips, while one waited.
Our first try still failed 1 run of 12 with a site cut off. We blamed its threshold, wrongly. It judged only the first call to be answered, which was a young one, and a stall at start-up had used up the gate's one excuse in 10 s. A wait for the archive does not count, since that is what an overload of writes looks like.
We did not let the gate infer a stall from "nothing has finished", because the start of a surge looks the same from there.

The price is the start of a surge. Until late requests finish, the excess is let in. That is usually half a second's worth, and for images alone it is several seconds'.

## Measured

Tidewater's mix on 48 modelled disks that take 2.5 times as long as the reference disk, so that they are full before the processors are. With no limit, the p99 of reads passes a second between 1 and 1.6 times
Tidewater's peak, so saturation is taken as 1.5. Rates are for each second. All are single runs.

| | load | reads | small writes | images | admitted reads' p99, ms | normal after |
|---|---|---|---|---|---|---|
| real processes, `--tries 3` | 1x | 537 | 114 | 4.1 | 471 | 0 s |
| | 2x | 629 | 123 | 5.0 | 798 | 1 s |
| | 4x | 550 | 114 | 4.7 | **1,014** | 3 s |
| virtual time, one try | 2x | 650 | 133 | 3.7 | 672 | 1 s |
| | 4x | 564 | 108 | 4.4 | **1,010** | 1 s |
| real processes on 8 shared cores, the machine's own disk | 1x | 233 | 50 | 2.1 | 324 | 0 s |
| | 2x | 414 | 89 | 2.3 | **3,262** | 0 s |
| | 4x | 328 | 64 | 2.1 | **3,094** | 1 s |

The first is `regrow bench overload --disk hdd --disk-factor 2.5 --nodes-per-site 12 --saturation 1.5 --duration 20s --rest 14s --data 2GB --tries 3`. Its refusals took at most 230 ms at p99,
and the largest gateway 1.0, 1.4 and 1.3 GB. The last is `taskset -c 0-7 regrow bench overload --nodes-per-site 12 --nodes 16` with the same times, and a load average of 100 to 400 on the 32 cores.
No answer was wrong in any run. **Goodput and recovery meet their targets, and the p99 of 1 s is missed** at four times saturation, and when processors are the limit.

The rows in virtual time ran the same benchmark on `testbed/sim`, from a throwaway test. The others came before the limit was steadied (see the last wrong guess). The first command was repeated after that, with one try, but the load average rose to 830. Even the normal load
was then too much: 176 to 316 reads a second were served, with a p99 of up to 7.7 s, and service was never normal.

## Wrong guesses

- **That the floor should count bytes.** With an image counted as 14 places and a floor of 48 places, reads fell to 457 a second at four times saturation, and the *normal* load was still being refused 10 s later.
  The floor now counts requests, and gives way only when they are mostly large.
- **That a late request is a sign of overload for the next five seconds.** After 200 slow PUTs had ended, 37 of the next 200 GETs were refused.
- **That overload is over when requests are on time.** They are on time thanks to the refusals. On separate machines goodput swung between 950 and 2,200 reads a second, with a period of 10 s. Our reading is that the gate
  relaxed after 5 s, and let a new pile in. Overload now lasts while anything is refused, and the limit then has a memory of 3 s. In the package's model, behind 80% cache hits, the settled p99 fell from 2.5 to 0.9 s.
  Neither change did that alone. It has not been run on those machines again.

## Left open

The first two of these have [since been mended](bug-overload-tail.md).

- **The first seconds of a surge.** On separate machines with capped disks, admitted ranges had a p99 of 2.5 to 3 s in the first 5 s, and of 1.3 to 1.9 s over 30 s. Where most requests are quick, their mean hides the slow ones for a while.
- **A few hot disks.** The limit is on all requests together, so the pile gathers at the hottest disks, and their readers wait. With ten objects on 24 slow disks and a step to 16 times the normal load,
  the median admitted read took 0.5 s but the p99 5 s (`TestOverloadIsRefusedAndShownAndEndsWithItsCause`). Cache hits are refused as often as misses.
- **Time before the gate.** TLS handshakes and signatures come first. On separate machines, a step from 6 to 12 times the normal load once made even refusals take 4.7 s at p99. That was probably the clients.
- **A refused image is still received.** The HTTP server says 100 Continue before we can refuse, and we drain the body so that the client gets to see the answer.
- **A client is seen to have gone** only once its body has been read. A pack of parts is stored even if all their clients have left, and is then freed.
