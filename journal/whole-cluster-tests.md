# What the tests on whole clusters found

The tests in test/ were written before there was a cluster to run them on. Six failures were the product's.

| seen | cause | fix |
|---|---|---|
| One 1 GiB PUT and GET took a gateway to 975 MiB, against 256. | `sync.Pool` keeps a 20 MB buffer for each core, and the collector let the heap double on top. | One shared list for large buffers and a collector that allows for them: 311 MiB. Stale buffers making way for other sizes, a lower threshold and half the headroom: 233 to 239. |
| A whole `msr` read sent 0.727 across the links, against 0.72. | On a busy machine a helper was often 150 ms late, and the read went round it. | Reads over 2 MiB wait a second longer: 0.644. |
| After a healer was killed, 70% of the bytes moved so far seemed wasted. | Nothing was: the totals said 12 MB rebuilt of about 18. They were saved every 2 s, but the new leader counted on from the last poll. | Each poll tells a process which of its readings has been saved, and a new leader starts there. |
| A rack came back, and the cluster took three more minutes to be healthy at a budget of 20 kB/s. | The running jobs finished their batches first, though nothing needed them. | A job is aborted when its slot's holder returns: 0 bytes rebuilt. |
| After a second failure at a tiny budget, the most endangered volumes waited over three minutes. | Every running job's batches shared the links equally, and could not be taken back. | A job is aborted when a helper falls silent, and the healer asks for only 4 s of the budget, least margin first. With 2 s, repair used 0.91 of a 2 MB/s budget; with 4 s, 0.996. |
| `rs` showed 2 bytes per byte rebuilt, not 19. | Its plans used per-site sums. | It repairs from whole fragments. |

The order of repair since then, by margin, for 4 dead nodes of 16 (`TestTheMostEndangeredStripesGoFirst`): four volumes at 3,
eight at 4, then twenty-nine at 5. No stripe lacked two fragments after 10.0 s, and none lacked one after 14.4 s.

## Failures that came only now and then

These showed when every test was run many times over, on machines of 8 cores with one lab each.

- **Moves to a new rack sent 31 MB between sites** (`TestANodeAndARackAreAdded`). Each process looks at the cluster file once
  a second, and refuses a caller that is not in it. The logs showed the healer reading the new file half a second before
  the last node. The new nodes took the refusals for failed helpers, and went round them. Rebalancing now waits for
  `dead_after` once a site has grown. A repair or a drain does not wait, and can still pay that price.
- **A second `aws s3 sync` sent ten small files again.** The test wrote them at about 43.4 s and sent them at once. Listings
  give whole seconds, as Amazon's do, so by the CLI's rule those that arrived before 44.0 were older than their files. Listing
  milliseconds would mend that, but the CLI dates its downloads in whole seconds, and `--exact-timestamps` would then fetch
  everything every time. So the test was wrong. It now dates its files in whole seconds too, and still wants no work done.
- **A full archive answered 503, not 507** (`TestFullDisks`). A write found no open volume, then looked again and found that
  the disks had just filled up. It gave up for the second reason, and reported the first. It now reports the second.
- **A repair that was meant to run out of room found enough** (`TestFullDisks`). Twelve nodes can hold their site's share of
  493 MB. The test's burst of writes stored 492 to 544 MB in 21 runs, and about 484 in the one that failed: near the limit, failed
  attempts take the last room until they are reclaimed, some 5 s later. The repair was right, and the test had left its own
  premise to chance. It now adds objects, one at a time, until the premise holds. It still fails below 492 MB, since that early
  refusal is a fault of the product. Freeing failed attempts sooner is not done.

- **Repairs seemed to start out of order** (`TestTheMostEndangeredStripesGoFirst`). The healer recorded a job under the margin that it started
  with, and nodes of another site had come back since. The test now compares each record with the queue, and found seven stale ones before the fix.

