# A member with a full disk erased its sound log

**Fixed.** An etcd member took a full disk for damage and deleted its log and database, so disks that filled one after another left a group with no majority.

- **How it showed:** Three members were restarted on full disks. Each had itself removed, erased its files, and could not make new ones. With room again, the group stayed down.
- **Cause:** Every error from opening the folder counted as damage, and so did a failed start of etcd and the panic with which etcd meets a failed write.
- **Fix:** An error of the machine (no room, no permission, no memory, a read-only disk) says nothing about the files: `disk.Hindered`. On one, at any of those places, the member ends with a clear error and no crash record. Before it asks to be replaced, for any reason, it checks that a second database would fit. We also looked at a folder of another cluster of the same name. Its log has another history, so it never votes with this group's, and it is set aside. Setting aside could replace an earlier folder of that history, and no longer does.
- **Test:** `TestMembersKeepTheirSoundLogsWhileTheirDisksAreFull`, `TestAMemberWhoseDiskFillsWhileItRunsKeepsItsFiles` and `TestAMemberErasesNothingUntilANewCopyFits` in internal/meta/room_test.go; `TestFilesOfAnotherHistoryAreNeverErased` in internal/meta/disk.
- **Cost:** A damaged member whose disk has less free space than its database takes stays down until an operator makes room or empties its folder. docs/metadata.md has always asked for that much.
- **Tried to break it:** A second engineer, who wrote none of it, put each member on a file system of 200 MB and filled three or all five under writes. Every acknowledged key stayed, and the group came back by itself. They found that a full disk tears the log's last record, and that a repair which failed for lack of room still counted as damage. That is mended: `TestATornLogIsNotDamagedWhileThereIsNoRoomToRepairIt`.
