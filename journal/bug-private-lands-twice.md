# A public bucket turned private by itself

**Fixed.** One `regrow bucket private` could take effect twice, and so undo a later `regrow bucket public`.

- **How it showed:** With one slow etcd member both commands exited with 0. Some seconds later anonymous reads got 403, for good.
- **Found by:** testing the ledgers on real processes.
- **Cause:** A revocation had no condition, and a slow write is sent again after 1.7 s. That is safe for an id that is used once, but a bucket's public key is made again.
- **Fix:** A revocation requires the key as it read it. For a bucket that was never public it writes the bucket's record anew, which a late `Publish` compares.
- **Tests:** `TestAChangeThatWasGivenUpUndoesNoLaterOne` in internal/meta/catalog.
- **Cost:** One more read for a revocation.
- **How it was attacked:** it was [read and tried with the other fixes of versions](attacks-on-0-2-1.md#on-the-fixes).
