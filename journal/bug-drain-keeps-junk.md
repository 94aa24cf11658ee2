# A drain kept a hostile node's junk in the place of a true fragment

**Fixed,** and [one more case](bug-last-copy-in-a-site-is-believed.md) later. A hostile node that took part in a repair or a drain could put junk on its neighbours, with a manifest to match. The drain dropped the true fragment, and the status called the junk sound.

- **Found by:** reading the code, and then a simulation that planted zeros on a drain's targets.
- **Cause:** Within a site, one node's manifest vouched for that node's own bytes. A holder believed its worker, and a worker its first helper.
- **Fix:** A manifest needs a second node's word before a fragment is stored under it. A worker compares those of two helpers, or asks another holder if it has only one. A holder that is sent fragments asks a holder other than the worker, whom the healer's order names.
  Either refuses if no holder that it asks has the same manifest, and one has another. Holders in its own site are asked first.
- **Cost:** One more disk is read for each copied slot, and for each holder that is not its batch's worker. When a whole share is rebuilt or taken over, one more question and a 12-byte hash cross a link for each stripe. A coded repair on the holder itself reads nothing more.
- **Tests:** `TestAWorkerPutsNoJunkOnItsNeighbour` in test/races, and `TestAHelperPutsNoJunkOnItsNeighbour` in test/sim/security. Neither runs real processes.
  They replace a test that planted its junk with a gateway's certificate, in place of a worker's order. A gateway can still do that. It is trusted with all but write-once data, whose bytes a move compares.
- **What a node can still do:** spoil the fragments that it holds itself. It is also believed while no other holder in its site answers with the stripe. Stripes of 0.1.0 [have no proofs](bug-old-stripes-have-no-proofs.md), so junk can match their true manifests.

To compare all bytes before a former holder drops its slot would read both disks again, and do nothing for a repair. It was not built.

`TestThreeSiteWritesAreRecodedToFour` demanded exactly two bytes on the disks for each moved. It now allows the witness's byte of each stripe too, which were 7 beside 5 MB.
