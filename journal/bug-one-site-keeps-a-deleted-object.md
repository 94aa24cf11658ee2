# An object that only one site had not freed came back

**Fixed.** With three sites, of which one had freed nothing for days and another was silent, a restore brought a deleted small object back.

- **How it showed:** it was found by reading, and the test reproduces it.
- **Cause:** the delete's verdict was left in one site, and so did not count. The object was left in that site too, and did count, since no more witnesses lacked it than had it.
- **Fix:** a stripe that is in one site only, and that as many witnesses lack, is a leftover too. It is set aside, unless a verdict says that it was committed.
- **Test:** `TestARestoreLeavesDeletedWhatOneSiteHasNotFreed` in test/verdict_freeing_test.go.
- **Cost:** none.
- **Tried to break it:** a second engineer, who had found it and wrote none of the fix, read whether a live object can meet the new rule, and found no way short of verified holders losing it.
