# One helper's malformed manifest stopped a volume's repair

**Fixed.** A node that had been taken over could stop a volume's repair for ever with a wrong part size in its own manifest.

- **How it showed:** the repair failed 40 times in three minutes, and the log blamed the worker.
- **Cause:** only a manifest's id and one digest were checked. The store then refused the whole batch, which counted against no helper.
- **Fix:** the part size, the shape, the number of digests and the length are checked too. A failure counts as a wrong piece, so each helper is left out in turn.
- **Test:** `TestOneHelpersMalformedManifestStopsNoRepair` in test/junk_test.go.
- **Cost:** none.
- **Tried to break it:** A second engineer, who wrote none of it, read the change against its cause, and found nothing.
