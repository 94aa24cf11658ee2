# On ledgers, a site whose nodes are all very late fails every write

**Open.** Found by running the existing simulations on ledgers. `TestASiteWhoseNodesAreAllVeryLateOnlyDelaysAWrite` shows it.

Each node of one site answers 5 s late. None stands out from its peers, so writes still go to that site. With the catalog in etcd a PUT then succeeds after 10.2 s.
On ledgers it gets 503 after 10.0 s, and may or may not take effect. Nothing that was acknowledged is lost.

## The cause

A gateway gives the catalog 5 s for a change, and then gives its verdict a minute. A ledger answers only once the change's segment is on the nodes, so both waits must fit the 5 s.

## What might mend it

Raising the 5 s would make every refusal in an outage slower. The two waits should be apart again: the ledger says that the change is applied, and then that it is archived, on the same call.
That would also stop the gateway from sending copies of a write that has applied. Neither was tried.
