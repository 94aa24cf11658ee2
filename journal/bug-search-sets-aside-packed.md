# The search called every packed write-once object lost

**Fixed.** In a sound cluster, `restore --lost-objects` set aside 200 of 200 packed write-once objects. Deleted as the guide says, all came back under the same names at the next search.

- **Found by** searches beside a checked load on real processes, with no fault.
- **Cause:** the copies that packing or recoding leaves stay for the grace period in such a bucket, and their release is not believed. The search knew a live record only by the same extents or blob.
- **Fix:** a write-once version is left alone if its key's live record has the same ETag, and each of its writes reads as the same bytes under the same name. A pack is read once for that.
  Three more ways to find something in a sound cluster are closed:
  - An object that only shared its stripe with an ownerless write, or was committed during the search, was counted as mended. The search now asks whether its reference is missing, and then whether the record is still there.
  - One that was committed and replaced during the search could be set aside. What was committed after the search began is left alone.
  - Each search takes names of its own in `regrow-set-aside`, so no deleted name returns.
- **Tests:** `TestASearchLeavesThePackedCopiesOfWriteOnceObjectsAlone` and `TestSearchesBesideClientsFindNothing` in test/sim/restore.
- **Changed test:** `TestABackupsRecodedObjectStaysThoughItsOldCopyIsFound` required this bug as its premise. It now requires that the old copy is read and not set aside. `TestABackupsRecodedObjectStaysThoughItsOldCopyWasSetAside` sets that copy aside itself, and keeps the old demand.
- **Cost:** the search reads the live copy too.
- **Left:** a write-once PUT that lost a race, with other bytes, is set aside by each search until its grace period ends. It looks the same as the true object behind a forged record.
- **A wrong first try:** asking only for the reference still counted up to 7 records as mended. A client had replaced them after they were read, which leaves a reference in the same state.
- **How it was attacked:** it was [read and tried with the other fixes of recovery](attacks-on-0-2-1.md#on-the-fixes).
