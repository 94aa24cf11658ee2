# Confirming a read with a poll

A linearizable read first waited for an entry that its ledger proposed after it began. That took two round trips, a put in etcd, and a sync on every member and every ledger.
When ledgers became the only catalog, a comparison with 0.1.1 showed that HEADs had fallen from 8,740 a second to 3,150.

| option | finding |
|---|---|
| etcd's ReadIndex | Not tried. A group that has gone back would answer it. |
| A lease for each ledger | Not tried. It needs no round trip, but rests on clocks, and every write would wait for the slowest site or its lease. |
| **Ask a majority of the ledgers where their logs end** | Chosen. One round trip is the least that works without clocks. Question and answer are two numbers in the reports that they send anyway. |

The rule is the tenth in `internal/ledger/consensus/doc.go`. 400 random histories with old disks, forks and changes of the voters check each answer against all that was stable before, and catch four weakened rules.
It is not in the Spin model. A second reader found no stale read.

This change alone, in turn on a quiet 32-core machine, with a default lab and no delay between sites. Each cell has all three runs.

| | with an entry | with a poll |
|---|---|---|
| HEADs a second | 2,755; 2,931; 2,883 | 9,079; 9,346; 9,265 |
| processor time for each, in ms | 4.1; 4.0; 4.1 | 1.4; 1.4; 1.4 |
| GETs of 16 KB | 2,215; 2,653; 2,672 | 6,610; 6,979; 6,566 |
| ranges | 1,441; 1,389; 1,456 | 1,907; 1,982; 1,935 |
| PUTs of 16 KB | 480; 521; 533 | 527; 520; 529 |

In virtual time, with sites 30 ms apart and beside 60 writes a second, twenty small GETs took 48 to 78 ms before, and take 31. The figures for lookups in [ledger-role](ledger-role.md#figures) are from before this.
