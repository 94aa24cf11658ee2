# The topology is a signed edition

**The problem.** The cluster file was copied by hand to 1,389 processes, each of which reloaded it within a second, and nothing showed who had which copy. In a trial,
deleting a rack's two lines started its rebuild at once, and deleting two racks in each site made most objects unreadable.

**Who may write it.** The first sketch was a record in the map that only the operator's certificate may write. It failed on `grace_period`, which is in the file. We promise that no
certificate can have a write-once object erased before that period ends. A member can write any key of its own group, the user's own etcd knows none of our rules, and nodes would
have had to believe their healer. So an edition is signed with the cluster authority's key, which no machine of the cluster has, and which adding a node needed anyway.
The price is that `regrow apply` runs only where that key is kept. In return it no longer matters who carries an edition, which made the rest small.

| question | options | chosen |
|---|---|---|
| How does a process start? | A seed file, which can be edited. An address to fetch from, which needs a second way for a cold start. A signed copy in `pki/trust`, which each machine is given once anyway. | The last. It has every healer's address, and the first start is like any other. |
| How does a change spread? | In the healer's polls, which reach neither members nor standbys. By a watch on etcd, which nodes may not open. By a call that each process holds open at its site's healers. | The last: one call in 20 s to each healer, inside the site. It also says what the process runs. |
| What if the map goes back? | Put the topology in backups and teach the restore about it. Or let versions only rise, and have healers write theirs back. | The last. It also seeds version 1, and replaces a forgery. Backup and restore did not change. |
| What if the map is down? | Refuse every change. Or hand an edition straight to the healers. | Both: the second is `--offline`, which cannot see the volumes and so leaves the nodes alone. |
| A flag to force a change? | `--force`, which would end up in scripts. Or naming each node that may be lost. | `--abandon`, which is still refused if a margin would fall under 2. |

Gateways and healers take an edition from the map before they see the snapshot that carries it. Otherwise a healer that had been off would find slots on nodes
that it does not know, and rebuild them.

Two editions can get the same version only if one was made without the map. The earlier wins, so running `regrow init` again can never overrule a cluster.

**What failed.** The first version paused for a second between two held calls. Nodes that were removed in that second never heard of it, since their healer refused them from then on.
A call now follows the last at once. In the same run `status` lagged by 21 s, one held call: most likely a call for the old version had overtaken its successor, which the desk now ignores.

**What it does not do.**

- The review and the change are not one transaction. A node that had no slot at the review can get one in the moment before the change, and that slot is then rebuilt.
- The bytes are estimates: each of a site's slots is taken to be of the mean size, and rebalancing to end even.
- `apply` does not know the processes' releases. A healer that cannot read an edition keeps the old one, and `status` names it.
- The table of what needs a restart was made by reading where each setting is used. A test shows that no setting is missing from it, but not that each row is right.
