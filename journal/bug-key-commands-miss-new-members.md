# From an older `pki` folder, commands on keys and buckets did not find the catalog

**Fixed.** If all of a catalog group's members had been replaced since `pki/trust` was copied, `regrow key revoke` and its like failed, and said that the members were down.

- **Found by:** a tester of the operator's tools.
- **Cause:** those commands need no cluster map, and so never asked for the latest topology.
- **Fix:** when the first attempt finds no catalog, they ask the healers and nodes for it, and begin again if it is later.
- **Test:** `TestACommandOnKeysFindsTheCatalogFromAnOlderFolder` in test/apply_test.go.
- **Tried to break it:** A second tester read the change, and saw on real processes that `key list` still ends when the catalog is down. No members were replaced. Its test fails without the fix.
- **Cost:** a few seconds more when the catalog is down.
