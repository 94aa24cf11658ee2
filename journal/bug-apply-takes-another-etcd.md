# `apply` took the endpoints of an etcd that lacked the map

**Fixed.** Commands then used the new etcd, and processes the old, so `repair pause` succeeded and paused nothing. After the restarts that the status asked for, every request got 503 until a restore.

- **Found by:** a tester (a model).
- **Cause:** The review looked only at members that regrow runs. Nothing dialled a new endpoint.
- **Fix:** The review reads from the group's present etcd, and then from each new endpoint alone. Each must give the same cluster id, and no earlier revision (ops/admin/endpoints.go). That needs no write, and serves the log's groups as well as the map's.
- **Cost:** A member must run before its endpoint is added. If the present etcd does not answer, the review waits 12 s for each such group, checks nothing, and says that another etcd needs a restore. The change may then be the only way back. Until that restore, commands still write to the empty map.
- **Test:** `TestApplyTakesOnlyEndpointsOfTheSameEtcd` in test/lab/metadata.
