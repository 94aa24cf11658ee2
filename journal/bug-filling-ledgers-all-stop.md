# Ledgers that filled up all stopped, and a compaction could fill any disk

**Fixed.** With a `capacity` of 120 MiB on disks of 128 MiB, most ledgers ended while the status showed 67%.

- **Found by:** testing the reclaiming of space, with long keys and headers.
- **Cause:** [Pebble's working room was not counted](bug-small-ledgers-die-full.md). Besides, a ledger past 90% compacted its whole store in one call. Pebble frees a compaction's old tables only at its end, and splits one only where no table straddles the cut.
- **Fix:** as there. The store is compacted in slices of a 64th of the room, and of 256 MiB at most.
- **Wrong guess:** the first test wrote its keys in order, and passed without the fix. It takes scattered keys.
- **Cost:** the slices are compacted one after another, so deleted rows give their room back more slowly.
- **Test:** `TestCompactingEverythingNeedsNoRoomForASecondCopy`, in `ledger/lsm`.
- **How it was attacked:** it was [read and tried with the other fixes of outages](attacks-on-0-2-1.md#on-the-fixes).
