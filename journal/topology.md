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

## All that `apply` refuses

| refused | do this instead |
|---|---|
| Removing a node that has slots | Drain it. If it is dead, let repair finish. If it is stolen, or lost for good and still keeps its slots, name it: `--abandon NODE,NODE`. |
| Abandoning nodes that are not dead, so that a volume's margin falls under 2, or dead ones that a volume cannot be read without | Drain them, or wait for repair. Start a node whose disk is lost on an empty one. |
| New addresses for so many nodes that a mistake would leave a margin under 2, or a new `proxy` for several sites, or for a working one while another is out | Move a rack, or change a proxy, at a time, and restart what waits for it. |
| A lower `quota` of which some group uses 90% or more, or while a group does not report | Choose a larger one. |
| Less than half the `grace_period`, while data waits to be erased or a site does not report | Halve it several times. It holds for what is already waiting. |
| Adding a name that was in use before, since its old certificate would work again. `apply` lists those names in the topology that it signs, in a comment that `regrow topology` leaves out. | Choose a new name. |
| Any change but of gateways and healers alone, while some process that stays runs an earlier release than the command | Finish the upgrade, or use the earlier program. |
| Moving nodes between racks so that one rack has more of a volume's fragments than any has now, and more than the site can rebuild by itself (`local_parities`) | Drain the nodes that move, apply, and cancel the drain. |
| Leaving a site less room than it uses, or fewer nodes than a new or a stored stripe needs. A disk counts only for what it can be given, which is one slot of each volume. | Add nodes first. |
| A change after which writes would be refused, since too many of the nodes that are left are full, down, in maintenance or only just added | Add and start nodes first, or wait for those. |
| Renaming a rack that is in maintenance, or moving nodes into or out of it | End the maintenance first. |
| Removing or shrinking nodes of a site that does not report | Wait for it. |
| Removing a group's running majority, or all of a site's running gateways or healers | Replace them in two steps. A new member counts once it is up. A ledger, even a dead one, can go only while most of the ledgers stay and run: start those on empty folders if need be. A stolen gateway or healer can be replaced in one, with `--abandon`. |

A change that only adds or removes gateways and healers is judged without the status and the cluster map, which a stolen one could forge. The command itself asks those that stay whether they run.

For every other change, earlier changes count as done: what is in maintenance as stopped, a node that drains as gone, and a process with a new address or proxy as out of reach until it has restarted.

## Where processes and commands get it

**What a process starts from.** It needs its identity and `pki/trust`, which has the topology as it was when you copied that folder. It keeps each later version in its own
folder, and starts from the latest that it has, with no other process running. It then hears of changes from its site's healers, so a site whose healers are all down lags until one
is back. If every healer of a site was replaced while a process was off, copy `pki/trust` to it again.

**What a command starts from.** Your own `pki/trust` may be out of date too. A command whose outcome depends on the topology first takes the latest from the cluster map. If the map is erased,
fenced or out of reach, and always for `restore` and `reform`, it asks every healer and node as well. It refuses if none of them answers.
`certs renew` must work when every certificate has run out, so it only asks the healers, and says so if none answers.

A process that is removed ends by itself. If it was off or cut off at the time, it idles, and every other refuses it. A process that does not know a setting,
because its release is older, says so in its log and keeps the version that it has. A healer ends instead, since it would rebuild nodes that it does not know.

**Versions only rise.** If the cluster map is restored or goes back in time, the healers put the latest version into it again. `apply` needs the map. If the map cannot come back
without the change, as when its members' machines are gone, `regrow apply --offline` hands the new version straight to the healers. It needs a healer in most sites, and refuses to remove a node or change its rack or address.
While the map can be read, `--offline` is accepted only for a change of gateways and healers alone, since a stolen one may keep the map from taking it.
