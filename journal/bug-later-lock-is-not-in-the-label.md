# A forged delete of a version that was locked later raises no warning

**Fixed.** A thief with a gateway's certificate deletes the record of a version whose retention or hold was set after it was written. The data stays for the grace period, and `restore --lost-objects` brings it back, but nothing warns unless the lock in its label is still in force. No S3 key can do this.

- **Found by:** the [design](object-lock.md#on-the-nodes).
- **Cause:** A label never changes, and all else that knows of the lock is in the catalog, which the thief can write.
- **Test:** `TestAForgedDeleteOfAVersionThatWasLockedLaterIsNamed` in test/sim/security.
- **Fix:** A lock that grows also writes a row, in the same transaction, and the ledgers let no gateway delete that before its date. An examination reads it beside the label. It is named by the version's upload or first run, which label and record both know. Packing carries it over to the copy, and pruning deletes it an hour after its date.
- **Cost:** two rows of about 30 bytes while the lock lasts, and no call. A hold's row stays, since a thief can lift a hold as the owner can. So the delete of a version that was ever held now warns, as that of one written with a hold always did.
- **Not covered:** a ledger's or an operator's identity can delete the rows.

| option | why not |
|---|---|
| A small labelled stripe for each extension, listed in the record | The first idea. It costs 12 disk writes each time, and does not work: the thief leaves that stripe alive under another key, or garbles its reference, and releases only the data. |
| A date for each bucket in the nodes' list, which only grows | Backup programs extend something all the time, so every lawful delete would warn. |
| A note beside the stripe on its nodes | Repair would have to rebuild it, and volumes are sealed. |
| The ledgers judge every change of a locked record | They would parse each version that a gateway replaces, on the commit's path. A row whose key says all needs no read. |
