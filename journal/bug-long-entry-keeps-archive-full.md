# One long entry of the log kept an emptied archive full

**Fixed.** With nodes of 4 MiB, deletes got 503 for over a minute. The archive was still full almost three minutes after its last object had gone.

- **How it showed:** on real processes, with about 1,000 empty objects that had long keys and 2 kB of metadata. Deletes were refused in two of three runs.
- **Found by:** an attack on [the fix of tidying's pace](bug-deletes-wait-for-tidying.md). The cause is older.
- **Cause:** a full archive refused a merged segment of over 0.5% of its smallest disk, even if that was to be coded. The ledger halves such a segment, but cannot halve one entry, and then merged nothing after it. So the log stayed whole copies, which kept the archive full.
- **Fix:** such an entry keeps its own segment, and the merge goes on behind it. The limit on a coded segment goes by its fragments.
- **Test:** `TestAnEntryThatIsTooLongToMergeHoldsUpNoOther` in `internal/ledger/archive`. In five runs on real processes no delete was refused, and writes came back.
- **Cost:** none.
