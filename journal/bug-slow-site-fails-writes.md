# On ledgers, a site whose nodes were all very late failed every write

**Fixed.** Each node of one site answers 5 s late. None stands out from its peers, so writes still go to that site. With the catalog in etcd a PUT then succeeds after 10.2 s.
On ledgers it got 503 after 10.0 s, and the status said that they took no writes. Nothing that was acknowledged was lost.

- **Found by:** running the [existing simulations](ledger-role.md#the-existing-simulations-on-ledgers) on ledgers.
- **Cause:** a gateway gives the catalog 5 s for a change, and then gives its verdict a minute. A ledger answers only once the change's segment is on the nodes, so both waits had to fit the 5 s.
- **Fix:** the ledger sends the call's header as soon as it has applied it, and the answer only once it is archived, as before. Between the two the caller's 5 s do not run out (`access.WithTimeout`), for a minute at most.
  That lasts only while the ledger's probes say that it can commit, and that its last segment has not failed. The time is given back only if the answer comes. The status counts a trial write that is in this state.
- **Tests:** `TestASiteWhoseNodesAreAllVeryLateOnlyDelaysAWrite`, and the others in test/sim/ledger/slow_nodes_test.go.

| instead of | why not |
|---|---|
| a longer limit | Every refusal in an outage would be slower. |
| an early answer, and a second call that waits for the archive | Each caller would have to remember that call, and a slip would acknowledge too soon. It would also have to name the history, and cost a call for each commit. Not tried. |

## Figures

In virtual time, with one seed. The figures before the fix are its 5 s limit, unless they are given above.

| | before | after | in etcd |
|---|---|---|---|
| a PUT beside the late site | 503 | 10.1 s | 10.2 s |
| removing a bucket's CORS rules, which takes several steps, beside other writers | | 20.2 s | |
| an applied delete is refused: the ledgers are paused, or its site is cut off | 5.0 s | 5.0 s | |
| three sites' nodes are killed as it begins | 5.0 s | 5.0 s | 1.1 s |
| they are paused as it begins | 5.0 s | **5.5 s** | 4.1 s |
| they are paused, and one site's were 5 s late before | 5.0 s | **10.3 s** | |
| a delete that begins 4 s or more into those outages of nodes | | 1.0 s | 1.0 s |

**So one kind of refusal did get slower:** that of a change which is already applied when nodes begin to hang. Until its segment fails, in 30 s at most, that looks just like nodes that are late.

## Not done

A write that waits is still sent again after 1.7 and 3.3 s, since that is how it leaves a ledger that is cut off. So beside late nodes it is logged three times, and takes three of a ledger's 8,192 places.
What the header costs at 15,000 commits a second was not measured.
