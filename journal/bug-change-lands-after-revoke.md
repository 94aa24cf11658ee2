# A revoked key's changes landed when a link returned

**Fixed.** DELETEs and PUTs that a site's cut had stranded took effect over 30 s after `regrow key revoke`.

- **Found by** a test on real processes, which attacked [the earlier fix](bug-write-outlasts-its-key.md). About half of 38 objects changed, on 0.2.0 too.
- **Cause:** the key was looked up before a transaction was sent, and the transaction compared nothing of it.
- **Fix:** a revocation first writes a row in every group, and each change requires that its key has none. The key's own record would not do: only the first group has it.
- **Test:** `TestAChangeOnItsWayEndsWithItsAccessKey` in meta/catalog.
- **Cost:** one more comparison in each change. A revocation that is broken off may leave a key that can only read, until it is repeated.
- **How it was attacked:** another tester ran the case for three rounds, and all 108 objects stayed intact.
