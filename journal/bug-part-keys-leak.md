# A large object's part keys stayed for ever

**Fixed.** If a gateway died just after replacing a large object that it had not expected, that object's part keys stayed in the catalog for ever.

- **How it showed:** A month after such a replacement, with its stripes freed, the keys were still there.
- **Cause:** Only an entry in the log of releases leads to those keys, and that entry was never made.
- **Fix:** When pruning forgets the reference of a part whose upload and object are both gone, it logs the upload. A day later the keys are deleted, as after
  any delete. That deletion now first checks that no part is in use, so a wrong or forged entry removes nothing.
- **Test:** `TestThePartsOfALargeObjectGoAlthoughItsReplacementWasNeverLogged` and `TestAnEntryInTheLogDeletesNoPartThatIsInUse` in
  internal/meta/catalog/prune_test.go.
- **Cost:** An aborted upload may be logged twice. Pruning reads the references of its parts, from its own site's member.
- **Tried to break it:** A second engineer, who wrote none of it, went through forged entries, objects that were set aside or recoded, and a restore in between.
  None deletes a part in use.
  A third found that a forged entry for an open upload could delete parts that were replaced and completed during the check. The deletion now requires that no part has been written since.
