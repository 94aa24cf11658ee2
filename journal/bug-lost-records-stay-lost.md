# On ledgers, nothing brings back an object whose record was lost or forged

**Open.** If a bug, a slip of the hand or a gateway's stolen certificate deletes or changes an object's record, its stripes are quarantined and the status names it, as with etcd.
But the warning's remedy, `regrow restore --no-backup --group NAME`, is refused on ledgers. **The object is erased when its grace period ends,** even in a write-once bucket, unless so many are lost that the erasing stops.
No failure of machines leads here, since the log has all that was acknowledged.

- **Found by:** reading the [simulations that fail on ledgers](ledger-role.md#the-existing-simulations-on-ledgers). Four of them demand this.
- **Cause:** the log faithfully keeps the wrong change too, and a restore on ledgers only replays it. Only the restore of an etcd group reads the stripes' labels.
  Nor does it lift a fence on the catalog. A gateway's certificate can set one, and so does a gateway that finds the receipt of its last write gone.
- **Fix to try:** a command that takes the quarantined stripes, reads their labels, and commits each whole object under its key or into `regrow-set-aside`. It needs no verdicts. And the restore should lift the fence.
  So the reading of labels must outlive the old restore.
- **Until then:** mend the cause, and upload the named objects again.
- **Test:** `TestTheWarningsRemedyBringsLostObjectsBackOnLedgers` in test/sim/ledger, marked as expected to fail.
