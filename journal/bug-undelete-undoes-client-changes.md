# undelete buried clients' changes

**Fixed.** `regrow undelete` put old versions over acknowledged writes and deletes, and exited with 0.

- **How it showed:** While it ran, a client wrote the same bytes with new metadata, deleted a deleted key again, or wrote and deleted one. Each was copied over.
- **Found by:** testing the reclaiming of space, and testing recovery, on real processes (the cases `undelete_undoes_client_changes` and `undelete_overrides_client`).
- **Cause:** A copy was guarded by `If-Match` or `If-None-Match: *`, and neither names a version.
- **Fix:** The `Basis` names the key's newest version or marker by its id and date, and the version that is to come back. Both must be as they were listed when the change commits.
- **The same elsewhere:** Markers were removed with no condition. If a client had just erased the version under them, an older one came back. They now have a `Basis` too.
- **Tests:** `TestAChangeCommitsOnlyOnItsBasis` in internal/meta/catalog, `TestACopyCommitsOnlyOnTheBasisThatItStates` in internal/gateway/s3, and internal/ops/undelete/basis_test.go.
- **Cost:** A copy is refused only at its commit, so its bytes may be stored in vain.
- **How it was attacked:** it was [read and tried with the other fixes of versions](attacks-on-0-2-1.md#on-the-fixes).
