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

**What a review found.** All of these passed the first version, and four were shown on a lab.

| fault | cure |
|---|---|
| A stale copy of `pki` made editions with `--offline` while no healer ran. Its version overtook the cluster's, and removed two nodes that had slots. | `--offline` is refused if the map can be read. It must hear from a healer in most sites before and after, so two such changes share a site. |
| One wrong digit in every node's address made the archive unreadable. A wrong `proxy` would have cut off every site. | A node that moves counts as lost in the test of margins. One proxy changes at a time. |
| `168s` for `168h` would have erased all that was in quarantine. | While anything may be there, the grace period falls by at most half. To refuse any fall would stop a busy cluster from ever shortening it. |
| A healer that could not read an edition went on leading, and would have rebuilt the nodes that were new in it. | It ends. So that this is rare, `apply` refuses while any process runs an earlier release. |
| A removed name could be added again, which revived a stolen certificate. | A name that has a certificate in `pki/identity` cannot be added. |
| With no report, groups and servers passed unchecked. | What is not known refuses. |

**What it does not do.**

- The review and the change are not one transaction. A node that had no slot at the review can get one in the moment before the change, and that slot is then rebuilt.
- The bytes are estimates: each of a site's slots is taken to be of the mean size, and rebalancing to end even.
- An edition does not name its parent. A stale copy of `pki` that finds the map restored and every healer down can still make one that loses, or wins, by its number alone.
- Such a copy also lacks the identities issued since, so it does not know that those names were used.
- The table of what needs a restart was made by reading where each setting is used. A test shows that no setting is missing from it, but not that each row is right.
