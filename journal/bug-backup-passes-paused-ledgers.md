# A backup was loaded beside paused ledgers

**Fixed.** The nodes had lost the whole log, and all ledgers were paused. `regrow migrate FILE --accept-loss` succeeded. The ledgers woke with their own catalog and acknowledged changes, which their next start undid.

- **Found by:** an attack on [the fix for names of lost segments](bug-names-keep-a-backup-out.md), on real processes. With names left, that fix had caused it. With none left it was older, and came with the leap. 0.2.0 kept the changes.
- **Cause:** with names left, a ledger that gave no answer counted as stopped. With none, no ledger was asked. Only a ledger that starts looks for a later log.
- **Fix:** most ledgers must say that they cannot start, or their catalog ports must refuse a connection (`MayReplace`, `MayBegin`). That is checked again before the checkpoint is stored.
- **Test:** `TestABackupIsNotLoadedBesidePausedLedgers` in `test/sim/replay`, for both paths. Both scripts hold on real processes, and so do their controls with the ledgers killed.
- **Failed attempt:** with no names left, only the words "no log" counted. But just after the map is rebuilt, empty ledgers still tell of its fence, and the load was refused.
- **How it was attacked:** on real processes, with ledgers paused while they started. That broke the first fix, which dialled the peers' port: only a ledger that has started opens it. It also counted ledgers that were still reading their folders. `TestABackupIsNotLoadedBesideLedgersThatArePausedWhileTheyStart` shows the first; the second was found by reading, and has no test.
- **Cost:** if most ledgers' machines are off or out of reach, the operator must first start the ledgers on empty folders, as the manual says.
- **Limit:** a firewall that refuses the connection makes a running ledger look stopped. So does a pause in the instant between its start and its serving, when it opens that port anew. [A fence](bug-backup-passes-firewalled-ledgers.md) has since closed both.
