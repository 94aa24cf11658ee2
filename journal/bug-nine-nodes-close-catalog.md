# Nine dead nodes kept every ledger from starting

**Fixed.** After a power cut that nine nodes did not survive, five ledgers with sound disks never started, and every request got 503. `local` tolerates any ten.

- **How it showed:** every process was killed at once, and three sites' holders of one volume of whole copies stayed dead. Repair did not give those nodes up either.
- **Found by:** tests of the ledgers on real processes, with the worst choice of nodes. The random tests never drew it.
- **Cause:** a list of the log needed two sites of every volume that takes it, and any ten nodes can leave two copies in one site. After a restart no holder is verified, so repair wanted more than half of them.
- **Fix:** the holders that answer from their own disks need only be enough to read a file (`stripeio/census/files_witnesses.go`). Repair goes on with two such holders, once the others are dead or in one site that is out (`lastWitnesses` in `healer/core`).
- **What stays:** two sites' word is still needed while two sites are wholly out, which is past the tolerances. A gateway that is cut off has an old map, and its own site may show nothing of the later volumes.
- **The same mistake elsewhere:** a file was *sure* only if two sites listed it, and a survey passes over an unsure file that it cannot read. So one failed read would have lost the log's end. A file is now also sure if its holders outnumber the witnesses that lack it.
- **Tests:** `TestTheWorstTenNodesDoNotSurviveAPowerCut`, on four sites, on three, and with empty ledgers.
- **Cost:** repair may now swap on the word of two holders that are both old copies, with the other ten dead. That is twelve faults. What it leaves behind is salvaged when a former holder returns.
- **A design that was dropped:** to let ledgers with sound logs serve without any list. Five disks that have gone back together look sound, and only the nodes show that.
- **How it was attacked:** it was [read and tried with the other fixes of recovery](attacks-on-0-2-1.md#on-the-fixes).

| who asks | of whole copies it needs | the worst within the tolerances leaves |
|---|---|---|
| a ledger's start, a restore's survey, tidying | one holder on its own disk | two |
| deleting or pruning behind a file | over half of that file's holders; otherwise it is stored again elsewhere | three sites that take writes |
| a repair's swap | one verified holder, or two on their own disks | two |
