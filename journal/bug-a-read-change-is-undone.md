# A change that was read, but never acknowledged, can be undone

**Fixed.** A client could read a change whose writer was still waiting for its answer. If every ledger lost its disk just then, the change was gone, and later reads showed what the key had before. No acknowledged change was lost.

- **Found by:** the [outside check](promise-checks.md), in `again` with seed 86004 and in `packed` with 86003, at `35a0910e`. It breaks P11 and P87.
- **Evidence:** in the first, three gateways were killed, and no change was acknowledged for the next 1.2 s. In that time reads showed a delete, a PUT and a completed upload. Then all five ledgers and both etcd groups were put back to old copies. After the restore all three keys were as before.
  In the second, no gateway had died yet. A HEAD found a key deleted while the ledgers were being killed, and the object came back.
- **Cause:** a change is visible once the ledgers have applied it, and safe from their loss only once its segment is on the nodes. Writers wait for both. `prepareLog` in `gateway/s3` had GET, HEAD and listings wait only for the first, [on purpose](ledger-archive.md).
- **Who is harmed:** a client whose PUT gets no answer, that then finds the object with a HEAD, and deletes its own copy. Sending the PUT again is safe.
- **Fix:** the ledger decides. Each view of its store has the keys that unarchived entries changed, deleted ones too (`kv/pending.go`). A read notes the spans that it consulted, as far as it went, and waits for the last entry that changed a key in them.
  That covers lookups, 404s, listings, totals, S3 keys and reads of write-once buckets. Only guesses that a write then checks do not wait, nor do the operator's `check`, `explain`, `backup` and the figures of `bucket list`. Writes and a healer's reads still wait for everything.
- **After a restart** the store does not know what its last entries changed. Counting every key as changed would have stopped all reads in a cluster that cannot store a segment, such as one with one of three sites out. So the ledger reads its log from the last segment that the survey found whole, and counts all that those commands could have written.
- **The first fix had a bug of its own.** With one of three sites out no segment can be stored, so the keys that were being changed as it stopped could not be read or listed until it returned. That broke "the other sites read". Now a ledger whose readers wait *deposits* those entries on a volume's holders that are not down, in two sites at least.
  That was taken to be as safe as a segment that was stored just before they went down, [which it is not once they return](bug-deposit-is-undone.md). It acknowledges nothing, and the next segment begins at the same place.
- **How it was attacked:** a tester lost all ledgers after deposits, froze the nodes, and cut sites, on three sites and four and beside 0.2.0. No read showed what was later undone. But four more ways stopped reads with one of three sites out, and each is now fixed:
  [a silent site](bug-cut-site-strands-reads.md), [a later epoch](bug-change-after-restart-is-never-shown.md), [one more dead node](bug-site-and-node-strand-reads.md), and [ledgers of 0.2.0](bug-new-gateways-old-ledgers-stop-reads.md).
- **Not chosen:** answering from the store as it was at the last archived entry. Another ledger may have acknowledged more, so that breaks promise 3, unless every write waits for one more round trip to tell a majority.
- **Cost:** a read of a key that has just changed, or a page that covers one, waits for one or two segments. While the log can be neither stored nor deposited they get 503, where they used to show the change. When one of three sites stops, that lasted 2 to 3 s in simulations. Repair later completes a deposit in the third site, which costs its few kilobytes. A ledger keeps up to 64 MiB of such keys.
- **Tests:** `TestAChangeThatWasReadOutlastsTheLedgers`, `TestAChangeThatWasUnderWayWhenOneOfThreeSitesStoppedIsShownAndStays` and `TestAChangeThatCannotBeStoredIsShownToNobodyAndHoldsUpNoOtherKey` in `test/sim/ledger`. `TestAnAnswerShowsNoLaterEntryThanItSays` in `internal/ledger/kv` compares random reads with those of a store that lags.
