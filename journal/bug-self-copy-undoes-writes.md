# A copy onto its own key undid other writes

**Fixed.** A copy of an object onto itself, which is how tools change metadata, could undo an overwrite or a delete that was acknowledged while it ran.

- **How it showed:** With no fault, a client overwrote or deleted a key during such a copy. All requests got 2xx, and the key then had its old bytes.
- **Cause:** The source was read at one moment, and the commit, much later, had no condition.
- **Fix:** The commit of a copy onto its own key requires that the key still has the version that was read (`Condition.Still`). Recoding does not count as a
  change, but new headers do. If it fails, the copy is released and starts again, with the client's conditions judged afresh. After five tries it gets
  `SlowDown`.
- **Test:** `TestACopyOntoItselfUndoesNoOtherChange` and `TestACopyOntoItselfStartsAgainFromTheNewVersion` in internal/gateway/s3/copy_test.go.
- **Cost:** Such a copy is made again for each change that overtakes it.
- **Tried to break it:** A second engineer, who wrote none of it, raced three such copies against an overwrite or a delete, 120 times at different offsets.
  Nothing was undone.
