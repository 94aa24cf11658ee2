# Rot in the log's end leaves no trace on a node that could not mark it

**Fixed.** A replay flags the volume for any record that it cannot read, with or without a mark: see [absence is no proof](absence-is-no-proof.md). The tests are `TestARecordThatRotsBeforeTheIndexHasItFlagsItsVolume` and `TestRecordsThatVanishOnEveryHolderKeepEmptyLedgersClosed`. The rest of this entry is from before the fix.

Every copy of the last segment rots, on nodes that stop before they have indexed it durably, and all ledgers lose their disks. If those nodes had no room for the mark even after giving up some of their reserve, or ran 0.2.0, the catalog can open unasked without its last changes.

- **Found by:** working out the limits of [the fix that syncs the mark](bug-rot-found-at-start-leaves-no-name.md). It was not run on a cluster.
- **Cause:** `markSynced` fails no write, and without the mark a replay takes rot for a torn write.
- **Test:** `TestASegmentThatRotsKeepsItsNameAlthoughItsMarkFoundNoRoom` in internal/node/store is marked.
- **Fixed in part:** a segment leaves room for the folder, but another program can take that while the segment is synced. On a real ext4 that was filled just then, with the folder's block full, the rename failed and the segment stayed unmarked.
  The store now gives up 16 KiB of its reserve, and renames again. On that ext4 the mark was then stored, in three of three runs. `TestTheReserveMakesRoomForTheMark` shows it. Each such failure shortens the reserve for deletes by that much.
- **Why the rest stays:** the reserve can run out, and cannot give an inode for a node's first mark. To refuse the segment would stop deletes on a full disk, which `TestADiskThatHasNoRoomForTheMarkTakesTheLog` forbids.
  The index could prove the sync too, but saving it needs more room than a rename. A mark that is overwritten in place is a change of format, and was not tried.
- **Why no fix can cover 0.2.0:** it leaves the same bytes for a record that has rotted as for one that a power cut has torn. To name both would close the catalog after a plain blackout that takes the ledgers' disks.
