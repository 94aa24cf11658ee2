# After the authorities were replaced, a new ledger never got its vote

**Fixed.** The removed ledger kept the vote, so the loss of two more stopped all reads and writes.

- **How it showed:** on real processes, where a ledger had been replaced before the authorities were. The next new one stayed "catching up".
- **Found by:** a test of the operator's procedures.
- **Cause:** the log [refuses voters from an earlier topology](bug-stale-ledger-takes-the-votes-back.md) than the one that chose the present ones. A new authority counts its topologies from 1 again.
- **Fix:** the log records the authority beside the version, and compares only versions of one authority.
- **Test:** `TestANewAuthoritysFirstTopologiesChooseTheVoters` in `internal/ledger/consensus`.
- **Cost:** one more field in an entry that names the voters. No hash covers it, and 0.2.0 ignores it.
