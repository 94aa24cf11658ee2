# Replacing the authorities finished an upgrade

**Fixed.** Afterwards 0.2.0 was shut out, although nobody had run `regrow upgrade finish`.

- **Found by** following [a lead](attacks-on-0-2-1.md) with a test of `regrow init`.
- **Cause:** a new authority's first topology had the newest format, as a new cluster's does.
- **Fix:** the procedure leaves the old topology in `pki/trust`, and `init` keeps its format.
  0.2.0's manual said to remove all of `pki/trust`. Then the old certificates in `pki/identity` show that the cluster is not new, so `init` writes nothing, and asks for that file from any machine.
- **Not chosen:** to guess the oldest format. That would take a finished cluster back, and turn its protections off unseen.
- **Tests:** `TestNewAuthoritiesFinishNoUpgrade` and `TestInitAsksForTheOldTopologyIfAllOfTrustWasRemoved` in cmd/regrow. The second also repeats a first `init` that was broken off.
- **Cost:** whoever follows the old manual has to copy one file. A folder that has lost its identities too looks like a new cluster's, and is taken for one.
