# Most ledgers are damaged at once, and have no room to reload

**Open.** If most of the ledgers have damaged stores, and their disks have no room for a second one, they do not load the catalog by themselves. Nothing is lost, and the status names the cause.

- **How it showed:** all five had rotten stores of about 70 MiB on disks of 128 MiB. Each kept trying, and failed with "no space left on device".
- **Found by:** the case of [a ledger that filled its own disk](bug-ledger-fills-its-disk-and-never-starts.md), run on all five after that fix.
- **Cause:** a ledger keeps its own folder until what replaces it has loaded, since that may be the last copy of something. It gives the folder up early only while a majority serve.
- **Way out:** stop the ledgers, move their folders to another disk, and start them on empty ones. With all five folders emptied, the case holds.
- **Test:** `TestAllLedgersReloadWithNoRoomForTwoStores` in `internal/ledger`.
- **What a fix needs:** proof, without room to load it, that the archive's checkpoint and log can all be read. To erase the folder without that could lose data. No fix was tried.
