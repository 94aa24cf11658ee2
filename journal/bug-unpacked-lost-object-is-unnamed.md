# The status did not name an unpacked object that lost its record and its reference

**Fixed.** Of ten such objects, written together with others, it named one. Their data is kept while others use their stripes.

- **Found by:** reading what [an earlier fix](bug-lost-object-in-a-pack-is-unnamed.md) left, and then a simulation.
- **Cause:** the job `references` named only a run that had a reference or that a packer wrote. Any other looks like a write whose gateway died.
- **Fix:** it names those too once `abandon_after` has passed, as the quarantine does. `regrow reclaim resume` ends the warning about those that are named.
- **Tests:** `TestTheStatusNamesAnUnpackedObjectThatLostItsReferenceToo` and `TestResumingEndsTheWarningAboutRunsThatNobodyWants` in test/sim/pack.
- **Cost:** a dead gateway's small writes raise the warning before their stripe is packed, and again in the quarantine. The map keeps the last 2,000 that were dismissed, and a rebuilt one forgets them.
