# An old attempt revived a deleted key

**Fixed.** A write whose gateway had died before its commit became current in a restore, although the key had since been written again and deleted.

- **How it showed:** in a merge into a sound group, and after a rollback that lost only what came minutes later.
- **Cause:** every whole write without a reference counted as lost, however old.
- **Fix:** the group's references say which keys it has committed. In a sound group, an attempt on any such key is set aside. In one that has gone back, it is if it had been abandoned
  before the last confirmed token, and a later write of the key was committed. A slow PUT that kept renewing is not abandoned.
- **Test:** `TestARestoreKeepsAKeyDeletedThatItsGroupKnowsAsDeleted` in test/sound_group_test.go.
- **Cost:** a merge that finds such attempts also reads the references.
- **Later on:** a group forgets a deleted version's reference after about six hours. The delete's verdict then [keeps the key deleted](bug-deletes-return.md), since it outlasts the attempt.
- **Tried to break it:** a second engineer, who wrote none of it, read it against slow PUTs that renew and recoded copies, and found nothing.
