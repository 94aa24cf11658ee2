# With a stale ledger, a third replacement closed the catalog

**Fixed.** While [the voters went back and forth](bug-stale-ledger-takes-the-votes-back.md), `apply` accepted the replacement of a third ledger. The votes then rested with five ledgers of which three were gone for good, and no restart helped.

- **Found by:** testing the tools that change a running cluster.
- **Cause:** as there. `apply` also counted a majority of the topology's ledgers, and not of those that voted.
- **Fix:** as there, and a removed ledger cannot get a vote, since [only one that is heard and has caught up does](bug-unstarted-ledgers-get-votes.md). Ledgers tell their voters in the answer to each probe, and `apply` and `maintenance` need a majority of those.
- **Not done:** letting ledgers take their voters from a later topology without a majority. Two sets of voters could then both go on.
- **Cost:** none known.
- **Tests:** `TestTheRemovalOfALedgerIsJudgedByTheTrueVoters` in `ops/change`, and those of the other two entries.
- **How it was attacked:** it was [read and tried with the other fixes of outages](attacks-on-0-2-1.md#on-the-fixes).
