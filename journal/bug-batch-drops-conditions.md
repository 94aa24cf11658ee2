# A batch delete dropped a misspelt condition

**Fixed.** With `<Etag>` or `<VersionID>` in a hand-written batch, the current object was erased or hidden, with 200.

- **Found by:** a tester (a model), on real processes.
- **Cause:** Go's decoder skips elements that it does not know. Configurations were checked for that, and batches were not.
- **Fix:** a batch is read as a configuration is, so an unknown or repeated element gets `MalformedXML`, which names it.
- **Test:** `TestABatchWithAMisspeltConditionDeletesNothing`.
- **Cost:** the document is scanned twice.
