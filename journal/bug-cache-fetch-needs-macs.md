# With a site out, data without usable MACs could not be fetched into the cache

**Fixed.** `regrow cache fetch` failed for [such data](bug-new-root-key-drops-macs.md), although a GET of it worked.

- **How it showed:** In a simulation, after a new first S3 key and with one site cut off, it said that too few holders were left to confirm a stripe.
- **Found by:** reading the code, and then that test.
- **Cause:** The request named only an extent, so the gateway had no MD5 to fall back on.
- **Fix:** It also names the key and the offset. A gateway that cannot confirm the extent looks the object up, and verifies it as a GET does.
- **Test:** `TestDataWithoutMACsIsFetchedIntoTheCacheWhileASiteIsOut` in test/sim/security, beside a node that has forged its fragment.
- **Cost:** Each gateway that caches some of such an object first reads all that its MD5 covers.
