# Another key's delete keeps a lost object from its own key

**Open.** In a cluster that deletes steadily, `restore --lost-objects` brings most objects back in `regrow-set-aside`. No bytes are lost, but their keys stay 404 until an operator copies them back.

- **Found by** a review of the search. A unit test shows it with one delete.
- **Cause:** a delete dates one of 65,536 cells, which keys share. About 45,000 deletes after a write make it as likely as not that its cell is later.
- **Test:** `TestALostObjectGetsItsKeyWhateverElseWasDeleted` in meta/catalog.

No fix was built. These were worked through on paper:

| design | why not |
|---|---|
| An exact mark for each deleted key, kept for ever | The catalog would grow with every delete, and a full one could not be emptied. |
| Exact marks that are pruned by age | They vouch only for objects that are younger than the oldest mark. In an archive few are, and each delete would pay for a row. |
| Exact marks, pruned once every site's audit has passed them | The audit does not see [an ownerless run in a shared stripe](bug-lost-object-in-a-pack-is-unnamed.md), which can outlast any number of audits. Its key's mark would go, and the search would then undo that delete. |
| Trust a reference that has outlived its record | It does not show that a client wrote and deleted the key after the loss. |

The third is the way, once the audit accounts for each run of a shared stripe.
