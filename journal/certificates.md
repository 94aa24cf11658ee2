# What one certificate can erase

The console ran with the operators' certificate, and nodes obeyed any healer. Either could erase all four sites. When we added a healer of
another site to `TestEachEndpointOpensForItsRolesAlone`, it got into all eight endpoints that a healer may call.

## The console

It only ever asks a gateway for the status. So its role opens that one endpoint, and it has no certificate for etcd at all. A read-only one would
have shown it the S3 secrets, and would not be read-only on a user's own etcd.

A certificate was not all that it held. Its login is the first S3 key, and it read that key from a file, which was enough to delete every
object through any gateway. It now has a hash.

## Healers

"Nodes obey only their own site's healer" broke the founding of a cluster, which polls every node to see that none holds data. A poll also
carries the slots to drop, so it could not stay open. There is now a call that only asks, `census`. The heartbeat to a gateway is closed to other sites
too, since it tells the gateway which nodes are down.

That left etcd, where a healer could read the S3 secrets and then delete through the front door, or delete the catalog outright.

| option | |
|---|---|
| etcd's users and roles | They live in the database. A group that was erased would come back open to all, and every process that is added would need a user in every group. |
| **A check in our own client port, by the certificate's role** | Chosen. It is a pure function of the request, and needs no set-up. It does nothing for a user's own etcd. |

The check goes by key, and so cannot tell a true tombstone or volume record from a forged one. [docs/security.md](../docs/security.md#what-a-healer-can-still-do) says what remains.
