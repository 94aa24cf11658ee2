# Replacing the authorities finished an upgrade

**Fixed.** Afterwards 0.2.0 was shut out, although nobody had run `regrow upgrade finish`.

- **Found by** following [a lead](attacks-on-0-2-1.md) with a test of `regrow init`.
- **Cause:** a new authority's first topology had the newest format, as a new cluster's does.
- **Fix:** the procedure leaves the old topology in `pki/trust`, and `init` keeps its format.
- **Test:** `TestNewAuthoritiesFinishNoUpgrade` in cmd/regrow.
- **Cost:** none.
