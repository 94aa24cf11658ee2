# One node's made-up stripes could fill the catalog

**Fixed.** A node that had been taken over could have repair write any number of tombstones, by listing stripes that nobody wrote. A full catalog group refuses new objects in every site.

- **Found by:** The [review of the security page](security-review.md), by reading. Then shown: in five kinds of loss, each of 20 made-up stripes on one node got a tombstone. Those that are dated in the future are never pruned.
- **Cause:** Repair buried every uncommitted stripe that it skipped, whoever had listed it. So did the comparison before a former holder drops its slot.
- **Fix:** A burial keeps a write from being acknowledged with a stripe that repair has skipped. But a gateway commits only what all holders took. So before repair buries a stripe that at most one node of its site lists, it asks the holders in every site.
  If most lack it and no two have it, it is skipped with no tombstone, once a quorum of the catalog has said that nothing owns it. One that is behind the floor needs no tombstone either.
  A former holder's stripes must still be buried, since a [forged move](bug-forged-swap-erases.md) leaves them on no holder. There each node gets 4,096 burials in a grace period. Beyond that its slot is kept, with a warning in the log.
- **Test:** `TestOneNodesMadeUpStripesMakeNoTombstones` in test/junk_test.go, also run on real processes. `TestARepairBuriesWhatItSkipsUnlessThatIsOneNodesWord` and `TestMadeUpStripesOnAStrayMakeFewTombstones` in internal/healer/reclaim,
  and `TestAppraiseBuriesNothingAndMissesNoCommit` in internal/meta/catalog.
- **Cost:** Such a stripe takes a question to each site and a read of the catalog's quorum, in place of a write. A site's own healer may now call `inspect`, as those of other sites could. A gateway of 0.1.0 refuses that, and the stripe is buried as before.
  If all holders but one lose a stripe while its PUT is still going, which is far beyond the tolerance, the PUT is no longer refused. That was already so if all of them lost it.
- **Tried to break it:** A second engineer, who wrote none of it, ran slow, torn and small PUTs and deletes on real processes, while nodes were destroyed, paused and killed, and sites cut off.
  All 600 objects that were kept were right and had all their fragments. They ran no hostile node.
- **What remains:** All of this is by reading.
  - The quarantine buries what it erases: at most 262,144 such stripes for each site in a grace period.
  - Repair still buries them while half of a volume's holders do not answer.
  - A site that has no verified holder of a volume of whole copies takes a well-formed made-up copy for a slow write, and rebuilds it. Several nodes then have it.
  - A list that never ends held up repair and the audit. That is [mended](bug-endless-list-holds-up-repair.md), which also bounds the last two in each pass, unless the repair cannot do without that node.

Changed test: `TestEachEndpointOpensForItsRolesAlone` lists the site's own healer for `inspect`. `TestNothingIsDeadOnTheWordOfACatalogThatIsBehind` passes a volume in place of its id, and the stand-in for a site answers the new question. A second person found them as strict.
