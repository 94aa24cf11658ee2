# Late, or gone?

A process cannot tell a peer that is late from one that is gone. Giving up too soon sends paid bytes again, and can fail a read.
Giving up too late only costs time. We had one rule for gateways: a probe that takes 2 s cancels every call to that peer.

## How we knew that it was wrong

`TestCrossSiteBytes` runs five labs at once, and each writes 720 MB. It failed in about half of all runs, with up to 1.58 bytes between
sites for each one written, against 1.12. The logs of one such run had 69 missed probes and six stripes written again, though nothing had
died. In another, with a site and two nodes down, one missed probe made a **read fail** that the tolerance covers.

The machine was spending 85 to 90% of its time in the kernel, on first touches of memory, which are slow in a virtual machine. But only
gateways missed their polls, and nodes never did. `GODEBUG=gctrace=1` showed why: their collector stopped the world for up to 1.8 s. It must
interrupt every thread, and cannot interrupt a copy or a SIMD kernel that is faulting its way through 20 MB of new buffer.

## What we did

| change | why |
|---|---|
| A new large buffer is touched in a plain loop (`buffer.Get`). | That loop can be interrupted. In the next three runs no gateway stopped for 0.3 s, and no probe was missed. This was the cure, and the rest is slack. |
| A missed probe starts each call's timer, and an answer stops it. | The timer is a microsecond for each byte at stake: 6 s for a site's part of a stripe, and next to nothing for a small object. |
| Probes and polls time out by a clock that stops when their own process does. | A prober that stalled used to blame all its peers at once. |
| A site that failed a read is asked again if there is no other way. | Single helpers already had that second chance. `TestReadsOutlastAStallInASiteThatTheyNeed` pauses such a site for 4 s. |
| While every etcd member is late, calls that were not sent wait up to 8 s more. | One test's client gave up after 4 s on a member that had not answered. We guessed at a stall of the disk, [probably wrongly](etcd-patience.md). |
| Repair's bytes are held back from a gateway once it is 0.4 s late with a probe. | See below. |

**The price.** When a site is really cut off, a large write that was under way now waits about 8 s, not 2, before it goes to three sites, and other large
writes of that gateway wait behind it. With two sites gone, a read takes 8 s or more to fail. If a gateway's machine loses power and is back within a call's
patience, that call waits for TCP to notice.

## Two thresholds, since waiting is free

The sockets of a paused gateway still take megabytes, and those are lost. `TestRepairOutlivesAnyProcess/gateway/paused` allows half of what
had moved before, and saw up to 0.60. We had traded this against idle links by shortening the healer's backlog, to 3.6 s, and neither
test had room. But the sender can stop long before anyone may give up, because to hold bytes back loses none. With that, 29 runs
wasted at most 0.21, and the backlog is 4 s again.

## The healer had not learned it

It still stopped every job when one of its own gateways missed one poll, and senders dropped what they held for that gateway after 3 s. In one run of
`TestCrossSiteBytes` a gateway was silent for about that long, for a reason that we did not find, and `rs` cost 25.8 and not 19. New batches still avoid it at once.
But the healer now waits 8 s for those that it holds, and senders wait 10. With a gateway paused for 4 s, three runs sent 1.15 to 1.31 times the plan before,
and 1.00 after (`TestAGatewayThatStallsForSecondsWastesNoBytes`). One that hangs for good wastes no more than it did, at most 0.24 in ten runs, but can hold a link up for 10 s.

Our first form forgot a hang as soon as the gateway answered again, and `TestAGatewayHangsUnderARepairThatChangedItsPlan` never healed: one that is back may have
lost its calls without a word. Batches from before its return now get 30 s. Not covered: a machine that restarts between two polls, or refuses
once and then hangs. Its calls wait for TCP to notice. Neither stop is logged.

## A client should not pay that price

A paused node or gateway held a 60 MB PUT for 7.7 to 8.3 s (`TestASilentDeathHoldsLargePutsForThreeSeconds`, in virtual time). The wait grew with the
bytes at stake, so with stripes of 64 MiB it would have been about 25 s.

| option | |
|---|---|
| A short timeout for every write | A disk that is busy with a heal would be taken for dead, and the stripe would cross the links again. |
| Wait for the healer's word that the node is down | One judgement for all, but it takes 3 s or more to arrive. |
| **Ask a late node a question that needs no disk** | Chosen. One that answers keeps its long wait, and one that does not within 1.5 s is given up. The healer's word counts too. |

A client's write also no longer outlasts a gateway's missed probe. The same PUTs now take 2.1 to 2.3 s. Three cases are still over 3 s, each
measured once in virtual time. A disk that hangs takes 3.7 s, since only its healer sees that. A site that is cut off takes 3.9 s, and one whose gateways are
all paused 3.6, since volumes on three sites must first be opened. And a gateway that stalls for 2 s now costs the stripes that it was being sent.

Our first form asked every late node. In a lab with all nodes slowed by 0.9 s, on a machine with a load average of 960, 24 stripes were written again where the old code
wrote none. We did not keep the log, so some may have been for gateways' probes. But in virtual time a site whose nodes were all 2.2 s late cost 2.0 bytes on the
links for each one written. A node is now given up only after most of its site has answered (`TestNodesThatAreAllLateCostNoBytes`).

## Wrong guesses

- **We touched every new buffer.** An upload's buffer is filled by its client, so a hundred stalled uploads of 20 kB then took 1.5 GB, and the
  gateway stalled after all. Those are left alone (`buffer.Reserve`).
- **The etcd allowance ran from the last answer of any member.** A review showed that a starved group with no leader would renew it for ever. It now
  runs from the last time that a leader was known.
- **We first blamed slow nodes**, and gave writes more patience with them. That was a real cause, but the smaller one.

Neither healing nor serving changed speed. In turn with 0d44a62, a rack healed at 295 to 464 MB/s against 344 to 428, PUT ran at 0.92 to 1.08 GB/s against
1.01 to 1.11, and GET at 2.6 to 3.2 against 2.4 to 2.9.
