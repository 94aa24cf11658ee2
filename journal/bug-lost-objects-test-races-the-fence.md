# The test of a few lost objects raced the fence

**Fixed.** `TestAFewLostObjectsAreNamedAndBroughtBack` failed now and then. Real clusters were not affected.

- **How it showed:** the lost objects were never named, and the catalog group was fenced.
- **Found by:** the author of [a fix beside it](bug-tombstone-skips-quarantine.md), in one run of the neighbouring tests.
- **Cause:** the test is of a loss that the fence cannot see, and restarted the gateways so that they would forget their receipts. But receipts have since been kept over a restart.
  So the group was fenced in every run (4 of 4 that were looked at), and the test passed only if all the objects were quarantined first.
- **Fix:** the test removes the receipts while the gateways are down, as its neighbours do.
- **Cost:** none.
- **Checked:** a second person read the change, and found the test as strict.

Changed test: only that step. It demands the same, and now shows it with no help from the fence, as its comment says.
