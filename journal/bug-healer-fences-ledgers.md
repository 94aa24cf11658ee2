# A healer's certificate could close the ledgers' catalog for good

**Fixed.** Ledgers gave healers the rights that they have in etcd, so one could fence the catalog. A restore on ledgers lifts no fence, so every request got 503 from then on.

- **Found by:** reading why `TestBackdatedTokensHaveNoRestoreRepeatAnOldDelete` [failed on ledgers](ledger-role.md#the-existing-simulations-on-ledgers).
- **Fix:** on ledgers a healer may only read the catalog's history. It writes no tokens there. Its fence of the map was [mended later](bug-healer-stops-writes.md).
- **Test:** `TestAHealerCannotFenceTheLedgers`.
