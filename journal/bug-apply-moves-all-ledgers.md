# `apply` gave all ledgers new addresses at once

**Fixed.** The ledgers dial a new `addr` at once, so one mistake could have cut them all off from each other.

- **Found by** following [a lead](attacks-on-0-2-1.md) with a test of the review. The outage itself was not run.
- **Cause:** the review of majorities counted only removals.
- **Fix:** a running ledger that moves does not count as staying. Those that are down can move, so wrong addresses can be put back.
- **Test:** `TestMostLedgersKeepTheirAddresses` in ops/change.
- **Cost:** moving five ledgers takes three steps, and a gateway that answers.
