# Objects were called unreadable while their spares' nodes were only absent

**Fixed.** A site, a rack and a node were erased while another rack, which had the spares, was switched off. `regrow check` and the status called most objects unreadable, on which an operator may give them up. All read again once the rack was on.

- **Found by:** a tester (a model), on real processes.
- **Cause:** the search for spares allowed for a silent site, but took a silent node for one that has none.
- **Fix:** the site says whether any node outside the volume was silent, and the objects are then unreachable. A gateway of 0.3.0 does not say so.
- **Cost:** objects that really are lost stay unreachable until such nodes answer or are removed, as with a dead holder.
- **Test:** `TestANodeThatIsSilentMayHaveAnySpare` in internal/check.
