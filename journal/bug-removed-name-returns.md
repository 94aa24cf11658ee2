# From an older `pki` folder, `apply` accepted a name that had been removed

**Fixed.** Removing a name revokes its certificate, so `apply` refuses to add it again. But it knew only the names for which its own folder had a certificate. A copy from before the name was first added accepted it, and the stolen certificate worked again.

- **Found by:** a tester of the operator's tools.
- **Fix:** `apply` leaves a record beside the cluster map for each name that it removes, and asks for those of the names that it adds.
- **What remains:** no backup has these records, and 0.1.0 wrote none, nor does `--offline` while the map is down. Then only the folder knows, as before. Putting the names in the signed topology would close that. It changes what is signed, and was not tried.
- **Test:** `TestARemovedNameIsRefusedFromAnOlderFolderToo` in test/apply_test.go.
- **Cost:** a small record for each removed name, for good. A stolen gateway can write them too, and so bar a name, but not one that it cannot guess.
