# A site's only healer or gateway could veto its own removal

**Fixed.** A thief who had a site's only healer or gateway could keep its certificate from being revoked, except by replacing the authorities, which is an outage.

- **How it showed:** with a forged stamp in the cluster map, the `regrow apply` that replaces the stolen process was refused, also with `--offline`.
- **Found by:** a reviewer of [an earlier fix](bug-stolen-server-vetoes-removal.md), by reading.
- **Cause:** `apply` wants the successor to run before the last one goes, and no process starts on a spoilt map. The map cannot be restored for good while the thief can still write to it.
- **Fix:** `--abandon`, which says that a node is stolen or lost, now takes a gateway or a healer too. `apply` then does not wait for its successor, and says what is left to do by hand.
- **Test:** `TestASitesOnlyServerIsRemovedAlthoughItForgesTheStamp` in test/apply_test.go.
- **Tried to break it:** a tester of the core, by reading only, and found nothing. Nobody has run the whole procedure, with the successor's start, on real processes.
- **Cost:** with no healer left, nothing tells that site's machines of the change. They take the thief's certificate until `pki/trust` is copied to them and they are restarted. So run two healers in each site.
