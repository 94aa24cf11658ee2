# `--accept-loss` gave up changes that a running ledger had

**Fixed.** The restore waited about a minute. A ledger that had kept its disk, and had not stored its catalog by then, was overruled.

- **How it showed:** in a simulation, the last ledger started 30 s into the restore. An object whose delete it had came back.
- **Found by:** reading, as a lead of the [attacks](attacks-on-0-2-1.md).
- **Cause:** the restore asked only whether most ledgers were stuck, and left the rest to a timer.
- **Fix:** every ledger that answers must say that it lacks the catalog, or has stored all that it has. The restore waits two more minutes for that. Then it gives nothing up, and names the ledger. `regrow migrate FILE` has the same check.
- **Test:** `TestAcceptingTheLossWaitsForALedgerThatHasKeptItsDisk` in `test/sim/replay`.
- **Cost:** a ledger that runs and can do neither must be stopped first. With a large catalog, the command must be run again.
