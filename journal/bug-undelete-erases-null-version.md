# undelete erased null versions

**Fixed.** If versioning was suspended while `regrow undelete` ran, its copies erased their keys' null versions for good.

- **How it showed:** 4 of 300 objects lost their first version, with no fault.
- **Found by:** testing the reclaiming of space on real processes. It had been suspected from reading.
- **Cause:** The command read the setting before each copy, and then waited for a seat. Up to 64 keys were past that look. `--delete-new` had the same gap.
- **Fix:** Each change of `undelete` carries a `Basis`, which the catalog judges in the commit. One part is that versioning is enabled. A copy states it in two `x-amz-regrow-` headers. See [the other parts](bug-undelete-undoes-client-changes.md).
- **Tests:** `TestAChangeCommitsOnlyOnItsBasis` in internal/meta/catalog, `TestACopyCommitsOnlyOnTheBasisThatItStates` in internal/gateway/s3, and internal/ops/undelete/basis_test.go.
- **Cost:** A gateway of 0.2.0 refuses those headers with 501, so during an upgrade the command copies through the others. It saves a read for each key.
- **How it was attacked:** it was [read and tried with the other fixes of versions](attacks-on-0-2-1.md#on-the-fixes).
