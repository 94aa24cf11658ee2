# An import erased a client's tags with the object that it replaced

**Fixed.** Without versioning, a later run replaced an object that the source had written again, although a client had tagged it here. It exited with 0, and named no key.

- **Found by:** a tester (a model), with MinIO as the source.
- **Cause:** the plan and the catalog asked only whether the old version was the import's, and not whether its tags still were.
- **Fix:** both ask `Object.Retagged`. The key fails, with `--take-source` as the remedy. The catalog's check covers tags that are set while the copy is under way.
- **Test:** `TestAnImportReplacesNoObjectThatAClientHasTagged`.
- **Cost:** a copy that 0.3.0 made does not record its tags. If it has any and the source writes it again, it needs `--take-source` too.

The same tester found that `--take-source` leaves a client's delete marker, where the manual said that it undoes deletes. The key is named. The manual now says to erase the marker first.
