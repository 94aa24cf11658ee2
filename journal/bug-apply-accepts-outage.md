# Three changes that `apply` accepted stopped service

**Fixed.** `regrow apply` accepted a wider code together with the nodes that it needs, a `quota` below what a group holds, and wrong proxies for one site after another. Each stopped writes, at once or at the next restart. No data was lost.

- **Found by:** a tester of the operator's tools.
- **Causes:** the review took a node that it adds to have started, which none can before the change. It never compared the quota with the groups. And it saw only the proxies of its own step, as it once did with [addresses](bug-apply-addresses-twice.md).
- **Fix:** an added node counts as down. A lower quota must leave every group under its soft limit. A process that waits to restart with a new proxy counts as out of reach, and a working site's proxy cannot change while another site is out.
  Only that site's processes now say that they wait.
- **Test:** rows of `TestRefusals` in internal/ops/change, and `TestOnlyASitesOwnProcessesWaitForItsProxy` in internal/cluster/topology.
- **Tried to break it:** A second tester read the change, and ran nothing on real processes. `TestRefusals` fails without the check of the quota.
- **Cost:** a wider code takes two steps if it needs more nodes. After a new proxy, the site must be restarted before another is changed or put into maintenance.
- **Fixed later:** [a second `apply` before the processes have heard of the first](bug-apply-before-the-last-is-heard.md).
