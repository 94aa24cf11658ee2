# A half-stored coded segment keeps empty ledgers closed while nodes are out

**Fixed.** It is no longer a case of its own. Empty ledgers wait for [any silent holder](absence-is-no-proof.md), and a plain `regrow restore` opens them, with no loss to accept. The test is now `TestARestoreOpensBesideATornCodedSegmentWithoutOneSitesNodes`. The rest of this entry is from before the fix.

It takes `copies_up_to: 0`. All ledgers lose their disks while their last segment is on too few nodes to be read, and so many holders are out that those could make up the rest. Nothing acknowledged is lost, and that may be within the tolerances, but the catalog stays closed.

- **Found by:** working out the cost of [the fix for coded deposits](bug-deposit-is-undone.md), and then a simulation. That fix causes it, and is kept, since the bug before gave a wrong answer.
- **Cause:** such a segment gives the same lists as a deposit that reads have shown. A ledger that has kept its disk, but lacks those entries, waits too unless the others serve or store them again.
- **What to do:** start those nodes. If they are lost, run [`regrow restore --accept-loss`](../docs/lost-log.md).
- **Test:** `TestEmptyLedgersOpenBesideATornCodedSegmentWithoutOneSitesNodes` in `test/sim/ledger`, which is marked as expected to fail.
- **What it would take:** a deposit's name must say that it is one. That is a change of format.
