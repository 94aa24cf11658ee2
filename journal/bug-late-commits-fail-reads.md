# Reads failed while only commits were late

**Fixed.**

- **How it showed:** Beside a narrow leader of the log, GETs of a key that had not changed failed, although a lookup needs no etcd. The status told the operator to check all five ledgers' disks.
- **Found by:** a tester (a model), on real processes.
- **Cause:** A ledger whose own entry is late holds back its answers to probes, and after 3 s says that it can do nothing. When all did so, a gateway had none to read from.
- **Fix:** Such a ledger tries a read. If that is prompt, it says that it serves reads, and that the log's group is late. While every ledger holds its answer back, a gateway goes on reading from the last one that it used.
- **Not chosen:** To answer probes at once, with word of the lag. Gateways send a write again elsewhere only when its ledger turns silent, so a late ledger would have kept its writes.
- **Test:** `TestReadsGoOnWhileOnlyCommitsAreLate`, with the log's group 0.9 to 10 s late. Before the fix a read waited for 3 s at the first of those.
- **Cost:** A ledger that cannot apply entries answers a probe half a second later.
