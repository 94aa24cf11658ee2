# A merge can set aside what is just being erased

**Open.** `restore --group` can put garbage of a write-once bucket into `regrow-set-aside` while the healers are erasing it, and the status then calls those objects unreadable until they are deleted.

- **How it showed:** once, with a grace period of 6 s and a site frozen. No client's data was lost: the three objects were a refused write and the old copies of two recoded ones.
- **Cause:** such a merge distrusts the releases of write-once buckets, since they may be forged. Pausing the group stops the healers from deciding to erase, but not the calls that they have already decided on.
  It takes a merge in the very seconds in which a grace period ends in two sites.
- **Test:** `TestAMergeSetsNothingAsideThatIsBeingErased` in test/bug_set_aside_of_erased_stripes_test.go, marked as expected to fail. It makes the late calls itself. We could not get healers to.
- **Fix to try:** have nodes refuse to free under a token from before the pause, as they refuse writes under an old epoch. Waiting before the listing only narrows the window.
  To trust the release would let a stolen certificate erase locked data.
