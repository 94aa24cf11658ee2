# Recoding from three sites to four

The options were weighed on paper. The figures are from `go test ./test -v -run RecodedToFour`, on a busy machine.

## What is swapped

- **A stripe, under the same id.** No record would change, but the three-site form is another code with other digests,
  and a stripe's id promises its fragments never change.
- **The whole object.** One transaction, but a 5 TB object with one part on three sites would be copied in full, and
  start again after each interruption.
- **One write: an object, a part or a trace.** Chosen. It is at most 5 GiB, it is already the unit that a reference names,
  and the transaction is an ordinary commit. Its condition is that the key still has those extents, which no other
  version can. The price is that a plain PUT with one stripe on three sites is copied whole.

## A copy must not look like a new version

A restore takes each key's latest write, by the time in its stripes' ids. A copy is later than its original, so one that
had lost to an overwrite would win after a restore. And a backup from before the recode names stripes that have been
freed: a multipart object with one part recoded would have been left out as half deleted.

The first idea was to put the time and checksum in the copy's label, and write a new trace. That does not save the
multipart object, whose other parts the restore never reads. So the label names the **write that the copy stands for**,
and nothing else. The restore gives the copy that write's time, lets the old trace find it, and patches it into the
backup's record. The test restores a backup from before the recode: nothing is gone or set aside, and every HEAD is as it was.

## Reads under way

Old stripes are freed after `reclaim_after`. That may cut off a slow download of a deleted object, but it must not
cut off one that nobody touched. A download that fails now looks its key up again, and goes on from the same byte if the
object has the same ETag, size and time.

## Within the budget, and off the bill

Repair's totals are compared with the optimum, and recoding rebuilds nothing. So it is a third class, which queues with
repair and is counted with it on the links only. Until then only answers were paced. Waiting for the budget and then
sending a site's share at once would send megabytes in a burst, so a request's body is now paced as it goes.

159 MB were recoded with 242 MB on the links, 1.5 bytes for each. The busiest 5 s of any link used 0.98 of a 5 MB/s
budget. None of 1,405 client requests failed.

## Many gateways, and during a heal

At first one gateway did it all, kept its place only in memory, and ran only while nothing needed repair. With three deaths a day and heals
of a day, a large cluster is seldom in that state. `TestRecodingIsSharedOutAndNotStarvedByALongHeal` has a heal that fills its links, and
1 MB on three sites. The old recoder finished at 3:07 of virtual time, after the heal. Now it finishes at 0:57, with the heal still going.

**Sharing it out.** If every gateway read the whole catalog and kept its own keys, 300 million objects would be read 12 times. If each took whole
groups, a cluster with one group would have one worker. So a shard is a group, sliced by hash only when there are more workers than groups. Leases
on shards would balance better, but a second worker on a shard only wastes a copy, so the shards are simply dealt out among the gateways that answer.
The site that was out takes no part, since it would have to fetch every byte.

**Its share of a link.** The first idea was a second rate limit, for the times when repair is active. But a slowed transfer would then sit in one of the
link's three places and hold repair up. Transfers under way already share the budget equally. So recoding got one place of its own beside
repair's three, which gives it a quarter of a contested link and all of an idle one, with no new limit or timer.

Two virtual runs of `TestThreeSiteWritesAreRecodedToFour` then sent 1.73 and 1.50 bytes for each one recoded. We have the log of the second only. It
shows a stripe written again because its volume was sealed under it. One such stripe of 45 MB would account for the first.

## What it does not do well

It finds its work by reading the catalog, from its own site's members. Listing the three-site volumes would cost in proportion to the
work, but would give stripes and not the objects that name them. A few large objects can all fall to one gateway: in the run above one had 161 of
the 192 MB. None of it was measured at size.
