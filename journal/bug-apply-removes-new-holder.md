# `apply` could remove nodes that had just been given slots

**Fixed.** A node that got its first slot between the last review and the change was removed with it. If a volume was opened on many such nodes just then, and took a write, that write was out of reach.

- **Found by:** reading. It was [left alone](suspicions-metadata.md) at first, since a change that is conditional on every volume would never go through during a repair.
- **Cause:** the change was conditional on other operators' changes, and not on the healers'.
- **Fix:** `apply` looks at the holders once more in the map that it changes, and the change is conditional on no volume having been opened since. A volume that is opened later reaches each gateway after the new topology, so it takes no write on such a node.
- **What remains:** a move that ends within that last round trip. Its slot is rebuilt, as for a node that has died.
- **Test:** `TestANodeThatGetsSlotsAfterTheReviewIsNotRemoved` in test/apply_test.go. It does not force a volume into that round trip.
- **Tried to break it:** A second tester read the change, and ran nothing on real processes. Its test fails without the fix.
- **Cost:** `apply` may ask to be run again.
