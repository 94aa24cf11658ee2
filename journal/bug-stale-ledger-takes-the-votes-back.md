# A ledger on an old topology gave the votes back to removed ledgers

**Fixed.** A ledger was down while its site's healers were replaced. It then served on its old topology, and the status was healthy. After two other ledgers were replaced, the voters changed each second between the old five and the new, and one crash stopped every request.

- **Found by:** testing the tools that change a running cluster.
- **Cause:** the ledger [never heard of the new topology](bug-node-away-while-healers-change.md). Each ledger proposed the voters of its own topology, however old. And no problem named a ledger that had not checked in.
- **Fix:** the ledger now learns the topology. The log also records the version that chose its voters, and a ledger with an earlier one proposes no change. A change applies only to the very members that its proposer saw, so the proposer's check is enough. The version is therefore left out of the entry's hash, and needs no new format. `topology-lag` names ledgers and etcd members that serve unheard.
- **The same mistake elsewhere:** an etcd leader gave away any seat whose name it did not know, so a stale one could unseat a successor. It now gives away only the seat of a member that it knows to have been removed.
- **Cost:** during an upgrade, a ledger of 0.2.0 neither keeps nor heeds the version. `apply` still refuses to remove a ledger while another is known to lag.
- **Tests:** `TestAnEarlierTopologyCannotTakeTheVotesBack` in `ledger/consensus`, and `TestTheStatusNamesALedgerThatNoHealerHears` in `test/sim/topology`, and `TestALeaderOnAnOldTopologyUnseatsNoSuccessor` in `meta`. The model lets a change be proposed at any time, so it needed no change.
- **How it was attacked:** it was [read and tried with the other fixes of outages](attacks-on-0-2-1.md#on-the-fixes).
