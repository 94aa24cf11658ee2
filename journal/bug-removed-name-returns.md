# From an older `pki` folder, `apply` accepted a name that had been removed

**Fixed.** Removing a name revokes its certificate, so `apply` refuses to add it again. But it knew only the names for which its own folder had a certificate. A copy from before the name was first added accepted it, and the stolen certificate worked again.

- **Found by:** a tester of the operator's tools.
- **Fix:** `apply` ends the text that it signs with a comment, which lists every name that has been removed. It takes those from the last edition, whatever the operator's file says. So they outlast a folder and the map, and no certificate can change them.
- **First attempt:** a record for each beside the cluster map. Those were lost with the map.
- **What remains:** 0.1.0 recorded no names, so only the folder that issued their certificates knows those that it removed. Its `apply` also drops the list, as a lab's `add-node` and `remove-node` do.
- **Tried to break it:** a tester found, by reading, that the comment made a cluster file in UTF-16 unreadable after it was in the map. `apply` now parses what it has signed first: `TestNoTopologyIsAppliedThatCannotBeRead`.
- **Test:** `TestARemovedNameIsRefusedFromAnOlderFolderToo` in test/apply_test.go.
- **Tried to break it:** On real processes, a second tester found that the first attempt refused the name from an older folder. The fix that replaced it was only read: an `apply` by 0.1.0 of a file without the comment would drop the list.
- **Cost:** the topology grows by each name, about 13 kB a year at three deaths a day, of the 1 MiB that it may have.
