# A full log group stops reads

**Open.** `TestReadsGoOnWhileTheLogsGroupIsFull` shows it.

When the etcd group that orders the ledgers' log reaches its quota, GETs fail with 503 too. With the catalog in etcd they went on. Nothing is lost, and the status names the group.
The embedded etcd compacts itself, so this takes an etcd of your own that is not compacted, or that something else fills.

A ledger whose entries are not logged says that it has no leader, and its clients then send it no lookup. A fix would have it say apart whether it can commit and whether it can confirm a read.
