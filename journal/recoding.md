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

## What it does not do well

It finds its work by reading the whole catalog, from its own site's members. Listing the three-site volumes would cost
in proportion to the work, but its site is not in those volumes if it was the one that was out. And one gateway does it
all, with its share of the budget. Dividing the catalog's groups among gateways is the next step if a long outage needs
it. Neither was measured at size.
