# A restore without some holders opened the same generation again

**Fixed.** Ten holders of the log were off, and two were on disks from before the ledgers' last start. After `regrow restore`, two acknowledged changes were gone, and `log-undone` stayed silent when the ten returned.

- **Found by:** a simulation. It fired with five lost changes, and the number was first taken for the cause.
- **Cause:** the last claim was on the ten. So the new ledgers took the same round, and if the same ledger won it, the same epoch. One generation then had two histories, which the archive's rules exclude, and the alarm looks only at earlier generations.
- **Fix:** a ledger that starts with an operator's consent, and with holders unheard, passes over 256 rounds. That only adds a promise, which consensus allows at any time.
- **Not chosen:** to compare hashes in the alarm, which leaves the fork for a later survey to meet. Or to take the epoch from the map's token as a backup does, which no starting ledger reads.
- **Test:** `TestHoldersThatReturnWithChangesThatARestoreLeftBehindAreReported`, with two changes again.
- **Cost:** none measured.
- **Limit:** two restores from the same old disks, neither of which sees the other's claim, can still meet.
