# A group stayed down after its disks had room again

**Fixed.** Members that had started on full disks called their folders damaged, and went on waiting for a leader after the operator had made room.

- **How it showed:** Every member ran, with a sound folder and with room, and the group had no leader until one was restarted by hand.
- **Cause:** The folder was inspected once, and any error counted as damage.
- **Fix:** A member that lacks room [ends](bug-full-disk-erases-sound-log.md), so its supervisor starts it again. One that found damage inspects again each time that it logs its wait, since an error in reading may pass too.
- **Test:** `TestAGroupComesBackWhenItsFullDisksHaveRoomAgain` in internal/meta/room_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, filled real file systems under running members, with up to 170 restarts in a run. The group came back by itself each time that there was room.
