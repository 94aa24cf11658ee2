# A lost site had no problem of its own in the status's JSON

**Fixed.** The status was not healthy, but no entry of `problems` had the site as its subject.

- **Found by** a test on real processes.
- **Cause:** there were problems only for a site that had lost its gateways or its healers, and not both.
- **Fix:** the warning `site-out`.
- **Test:** `TestALostSiteHasAProblemOfItsOwn` in test/sim/status.
- **Cost:** none.
