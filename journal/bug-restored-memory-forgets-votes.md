# A machine that is restored with its memory forgets its votes

**Open.** A ledger or an etcd member compares itself with its peers only when it starts. One that goes back with its memory does not start. If the only others that have an entry are away, it can form a majority without that entry.

- **Found by:** reading. The manual says never to restore a machine so.
- **Test:** `TestALedgerThatGoesBackWithItsMemoryCannotOutvoteTheOnlyOtherCopy` in internal/ledger/consensus.

**Why a counter in each report is no fix.** Only a peer that heard the later reports would see it go back. In the harmful case those are the peers that are away, and the rest see a ledger that was merely paused, which must vote.
The nodes have each acknowledged entry, so the ledgers could survey them at every election. That would add a list of all holders to each, and do nothing for the map. It was not built.
