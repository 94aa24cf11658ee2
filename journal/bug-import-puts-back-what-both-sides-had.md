# An import puts back a tag or hold that both stores had

**Open.** A tag or hold is set on both stores, and a run finds them equal. A client then takes it off here. The next run puts it back, exits with 0, and names no key.

- **Found by:** a tester (a model), with MinIO as the source.
- **Cause:** `Object.AsImported` moves only when an import changes something. So it still says "none", and the client's removal looks like a version that nobody has touched.
- **A lead:** a run that finds both sides equal, and the record different, must write the record. Its step has to name the digests that it saw, or a client's change in between would pass for the import's.
- **Test:** `TestAnImportPutsBackNoHoldThatWasSetOnBothSidesAndLiftedHere`.
