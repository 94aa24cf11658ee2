# Another key's delete kept a lost object from its own key

**Fixed.** In a cluster that deleted steadily, `restore --lost-objects` brought most objects back in `regrow-set-aside`. Their keys stayed 404 until an operator copied them back.

- **Found by** a review of the search. A unit test shows it with one delete.
- **Cause:** a delete dated one of 65,536 cells, which keys share. About 45,000 deletes after a write made it as likely as not that its cell was later.
- **Fix:** each delete, abort and refusal also dates a mark of the key's own, in the same transaction. The job `references` removes a mark only after it has gone through all references, and found none of that key without an owner (`meta/catalog/account.go`).
  So a lost object's reference keeps its key's mark for as long as it is needed. In an upgraded cluster, the first pass presumes a delete for each reference that has no owner then.
  In a full catalog, the delete of an absent key dates a third set of shared cells, so that it adds no rows without end.
- **Tests:** `TestALostObjectGetsItsKeyWhateverElseWasDeleted`, and the others in meta/catalog/account_test.go.
- **How it was attacked:** those tests try to undo a delete that came after the loss, behind a pass, before the upgrade, and in a full catalog. The scripts that had shown four earlier faults of the search on real processes still hold.
- **Cost:** a row of 21 bytes for each deleted key, for a day and up to a pass more. One gateway reads every reference and its record from its own site's ledger, and rests for `audit_every` between passes. The marks begin with `regrow upgrade finish`.
- **Left:** [an old object that has lost its reference too](bug-object-without-reference-is-set-aside.md).

| design | why not |
|---|---|
| Marks that are kept for ever | The catalog would grow with every delete. |
| Marks that are pruned by age | They vouch only for objects that are younger than the oldest mark. In an archive few are. |
| Marks that are pruned once every site's audit has passed them | An audit may skip silent nodes, and drops what does not fit its lists. That it found nothing is no proof. |
