# The status does not name an unpacked object that lost its record and its reference

**Open.** Of ten such objects, written together with others, it named one. Their data is kept while others use their stripes.

- **Found by:** reading what [an earlier fix](bug-lost-object-in-a-pack-is-unnamed.md) left, and then a simulation.
- **Cause:** the job `references` names only a run that has a reference or that a packer wrote. Any other looks like a write whose gateway died.
- **Test:** `TestTheStatusNamesAnUnpackedObjectThatLostItsReferenceToo` in test/sim/pack, marked as expected to fail.
- **Fix:** none has been tried.
