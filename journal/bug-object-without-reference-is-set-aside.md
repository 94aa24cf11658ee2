# An old object that has lost its reference too may be set aside

**Open.** If an object loses both its record and its reference, and is older than the keys' own marks, only the shared cells can vouch for it. Another key's delete then has it come back in `regrow-set-aside`. No bytes are lost.

- **Found by** working out the limits of [the keys' own marks](bug-neighbours-delete-sets-object-aside.md).
- **Cause:** the catalog then has no trace of the object. It looks like a failed write whose key a client has since written and deleted.
- **Test:** `TestAnOldObjectNeedsNoReferenceToGetItsKey` in meta/catalog.
- **What a fix needs:** marks that are kept for ever, or a complete list of every node's stripes before each mark goes. No fix was built.
