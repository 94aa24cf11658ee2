# A forged delete of a version that was locked later raises no warning

**Open.** A thief with a gateway's certificate deletes the record of a version whose retention or hold was set after it was written. The data stays for the grace period, and `restore --lost-objects` brings it back, but nothing warns unless the lock in its label is still in force. No S3 key can do this.

- **Found by:** the [design](object-lock.md#on-the-nodes).
- **Cause:** A label never changes, and all else that knows of the lock is in the catalog, which the thief can write.
- **Test:** `TestAForgedDeleteOfAVersionThatWasLockedLaterIsNamed` in test/sim/security.
- **A fix:** Store a small labelled stripe whenever a lock grows, and list it in the record. Its release would raise the warning.
