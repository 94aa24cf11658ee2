# An interrupted import lost dates

**Fixed.** After Ctrl-C and a second run, up to 40 of 100 objects had that day's date, if another bucket had seen many deletes. The report did not say so, nor where a date had to move.

- **Found by:** a tester (a model), on real processes.
- **Cause:** an abort or a refusal dates a key's own mark just as a delete does, and a key's date must not go back.
- **Fix:** an import's abort or refusal also writes a row that says so (`catalog/import_deletes.go`). Each run names the keys whose dates differ from the source's.
- **Cost:** one more local read and one more row, for a day, for each write of an import that is given up.
- **Test:** `TestAnImportsOwnAbortsAndRefusalsAreNoDeletesAndHideNone` in internal/catalog.
