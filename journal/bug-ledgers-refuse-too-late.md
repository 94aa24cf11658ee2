# Overloaded ledgers refused too late

**Fixed.** A ledger that got more calls than it could serve admitted them all the same. They waited for seconds, and most then failed.

- **How it showed:** slow ledgers were offered 12,000 commits a second. A quarter succeeded, and the median call took 6 s. At 100,000 lookups a second, 78% failed.
- **Found by:** the [benchmark of the catalog](ledger-role.md).
- **Cause:** the bound of 8,192 waiting changes suits only a ledger that applies 20,000 a second. Lookups had no bound.
- **Fix:** `pace.Intake` admits a second's worth of changes, and of reads of the store. It learns the rate from answers that are late, so a pause sets no bound.
- **Tests:** `TestASlowLedgerAdmitsNoMoreThanItCanAnswerInTime` in `internal/ledger`, and two of the intake. None overloads a real ledger's lookups.
- **Cost:** a lock for each lookup.
- **Left:** gateways still repeat a refused call for 5 s, at doubling intervals, since that is how they outlast one slow ledger. Nothing bounds the calls that wait for a processor before the ledger sees them.
