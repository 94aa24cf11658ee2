# Deletes during a drain of several nodes looked like lost objects

**Fixed.** With no fault at all, the status could name deleted objects as lost, advise a restore, and stop the erasing. No release had this.

- **How it showed:** 1,500 objects were deleted while 6 of a site's 12 nodes were drained. 624 stripes went into quarantine with both warnings, and 386 stayed on the new nodes.
- **Found by:** a tester of the core, on real processes, while attacking [the fix that caused it](bug-tombstone-skips-quarantine.md).
- **Cause:** that fix takes a stripe with a tombstone for lost if most of the site's nodes have it. But a delete is carried out on a moving slot's new node only, and the move may then copy the stripe there again.
- **Fix:** the leader remembers what the log released while most of a volume's slots were moving, and frees that as it did before. For any other such stripe it asks the other sites. It warns only if they have it too, and otherwise quarantines it with no warning.
- **Test:** `TestDeletesDuringADrainOfManyNodesDoNotLookLost` in test/reclaim_test.go.
- **Tried to break it:** the same tester, on real processes, once each. A drain of 8 nodes under deletes gave no warning, and left one stripe in quarantine. Five nodes destroyed under deletes left none.
- **Later:** such stripes are now [freed on the old nodes too](bug-missed-deletes-look-lost.md).
- **Cost:** the leader remembers 262,144 stripes, and its successor none. The space of any others comes back after `grace_period`, and not at the next audit. A thief who also forged the map could keep the warning from being raised, which is [mended](bug-forged-moves-hide-lost-objects.md).
