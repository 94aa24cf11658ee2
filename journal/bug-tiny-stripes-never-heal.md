# A site never got its tiny coded stripes back

**Fixed.** A site on new disks never rebuilt a coded stripe whose parts have one byte, which with `local` is one of up to 1,920 bytes. The status called it lost, and advised deleting sound objects.

- **Found by:** a script that erased a site's nodes in a lab with `copies_up_to: 0`. [Packing](bug-tiny-pack-never-heals.md) makes such stripes too.
- **Cause:** repair compares a manifest from another site with those of other holders. It asks each for one byte, since a node answers a partial cut with only the manifest's fingerprint. But one byte of such a part is all of it. So the whole manifest came, equalled no fingerprint, and the stripe counted as forged.
- **Fix:** `Cut.Whole` and `Cut.Fingerprint` say in one place which form is sent, and the comparison takes either. No other caller asks for manifests with a partial cut. What nodes send is unchanged.
- **Cost:** none.
- **Test:** `TestAnErasedSiteGetsBackStripesOfEverySize` in `test/sim/repair`.
- **How it was attacked:** it was [read and tried with the other fixes of outages](attacks-on-0-2-1.md#on-the-fixes).
