# One call to commit, at most once, and nothing live freed

A commit crosses the links, so it should be one etcd call. It must also lose to a tombstone, and survive a copy of
itself that timed out and arrives much later. Options without a number below were set aside on paper.

## Who keeps a stripe alive

The first plan was a reference that lists its stripes, which an overwrite rewrites in its own transaction. That needs the
old version, so every overwrite is a compare-and-swap, and a gateway far from the leader loses each race to a near one.
With the compare forced on, `TestAWriterOfAHotKeyDoesNotStarve` times out.

Now a reference only names its owner, and a stripe is alive while that owner's record lists it. An unconditional write
compares nothing about the old version. It logs the version that it expected to replace, and if etcd reports another,
logs that afterwards. Completing 10,000 parts touches no reference. The price is a second local read in `Settle`.

Treating a lost race as "written, then at once overwritten" would also have avoided starvation. It is wrong when the
winner was conditional on the old value.

## Late copies

Comparing the key's revision is not enough: "absent" comes true again after a delete. So each change writes a receipt
and requires that there is none. For a commit the reference is the receipt, which keeps an object at two keys.

A refusal has the same problem. If one attempt goes unanswered and the next finds the key taken, then 412 is true only
until the key is deleted and the first arrives. So before refusing we write the receipt ourselves, as cancelled.

Receipts and tombstones are forgotten behind a floor. A floor at "now less six hours" would let one clock that is years
ahead refuse all writes for good, so it rises only to the last blob actually forgotten.

A blob has one tombstone key, which lists its dead stripes. A key for each stripe would take 320 compares to commit 5 GiB,
and etcd allows 128.

## Large objects

5 TB is over 300,000 extents, or 11 MB. Above 256 extents the part keys stay as the object's table, and the record keeps
only part sizes, run-length coded. Keeping the part keys always would be simpler, but a 60 MB image from the aws CLI would
take eight more keys. One leak remains: if such an object is replaced unexpectedly, and the answer or the gateway is
lost before it is logged, its part keys stay. The audit still frees its stripes.

References are later [bundled](small-records.md).

## Buckets

One record in group 0 is the truth, and each group checks its own copy. To delete, close every copy, look again, and swap
the record. A writer that meets a closed copy reopens the bucket rather than wait for a gateway that may be dead.

## Evidence

`race_test.go` runs two operations one etcd call at a time, in every order, and demands the outcome of one of the two
serial orders. For ten pairs it also leaves each write unanswered and delivers it at each later point, and again after a
delete and after pruning. With those, and with bucket deletion, it allows only one or two preemptions. That is 1,382
schedules. They passed at once, so twelve bugs were planted, one at a time, and each failed a test:

- in `Settle`: no check for new references; an owner read older than its reference
- in a change: no check of the tombstone, the receipt, the floor or the bucket; no cancel before a refusal
- `Complete` ignoring new parts; no compare for conditions; a compare always; no samples; reads that ignore the stamp

The race test itself missed "no cancel" at first, because its own `Settle` had buried the loser's stripes before the late
copy came. A conditional write of an empty object closed that gap. It also had a bug: it described an object by its sorted
stripe ids, and two ids from one millisecond sort either way, so it sometimes failed on equal outcomes. It now uses the
extents' order.
