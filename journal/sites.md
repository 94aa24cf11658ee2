# Sites join and leave

## The problem

A cluster kept its first sites for ever, so no user could move to another data centre. A site's id is its place in the cluster file. Volumes, the ledgers' log and the map's keys store that id,
every disk has a stamp of the list, and about a hundred places in the code index by it. This entry is about membership, and not about how the data moves.

## What names a site

| option | for | against |
|---|---|---|
| **Its place in a list that only grows, with a state (chosen)** | No stored format changes. The file alone still says what every id means, also after all metadata is lost. | A retired site keeps one line, and a site inserted in the middle is refused. |
| A table from names to ids in each signed edition | The file's order would not matter. | `regrow init` on the same file would number the sites otherwise, and `plan` and `apply` would each need the table. |
| An `id:` in each entry | The same | People copy a block, id and all. |

Only the first was built. A stored stamp now has to agree with the topology as far as both go, so no disk is stamped again, and a process that was down during a change starts as before.
A new edition must still have every site of the last.

There is no state for joining. A site that is listed and has not started is out, which the cluster already knows how to bear. The price is that `regrow status` is not healthy between `apply` and the start.

The state is in the topology, and not in the cluster map as a node's drain is. So it is signed, reaches the nodes, and outlives the loss of the map. `regrow drain SITE` therefore needs the authority's key.
It changes one word of the operator's text. The parser ignores what a retired site's entry lists, so that retiring is the same edit.

## The metadata's members

Gateways, healers and ledgers used to keep the members that they had started with. `apply` had to refuse a second replacement until all had restarted, so moving a site's three or four members meant
restarts of every gateway. Their clients now follow the topology from the probes that they make anyway. In virtual time, all 15 members of five sites are replaced in 14 s, with no restart.

Only a majority of the old ledgers can give a new one its vote. `apply` let dead members be replaced freely, which is right for etcd, since a group can be re-formed. For ledgers it left no voters that
the topology still knew. It now refuses that, and a new ledger counts as up only once the log has made it a voter. The protocol did not change.

## A restore in the middle

Two sites can hold one share: the new one half of it, or the old one all that it had when it left. The restore chose by how many nodes claimed a share, so one silent node of the old site
would have made a half copy win. The first mend went by the newest stripe, as between two nodes of a site. That is wrong if the old site's newest has been deleted since. It now counts the stripes
that most of the volume's other sites have too, by what most of the share's nodes say. A move that was under way begins again.

## Wrong guesses

- Raising the limit of sites from six to eight looked harmless. It shifted the layout of a lab's file of link counters, in which an old lab's byte counts would have read as cut links.
- A retired site with no processes seemed to need no case anywhere. A healer that started after the retirement crashed on the site's first gateway. Running healers reached that line only a minute later, so the first test missed it.

## Left as it is

- A new site's nodes know no earlier token of the map, and still vouch for it, as those of an erased site do. Two new sites could confirm a map that has just gone back, until two old ones fence it.
- A restore counts a new site that is silent or empty among those that may hide data. With one more site lost, it then asks for `--accept-loss` without need.

## A drain that never ended

The outside check (`moved`, seed 83030) left one volume in the draining site, whose job stopped 2,319 times for "a helper is absent". A taker counts the whole share as unusable, and the donor's nodes have
the same positions. So every copy that lasted over a tick was stopped. Most still finished within their grace, which hid it. But a job that is stopping settles no stripe that has failed, which is the likely reason that this one stuck.
A copy's helpers are now held against the donor's own losses. `TestASlowCopyIsNotStoppedForItsOwnDonor` counted 5 such stops before, and none after.
