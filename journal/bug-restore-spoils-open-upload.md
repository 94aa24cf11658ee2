# A restore spoilt an open upload

**Fixed.** After a restore, a key that may only add got 403 for an upload that it had begun in the lost time, and a completion that named a part of no bytes got `InvalidPart`.

- **How it showed:** both with an upload that was listed as open after the restore.
- **Found by:** a tester of the operator's tools.
- **Cause:** no label says who began an upload, and an empty part has no stripe.
- **Fix:** the upload's [verdict](bug-restore-forgets-empty-bucket.md) says who began it. An empty part gets one too, which is stored again with the upload's.
- **Test:** `TestAnUploadGoesOnAfterARestoreAsItsClientLeftIt` in test/empty_test.go.
- **Cost:** one more kind of verdict. An empty part needs three sites, as any other does. The open uploads' parts are read once in `audit_every`.
- **Tried to break it:** a tester of restores, on real processes, had empty, replaced and spoilt parts in 13 restores, and found nothing. For keys that may only add, they only read the code.
