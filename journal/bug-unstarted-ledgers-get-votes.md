# Ledgers that had never run became voters

**Fixed.** Four ledgers were added and not started. They got votes at once, so one crash stopped every request, and `apply` refused to take them out again.

- **Found by:** testing the tools that change a running cluster.
- **Cause:** `ChangeVoters` went straight to the topology's ledgers if a bare majority of them answered.
- **Fix:** it now takes a step towards them. A ledger gains its vote once it is heard and has recovered. A removed one loses it at once, unless the rest would be fewer than three or half in one site. `apply` and `maintenance` count the true voters, which the status lists as `voters`.
- **Not chosen:** waiting until all new ledgers are ready. One that never starts would keep a sound successor from its vote.
- **Cost:** a replacement may take two changes of the voters, where it took one.
- **Tests:** `TestALedgerThatDoesNotRunGetsNoVote` and `TestTheStepsTowardsOtherVoters` in `ledger/consensus`, and `TestLedgersThatNeverRanCostNothingAndCanBeRemoved` in `test/sim/topology`.
- **How it was attacked:** it was [read and tried with the other fixes of outages](attacks-on-0-2-1.md#on-the-fixes).
