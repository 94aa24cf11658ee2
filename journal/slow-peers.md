# One estimate of each peer's delay

## The problem

A dead site, link or ledger cost clients a second or two. A slow one cost them seconds for as long as it lasted. On real processes, a site that was 700 ms late gave a p99 of 2.3 s for GETs and 4.7 s for PUTs, against 0.07 and 0.5 s.
Each kind of peer had a threshold of its own: 750 ms for a site, and then only for the log, 1 s for a ledger, 150 ms for a disk, and none for a gateway or for all of a site's nodes.

The goal, for any one slow part of four sites: at most three bad seconds, then a p99 of 0.25 s for GETs and twice the quiet one for PUTs, and no failed request.

## The measure

Package `testbed/bench/grey` has the rows, the load and the scoring. `regrow bench slow` runs them on real processes, and `REGROW_TEST_ROWS=all go test -v -run TestTable ./test/sim/grey` in virtual time.
All figures below are from virtual time, on seed 0, with one run each, unless it says otherwise. A row takes about a minute of processor time. Bytes between sites vary by 0.15 with no fault, since the large PUTs are few.

## What to time

| option | why or why not |
|---|---|
| Clients' own calls | Weighed on paper. A write's time is mostly its disks' queue, so a site that heals would look late, and each detour crosses the links twice. And once nothing goes to a peer, nothing shows its recovery. |
| The healers' polls of their nodes | They include the disk, and their news takes two polls and one more call, each as late as the site. |
| **Probes that need no disk** | Chosen. Gateways and etcd's clients send them already, so no byte more crosses a link. A gateway now also asks five of its own nodes, but only while it has calls for them. |

So the estimate is not from real calls, except for a ledger's own commits. A site whose disks are all slow is not found late, and is waited for.

`health.Latency` has these rules, each for a reason:

- **A delay counts from the peer's own quickest answer,** up to 300 ms. Beside its peers alone, a site on another continent would be late for ever, and all data would be written twice.
- **It takes two late answers, or one that is 400 ms later still.** A probe that is still waiting counts, so a cut link is late after about 0.7 s, long before it is absent at 2 s.
- **It must exceed 80 ms and twice the median of the other sites' worst.** With a whole lab starved on four shared cores, a minute without a fault called no site late.
- **A peer stays late for 3 s, doubled at each relapse.** That is all that flapping needs.

A site's delay travels in `placement.View`. Reads and the log go round any late site. Objects do so from 0.4 s, since they must be recoded.
That replaced `lateSite`, `lateBy` and `Table.Lag`. The limits after which a peer is *absent* remain: `patienceBeside`, and the router's 1 s. So do `slowLatency`, and the hedge's own memory.

## The rows

Each pair is for GETs and PUTs. The p99 is in ms, and leaves out the first three seconds. No request failed in any row, before or after. Encryption and placement in pairs became the defaults between the two columns, and the quiet p99 stayed at 60/490.

