# The `apply` of 0.1.0 drops the list of removed names

**Fixed.** If 0.1.0's `regrow apply` is used after 0.1.1's has removed a process, it drops the list of removed names. A copy of `pki` that never had that certificate then accepts the name again, and a stolen certificate would work.

- **Found by:** a tester of [the fix that added the list](bug-removed-name-returns.md), on real processes, with a cluster file that had not changed.
- **Cause:** the list is a comment in the signed text, and 0.1.0 signs the operator's file as it is.
- **What was mended:** `apply` now also lists each name for which its own folder has a certificate, and which the topology lacks. So the next change from the folder that issued them puts the list back, with the names that 0.1.0 itself removed: `TestTheIssuingFolderPutsBackTheRemovedNames` in test/apply_test.go.
- **Until it is fixed:** after an `apply` with 0.1.0, add names only from the folder that issued the certificates, until 0.1.1 has applied a change from there. A new comment in the file is change enough.
- **Why it stayed open in 0.1.1:** it takes a new stored record. The map, the processes and `pki/trust` keep only the latest edition, so the other folder sees just what it would if the editions between had changed a setting. etcd's history lasts half an hour at most, and backups may not have met the name.
- **Weighed and dropped:** Processes could refuse an edition that drops names, but those of 0.1.0 would take it, and the cluster would run two topologies. Members could refuse to store one, but not those of 0.1.0, nor your own etcd, nor with `--offline`.
- **Fix to try:** keep a record of each name beside the cluster map as well, as the first attempt did, and go by both. Only a loss of the map together with such an apply would then forget one.
- **Fix:** 0.2.0 [refuses the processes and commands of earlier releases](formats-that-grow.md), at its own ports and at its etcd members'.
- **Test:** `TestAReleaseBeforeFormatsIsRefusedInWordsThatItShows` in internal/rpc/wire, and `TestAMemberServesOnlyClientsOfItsFormats` in internal/meta. The marked test signed an edition as the old command does and put it in the map itself, which that command can no longer do, online or offline.
- **Tried to break it:** A second tester, on real processes, removed four members with 0.1.0 and then four with 0.1.1, from the issuing folder. The list then had those eight names and no other.
