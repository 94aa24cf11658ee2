# A PUT got 400 and took effect

**Fixed.** A PUT, part or completion that was under way during `restore --group` got 400 `InvalidRequest`, which no client retries, and was current all the same.

- **How it showed:** Clients that wrote while a merge ran were told "these extents were offered before".
- **Cause:** The commit took the reference that the restore had written for a mistake of its caller.
- **Fix:** It is now an unknown outcome, so the client gets 503. See [the other half](bug-merge-adopts-failed-attempt.md).
- **Test:** `TestAPutThatOutlastsAMergeIsNotRefusedAsInvalid` in test/midmerge_test.go; `TestACommitDoesNotTakeARestoresRecordForItsOwn` in
  internal/meta/catalog/change_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, read every path: lost answers, a bundled reference, a version set aside, recoding, a compacted
  revision. No false success, and no live version logged.

Changed test: `TestBadExtentsAreRefused` expected `ErrInvalid` for extents that are offered twice. It now expects this error, and also checks that the record is untouched.
