# A healer's certificate could undo a burial

**Fixed.** Whoever had one healer's certificate could have the stripes of a write that was under way freed in every site, and then let the write commit, so that the object could not be read.

- **How it showed:** In the catalog: a stripe was buried, the healer's certificate deleted or shortened the tombstone, and the commit succeeded. By reading, stored objects were open to it too, by forging a volume so that gateways recode it.
- **Cause:** Only the tombstone keeps a buried stripe from being committed, and healers could write tombstones freely.
- **Fix:** The members let a healer delete no mark, and put only a tombstone that lists all that the old one does. The put must be conditional on the key's being unchanged since a revision that the member has applied, so the value that it was judged against is the one that it replaces. Burials have always had that form.
- **Test:** `TestAHealerCannotUndoABurial` in test/stolen_healer_test.go.
- **Cost:** A local read for each burial. No format changes.
- **Not covered:** Your own etcd, which checks no roles.
- **Tried to break it:** A second engineer, who wrote none of it, went by reading through nested and repeated puts, racing burials, a lagging member and leases. None shrinks a tombstone, and space still comes back.