| row | bad seconds before | after | p99 before | after | bytes between sites, before and after | by which change |
|---|---|---|---|---|---|---|
| `disk-hung` | 0/2 | 0/1 | 68/586 | 62/502 | 1.13, 1.12 |  |
| `disk-slow=10` | 0/6 | 0/0 | 70/1557 | 64/588 | 0.98, 0.98 | an access of over 40 ms can be slow |
| `etcd-late=500ms` | 0/15 | 0/1 | 60/978 | 63/454 | 1.01, 1.01 | the router |
| `etcd-paused` | 0/1 | 0/1 | 63/488 | 70/486 | 1.01, 1.02 |  |
| `gateway-late=500ms` | 0/15 | 0/1 | 540/1669 | 62/477 | 0.94, 0.94 | the choice of a gateway |
| `gateway-paused` | 0/2 | 0/1 | 63/495 | 60/468 | 1.02, 1.02 |  |
| `ledger-late=500ms` | 16/16 | 1/1 | 1082/1969 | 77/525 | 1.10, 1.12 | the router |
| `ledger-paused` | 1/2 | 1/1 | 80/519 | 77/504 | 0.90, 0.89 |  |
| `link-cut` | 2/5 | 1/2 | 94/1326 | 85/627 | 1.13, 1.12 | the detour |
| `link-cut-one-way` | 1/4 | 1/1 | 86/1497 | 83/624 | 0.98, 0.97 | the detour |
| `link-flaps` | 7/10 | 1/2 | 1553/2262 | 89/607 | 0.89, 0.96 | the hold |
| `node-late=500ms` | 0/1 | 0/1 | 63/558 | 63/471 | 1.03, 1.03 |  |
| `node-paused` | 0/2 | 0/1 | 64/480 | 66/460 | 1.11, 1.11 |  |
| `nodes-late=2800ms` | 3/4 | 1/2 | 127/831 | 96/540 | 1.37, 1.36 | the detour |
| `nodes-late=500ms` | 15/15 | 1/2 | 549/1943 | 81/521 | 1.06, 1.38 | the detour |
| `site-cut` | 4/4 | 1/1 | 425/1115 | 99/564 | 1.22, 1.21 | the detour |
| `site-flaps` | 8/11 | 1/1 | 1741/2555 | 79/547 | 1.14, 1.31 | the hold |
| `site-killed` | 0/2 | 0/1 | 86/502 | 78/503 | 1.16, 1.15 |  |
| `site-late=1900ms` | 16/17 | 1/1 | 7885/4254 | 90/504 | 0.97, 1.18 | the detour |
| `site-late=300ms` | 14/15 | 1/2 | 657/1148 | 83/525 | 0.98, 1.08 | the detour |
| `site-late=700ms` | 15/16 | 1/2 | 1453/1965 | 76/468 | 1.05, 1.18 | the detour |

The last column is by reading: the changes were measured together, but each row has one fault. Rows that nothing was tuned for:

| row | bad seconds | p99 |
|---|---|---|
| `site-late=100ms` | 0/1 | 90/618 |
| `nodes-late=200ms` | 0/2 | 90/597 |
| `site-late=10s` | 1/1 | 83/545 |
| `site-late=600ms+ledger-late=400ms` | 1/2 | 101/610 |
| `site-late=1200ms`, of three sites | 1/16 | 85/7253, and no request is refused |
| `load=3+site-late=700ms` | **1/12** | **281/1515**, against 66/495 with no fault |

The last misses the goal. We take it that three sites' disks are too few for that load, but did not run a dead site beside it.
On real processes, at half the rate and on four shared cores, a site 700 ms late gave 2/3 bad seconds and 316/955 ms, and a ledger 500 ms late 1/1 and 140/813, against a quiet 107/718.

## Changes that were measured alone

| change | before | after |
|---|---|---|
| A ledger whose own commits are late leaves the log to another that offers | `ledger-late=700ms@a`: 4 bad seconds for PUTs, and a p99 of 954 | 1, and 488 |
| A read does not go round busy nodes by way of a late site | `site-late=700ms@a+clients-stay`: a p99 of 1,440 for GETs | 82 |
| A line of writes turns none away until writes are half of the requests under way | `TestAFloodOfReadsDoesNotStarveWrites`: 14% of the writes were served, and 51% of the reads | 99% and 48% |

The last does little where the writes are themselves too many. In `load=3+disks-slow=4`, 1,063 PUTs were refused before, and 903 and 1,024 in two runs after, of about 1,530.

## Not built

- **Volumes kept open for each site from the start.** Opening them at the first need takes 60 ms, which is small beside the second that it takes to notice. Once objects go round a site, as many are opened as in an outage.
- **Hedged lookups, and reads that are hedged to other sites.** Routing alone meets the goal, and sends nothing twice. Hedges would shorten the first second.

## Wrong guesses

- **That the hold could keep the last delay.** At each relapse that began again at 80 ms, and objects went to the flapping site until it had passed 0.4 s. That was one bad second in four. It now keeps the worst.
- **That faster writes could break nothing.** `TestASiteThatRestartsFetchesNoFailedSegment` failed, since a PUT now ended, and its site was restarted, before the ledger's next half-second tick had freed the failed attempt. That is now freed as soon as it is named.
- **That the estimate had made `TestLoadAloneMakesNoNodeSlowAndMovesNoWrite` fail.** No site was called late. The log's hedge had blamed a site for its hot disks. It now opens no detour while the gateway is in overload.

## Left

[The next entry](late-by-real-calls.md) adds real calls, hedges and a starved etcd leader.
