# A stripe of 64 MiB was never served from the site's cache

**Fixed.** Whole reads of an object or part of 64 MiB crossed the links again although the site's cache had them. The bytes were right.

- **How it showed:** 45 MB crossed for each such read, and the cache's sound owner was shunned for 1.5 s.
- **Cause:** with its blocks' checksums such a stripe is 16 KiB more than a message could carry.
- **Fix:** a message may carry 65 MiB.
- **Test:** `TestAFullStripeIsSharedThroughTheCacheLikeAnyOther` in test/cache_test.go.
- **Cost:** none. A gateway of 0.1.0 still refuses such an answer, and reads round it.
- **Tried to break it:** A second engineer, who wrote none of it, read the change against its cause, and found nothing.
