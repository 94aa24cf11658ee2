# undelete overrode a client's delete

**Fixed.** `regrow undelete` copied an old version over a client's second delete of a key, or over its new headers.

- **How it showed:** Three keys of 403 were changed once the command had listed them. It undid all three, and exited with 0.
- **Found by:** testing recovery on real processes.
- **Cause:** That of [the same find in other testing](bug-undelete-undoes-client-changes.md), which also has the fix and its cost.
- **Tests:** `TestAChangeCommitsOnlyOnItsBasis` in internal/meta/catalog, `TestACopyCommitsOnlyOnTheBasisThatItStates` in internal/gateway/s3, and internal/ops/undelete/basis_test.go.
- **How it was attacked:** it was [read and tried with the other fixes of versions](attacks-on-0-2-1.md#on-the-fixes).
