# The only witness had its own junk believed

**Fixed.** If one hostile node was a stripe's only holder outside one honest site, it could have that site left out of a repair, and its own junk copied.

- **How it showed:** Site a lost its copies of a small object. Site c had three true ones, and only one more holder answered, which had zeros. Site a was rebuilt with zeros.
- **Cause:** The hostile node denied the true manifest, so the repair was tried without site c. A helper that was left out was no witness either, so nobody denied the forged one.
- **Fix:** Helpers that are left out are still asked for their manifests. One holder's denial does not outweigh two holders in the giver's site. Every holder of a whole copy may be asked, where it was three in a site.
- **Test:** `TestTheOnlyWitnessCannotHaveItsOwnJunkBelieved` in test/junk_test.go.
- **Cost:** If just two holders are left, in two sites, and they disagree, neither is copied to a third. Both are kept, and a read tells the true one by its tags.
- **Tried to break it:** A second engineer, who wrote none of it, read the change, and found nothing.
