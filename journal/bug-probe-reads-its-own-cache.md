# A disk that failed every read was called healthy

**Fixed.** A disk that took writes but failed every read was never called failed, and each fragment asked of it was erased as rot.

- **How it showed:** in a test that models the page cache, the store reported no failure, and had lost the fragment when the fault passed.
- **Cause:** the probe read back the page that it had just written, and the page cache answered.
- **Fix:** the probe drops the page from the cache first.
- **Test:** `TestADiskThatFailsEveryReadHasFailedAndLosesNothing` in internal/node/store/judge_test.go.
- **Cost:** one more access for each probe that writes. Those are made only after an error.
- **Tried to break it:** A second engineer, who wrote none of it, traced every way in which a fragment is given up, and looked for sound disks that are taken for broken. Nothing was found.
