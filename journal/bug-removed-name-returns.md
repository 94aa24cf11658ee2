# From an older `pki` folder, `apply` accepted a name that had been removed

**Fixed.** Removing a name revokes its certificate, so `apply` refuses to add it again. But it knew only the names for which its own folder had a certificate. A copy from before the name was first added accepted it, and the stolen certificate worked again.

- **Found by:** a tester of the operator's tools.
- **Fix:** `apply` ends the text that it signs with a comment, which lists every name that has been removed. It takes those from the last edition, whatever the operator's file says. So they outlast a folder and the map, and no certificate can change them.
- **First attempt:** a record for each beside the cluster map. Those were lost with the map.
- **What remains:** 0.1.0 recorded no names, so only the folder that issued their certificates knows those that it removed, until a change is applied from there. Its `apply` also [drops the list](bug-old-apply-drops-removed-names.md), as a lab's `add-node` and `remove-node` do.
- **Tried to break it:** A second tester found, on real processes, that the comment made a cluster file in UTF-16 unreadable after it was in the map. No site had a leading healer then, and no `apply` could replace it. `apply` now parses what it has signed first: `TestNoTopologyIsAppliedThatCannotBeRead`. Run again, it was refused and did no harm.
  The list outlasted an unchanged file, files with such a comment of their own, `--offline`, an older folder, restores with and without a backup, and processes of 0.1.0 in one site. After 0.1.0's `apply` of the unchanged file, a dry run from an older folder accepted the name again, in both of two runs.
- **Test:** `TestARemovedNameIsRefusedFromAnOlderFolderToo` in test/apply_test.go.
- **Tried to break it:** On real processes, another tester found that the first attempt refused the name from an older folder.
- **Cost:** the topology grows by each name, about 13 kB a year at three deaths a day, of the 1 MiB that it may have.
