# Two outages that time alone would have brought

**Fixed.** Both were found by working out what breaks first on the way to 10 billion objects.

- **Deleted keys filled every ledger's memory.** Ledgers kept all rows under `N` in memory, and each deleted key has a mark there for days. That was 294 bytes of heap a key, so eight hours at 2,000 deletes a second. `BusiestSpaces` now names the bounded prefixes one by one.
  In one run on real processes, a restarted ledger had 25 MB before 297,000 deletes and 54 MB after. Without the fix it had 21 and 291 MB.
  Test: `TestDeletedKeysLeaveOnlyTheirCellsInMemory`.
- **A large catalog's checkpoints stopped changes.** The limit of 300,000 files counted checkpoints' pieces, which no tidying can delete. Two checkpoints of 0.5 to 1.4 TB reach it. Only segments count now, also among the files that are yet to be listed, or storing one large checkpoint would do the same.
  Tests: `TestOnlySegmentsUseUpTheLogsRoom` and `TestStoringACheckpointTakesNoRoomFromTheLog`.
- **Not done:** Pebble's tables of ascending keys stay at about 2 MB, and each is a piece. Larger ones would shorten a checkpoint's list, which may have about 425,000 pieces. That changes compactions, and was not measured.
