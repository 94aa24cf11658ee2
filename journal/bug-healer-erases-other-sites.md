# One healer's forged records have other sites erase data

**Open.** Whoever has one healer's certificate can have every site erase the objects of ordinary buckets in seconds, with no warning.

- **How it showed:** with the embedded etcd, a healer's certificate writes a stripe's tombstone or deletes its reference, and logs its release. All sites free it, and a GET gets 503.
  Or it rewrites a volume's record without one of its sites, and that site drops its live fragments.
- **Cause:** healers may write references, a tombstone is believed even while the object still lists the stripe, and a site drops a slot that the record gives it no holder for.
- **Fix:** not made. Keep healers from writing what says that a stripe is in use, let a live reference outweigh a tombstone, and keep live stripes that have no other holder in the site.
- **Test:** `TestAHealersForgedDeathsEraseNoObject` and `TestAForgedVolumeErasesNoOtherSite` in test/bug_healer_erases_other_sites_test.go.
- **Cost:** none so far.
