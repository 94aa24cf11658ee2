# The folders of the metadata

`internal/meta` was four things: etcd's server, its client, the catalog and the cluster map. The client imported the ledgers' store, and the ledgers' server imported the client, so the two folders depended on each other although the packages did not.

| package | is |
|---|---|
| `meta`, `ledger` | The two roles. Nothing below imports them, which `TestTheMetadatasClientsImportNoneOfItsServers` checks. |
| `catalog`, `clustermap` | The records. |
| `etcd/etcdclient` | Routing of calls among a group's members. Its tests run in virtual time, and no longer wait for the real members'. |
| `etcd/etcdport` | What both ends of a port agree on. |
| `etcd/ledgerapi` | The fields that ledgers add to etcd's requests. |

We could have left those fields in `ledger/kv`, and passed the catalog's rules for healers into the ledger's server as parameters. That hides the dependency and does not remove it: the server does know the catalog's keys.

## Commands fetch the topology once

Nine bugs were a command that forgot to ask for the latest topology. `admin.Connect` now does that, and a command that must work without the cluster calls `admin.OpenOffline`: `status`, `console`, `apply`, `topology`, `upgrade`, `certs`, `reform`, and the logging of commands.

- Commands on keys and the bill never needed the cluster map, and must not begin to. So `Connect` falls back to asking the healers and nodes.
- It asks for the map through the next site after one second. In turn, a site that was cut off would have added 4 s to every command.
- The cluster's time is read once too, but only when it is first needed. Most commands date nothing, and a restore may have no gateways to ask.
