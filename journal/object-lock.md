# Object Lock

**Problem.** regrow could not keep a legal retention. Write-once has no end date and excludes versions, and with versions any key for the whole bucket could erase them. Of Ceph's s3-tests it passed 0 of 39 for locks.

## In the catalog

The lock is in the version's record, and `remove` ([two doors](two-doors.md)) asks it. Every removal compares that record, so a lock stops a delete that is already on its way. The bucket's flag and default are in the copy of its record that every change already reads and compares. A write, a read and a delete therefore make the same calls with a lock as without (`TestLocksAndTagsCostNoCalls`).

**A try that overtakes on a hot key** passes `remove` by. In a locked bucket versioning is enabled for good, so such a try only adds a version, and may still overtake. Forbidding it there altogether would have brought back the starving of hot keys. It may not overtake where it would remove or move a record: an upload whose id a version already has, a null version that is only under `o`, and anything in `regrow-set-aside`, which has locks but no versioning (`TestNoTryOvertakesALock`).

**Time.** `Clock.Now` goes by the machine's own clock while that is within 5 s of the others, so one clock could end a lock 5 s early. Adding 10 s to each lock would have refused a client that waits for the date and then deletes, as s3-tests does. Locks go by `Clock.Median`, in which the machine has only its vote. A default's term counts from the later of that and the version's date.

## Restores that give up changes

An accepted loss or a backup may lack an extension or a hold.

| option | why not |
|---|---|
| Rely on `Unconfirmed`, which forbids deletes | It forbids overwrites too, so operators confirm at once, with `--all`, and the lost locks are gone unnoticed. |
| Write a hold into every record | Billions of rows in a restore, and as many requests to lift them. |
| Hold what is dated before the loss | It depends on clocks. |
| **Name the loss in the bucket's record, and in each lock that is written later** | One comparison. A version whose lock does not name the last loss is held. `regrow bucket release-holds` clears the name. |

`--lost-objects` takes the retention from the label and adds a hold. It turns Object Lock on again in a bucket whose record was lost too. Otherwise the next overwrite there would have been refused, or the bucket could have been suspended.

## On the nodes

A locked bucket joins the nodes' list of write-once buckets, so its dead stripes get reprieves. But there every delete is a theft, and here most are lawful.

- **The label has the lock,** or the bucket's term, since the version's date is not known when the label is written. A gateway that examines a stripe lets a run go if that lock has ended.
- **Only if a record has released the stripe.** Otherwise a bug that loses the record of a version with an extended lock would erase it unasked. The healer knows which evidence it has, and says so when it asks. A new leader has [copied that](reprieves-at-scale.md#a-new-leader).
- **The list tells locked from write-once,** by the complement of the hash. With one kind of entry, a thief could rewrite a write-once bucket's record as a locked one's, and its labels, which show no lock, would all pass for expired (`TestAWriteOnceBucketCannotBePassedOffAsALockedOne`).
- **The label has the version's id.** The examination compared a dead copy with its key's current object, so packing an old version would have raised a warning. Choosing among the versions by date and size was ambiguous for quick overwrites. A copy that a retry resumes adopts the id in its labels.
- **A copy excuses an original only if its label's lock is as long.** Otherwise a thief could move a version to a copy with no lock, and delete that in silence a week later.
- **2,000 names at most.** S3's clients can now add to that list, and at 4,096 it stands for all buckets.

**A label lacks later extensions and holds.** Those have [rows that no gateway can delete](bug-later-lock-is-not-in-the-label.md).

## Wrong guesses

- A backup that is loaded beside a whole log loses nothing, so the first test of the holds saw the extension survive.
- Go's XML decoder skips elements that it does not know, keeps the last of two, and takes any root. `<LegalHold/>` sent to `?retention` with a bypass would have removed the retention. `readConfiguration` walks the document against the type.
- The outside check's first run of `locks` failed, on something else: it expects a copy's ETag to be an MD5, and [a copy in place](tags.md) keeps that of an upload. The second run held, with events: 148 locked versions, 120 refused deletes, 21 faults and the loss of all metadata.
