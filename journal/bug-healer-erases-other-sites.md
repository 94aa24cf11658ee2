# One healer's forged records had other sites erase data

**Fixed.** Whoever had one healer's certificate could have every site erase the stored objects of ordinary buckets in seconds, with no warning.

- **How it showed:** With the embedded etcd, a healer's certificate wrote a stripe's tombstone or deleted its reference, and logged its release. All sites freed it. Or it rewrote a volume's record without one of its sites, and that site dropped its live fragments.
- **Cause:** Healers could write references. A tombstone was believed while the object still listed the stripe. A site dropped a slot that the record gave it no holder for.
- **Fix:** The members close references, their bundles and the floor to healers, now that [gateways prune](bug-healer-rewrites-parts.md). A stripe that its owner lists is alive, whatever a tombstone says. A site keeps a slot with live stripes that has no holder in it.
- **Test:** `TestAHealersForgedDeathsEraseNoObject` and `TestAForgedVolumeErasesNoOtherSite` in test/stolen_healer_test.go; `TestWhatAHealerCanForgeOutweighsNoOwner` in internal/meta/catalog.
- **Cost:** None. It holds once the members and the healers are upgraded.
- **Not covered:** Your own etcd, which checks no roles.
- **Tried to break it:** A second engineer, who wrote none of it, swapped every slot's holder back and forth to race the drops, forced a recoding into the thief's own site, and went through the keys that are still open. Nothing was erased. They saw that [undoing a burial](bug-healer-lifts-tombstone.md) reached stored objects too, which is mended.