The causes of two more are guesses. For the first, the [backlog was cut](repair-protocol.md#what-we-got-wrong). The second test was
[replaced](changed-tests.md).

- `TestRepairOutlivesAnyProcess/gateway/paused` wasted 0.518 against 0.5, in one run of 31. The budget rose a second before the
  healer noticed the paused gateway and aborted its jobs. We guess that what crossed in that second was fetched again.
- `TestAnOldOrEmptyDiskCatchesUpBeforeItCounts` waited in vain, in one run of 40, for the site to use at most 64 KiB more than
  another. The cluster was healthy. It may have been a stray slot, or only pages that dead records share with live ones.

Later rounds found these.

- **Stripes were written twice when the machine stalled** (`TestCrossSiteBytes`), and a paused gateway wasted too much. Both are in [late-or-gone.md](late-or-gone.md).
- **A safer repair began before a more urgent one** (`TestTheMostEndangeredStripesGoFirst`, once in 144 runs). From the code, we infer that the urgent job was still
  listing. It kept others back for only 1 s, and cleared the links only once it had a batch. Now it has 5 s, and clears them as it lists. The test's other
  failure was [its own](changed-tests.md#a-promoted-volume-that-is-already-repaired). It has passed 47 runs of 47 since the first form of both changes.
- **A rolling restart sent bytes between sites** (`TestCertificatesAreRenewedAndEveryProcessRestarted`, 4 runs of 27 on 4 cores). A log of each such batch showed
  up to four positions taken for lost, with one node down at a time. A restarted node's slot was given up on if it held under half of the fullest, and in a young
  volume one torn write is more than that. It must now also lack 256 KiB. Then 38 runs of 38 passed.
- **A burst was told "full" early** (`TestFullDisks`, at its floor of 492 MB in 2 runs of 27). Each blind attempt at a volume with a full node leaves fragments on
  the other 47, which fills more of them. Eleven or twelve bursts each:

  | | stored, MB | attempts that failed |
  |---|---|---|
  | as it was | 500 to 536 | 48 to 121 |
  | wait 0.7 s for the healers' news after a refusal | 512 to 528 | 48 to 107 |
  | and a node stays full until it has room for two such writes | 508 to 532 | 34 to 75 |
  | **and for three** | 512 to 528 | 22 to 61 |

  The next 21 runs stored 504 to 536 MB. Failed attempts are still freed no sooner.
- **A stall spoiled the meter's calibration.** With two more labs beside its five, `TestCrossSiteBytes` took 8 s over four status calls, and reckoned each at minus 99 kB,
  presumably for the heartbeats that were not sent meanwhile. It then charged a repair with 0.058 between sites, where repair's own counter said 0. It now takes the median of five.
- **A fifth of a small budget went unused** (`TestRepairKeepsToABudgetThatChangesLive`). The [backlog was too few batches](repair-protocol.md#what-we-got-wrong), and
  the test also [charged a slow status to repair](changed-tests.md). With twice the usual labs on a machine it still failed 1 run of 12.
- **A gateway stalled for 3 s, and a third more crossed** (`TestCrossSiteBytes`). The healer [gave its batches up too soon](late-or-gone.md#the-healer-had-not-learned-it).

## Small machines

With one lab at a time on 4 cores, 2 of some 600 runs failed, and both causes are fixed. On 2 cores with 8 GB, the tests that need no outside
client were run once, over six machines: 35 passed, 4 failed, and the rest were not reached. Three of the machines passed everything. On the other three, a lab's hundred processes with their clients' fixed load were more than they could serve: reads took 7 s, and healthy nodes missed their polls.
`TestBenchHeal`, `TestTheScrubFindsRot`, `TestANodeIsDrainedAndRemoved` and one seed of `TestPromisesHoldUnderFaults` failed there. That seed reported a cluster
that did not look healed within three minutes. The scrub found all three flips, but only two fragments were rebuilt;
we guess that the third was of a failed attempt. No answer was wrong. Gateways shed no load, so an overload feeds itself.

## Tests that were wrong

Both replacements were [checked](changed-tests.md).

- **An empty disk catches up** compared the bytes rebuilt with what the node had held. That included stray slots, which had
  moved away a moment before and were not yet dropped. It now waits until they are. Its limit is unchanged.
- **A new failure reorders the work** wanted two volumes to swap margins, which one rack cannot cause in a stripe four wide.
  It now wants a volume that was queued to lose margin and leave the queue.

## Failures that were not the product's

In one run two separate labs failed writes that were due in the same second, one of them before any fault. Both then logged
next to nothing for a long time, not even timeouts, and went on about 100 s later. We take it that the whole machine stood
still. The tests were left as they were.
