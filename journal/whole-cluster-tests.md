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

Two still fail now and then at dfd7345, and are unchanged.

- `TestCrossSiteBytes`, when its five labs write at once and the whole machine stalls. In the last such run 720 MB took 22 s, gateways missed
  polls of 2.5 s, and up to 1.58 bytes crossed for each one written. We infer that a gateway that misses one probe has its calls under way cancelled, and
  the stripes sent again. It has not been seen with one lab on a machine.
- `TestTheMostEndangeredStripesGoFirst`, in 4 of the last 144 runs. Three times the volume that it aims at was not seen to move up, perhaps because it
  was small enough to be finished. Once a margin of 3 began before one of 2. Every object read back.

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
