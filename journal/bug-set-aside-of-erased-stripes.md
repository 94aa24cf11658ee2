# A merge could set aside what was just being erased

**Fixed.** `restore --group` could put garbage of a write-once bucket into `regrow-set-aside` while the healers were erasing it, and the status then called those objects unreadable until they were deleted.

- **How it showed:** once, with a grace period of 6 s and a site frozen. No client's data was lost: the three objects were a refused write and the old copies of two recoded ones.
- **Cause:** closing a group stops the healers from deciding to erase, but not the calls that they have already decided on. Any restore could so record a stripe that was about to go.
- **Fix:** a node has a *permit*, a random number that it tells its healer at each poll. The healer notes it before it asks the catalog, and shows it when it has stripes freed. A restore's census comes after the group is closed.
  It changes the permit, and waits for the calls under way. A healer that is refused asks the catalog again. Nothing is stored, since a start changes the permit too.
- **Test:** `TestAMergeSetsNothingAsideThatIsBeingErased` in test/sound_group_test.go, `TestAStripeIsFreedOnlyUnderAPermitFromBeforeTheCatalogWasAsked` in internal/healer/reclaim, and `TestNothingIsFreedUnderAPermitOnceItIsRevoked` in internal/node.
- **Cost:** a field in a poll's answer, in the call that frees and in its answer. 0.1.0 ignores them, so its healers and nodes still have the race. A node whose disk hangs in such a call counts as silent in a restore.
- **Tried to break it:** a second engineer, who wrote none of it, read the order of the steps against the census, a node's restart and 0.1.0 on either side, and found nothing. They found the changed test as strict.

Changed test: the late calls, which the test makes itself, now show the permit from before the merge, as a healer's do. It demanded that nothing be set aside, since those calls always erased.
It now reads back what was set aside, byte for byte.
