# Most ledgers were damaged at once, and had no room to reload

**Fixed.** If most of the ledgers had damaged stores, and their disks had no room for a second one, they did not load the catalog by themselves. Nothing was lost.

- **How it showed:** all five had rotten stores of about 70 MiB on disks of 128 MiB. Each kept trying, and failed with "no space left on device".
- **Found by:** the case of [a ledger that filled its own disk](bug-ledger-fills-its-disk-and-never-starts.md), run on all five after that fix.
- **Cause:** a ledger keeps its own folder until what replaces it has loaded, since that may be the last copy of something. It gave the folder up early only while a majority served.
- **Fix:** it also does so once it has read the newest checkpoint and all the log after that, keeping nothing (`Survey.Rehearse`).
- **Tests:** `TestAllLedgersReloadWithNoRoomForTwoStores` and `TestALedgerWithNoRoomKeepsItsFolderWhileTheArchiveCannotBeRead`. The case on real processes was not run again.
- **Cost:** such a ledger reads the archive twice. Reading cannot show that a store was sound when it was saved. If it was not, the older checkpoint is what is left.
