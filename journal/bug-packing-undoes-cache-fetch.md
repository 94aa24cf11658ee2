# Packing undoes `cache fetch`

**Open.** If objects are packed while `regrow cache fetch --for` holds them, their next read crosses the links. Every answer is right.

- **Found by:** testing on real processes.
- **Cause:** the cache holds blocks of stripes, and packing moves objects to a new stripe. Only the cache knows of a hold, and nothing is held for whole copies, which the site has anyway. By reading, recoding does the same.
- **Test:** `TestWhatWasFetchedStaysInTheSiteWhenItIsPacked` in test/sim/pack, marked as expected to fail.
- **What a fix needs:** a record of each hold's prefix, site and end, by which the packer would have the new stripe fetched. That is a new format, and was not tried.
