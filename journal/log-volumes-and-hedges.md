# A segment goes whole to one volume: of two sites if it must, and to another if it is late

## The problem

A segment counts only once every holder of one volume has it. Deposits bent that rule to keep keys readable while one of three sites was out, and [lost changes](bug-deposit-is-undone.md).
Without them, a key that was being changed when the site went out gets 503 until it returns. And under the rule every change waits for the slowest of twelve disks.

## Two sites

| option | why or why not |
|---|---|
| Give 503 for those keys | It is safe, but breaks "the other sites read" for those keys and for every listing that passes them. |
| Eight holders of one volume, and four of another | That was the deposit. A survey takes the four that were down for witnesses, and they lack it. |
| Answer reads from the last acknowledged entry | It needs a second version of each row in the store. Not built. |
| **A volume of two sites, with six copies in each** | Chosen. It survives any eleven nodes, or a site and five more, and a survey needs no new rule. |

It is an ordinary volume in the map, of the shape `copies on 2 sites of 6`. Repair, the restore of the map, drains and freeing needed no change, which `two_site_volumes_test.go` shows. Three things did:

- The codes had no shape of two sites. 0.2.1 refuses that shape, so it waits for format 3.
- The restore's list of the shapes that silent nodes may hide has it now.
- Recoding took any volume on too few sites for a sign of an outage, and gave the work to its sites. It now passes over these, which hold no objects.

**It is opened at the first need, and then kept.** The plan was to keep one open for each pair of sites from the start. But each volume that takes the log is one more for which a start must find witnesses, and most clusters never need these.
Opening one is a single change of the map. In the simulation, a delete that was stranded by the third site is shown about 1.2 s after the other two sites' nodes are back.

What is given up: a site with fewer than six nodes that answer cannot take part, so those keys then get 503.

## The hedge

A segment is late after twice the usual time plus six times its spread, by the same estimator as reads, and no sooner than 100 ms. A site answers for its three nodes at once, so the gateway knows the late site and not the late disk.

1. The first hedge goes to a volume without that site if one is open, and otherwise to the one with fewest of those disks.
2. If that waits for the same site, the site is to blame. The gateway has a volume opened without it, for the second hedge, and that stays open.
3. For 5 s, later segments avoid what was overtaken.

Nothing is hedged while most sites are late. Hedges come out of a budget of a tenth of the segments, plus about two a second, with a burst of forty.

100 deletes in a row, in virtual time, with sites 30 ms apart, instant disks and 600 ms added to each call of the slow nodes. One run each, on seed 0, of `TestDeletesDoNotWaitForASlowPart`. Times are in ms.

| slow | median, without and with | slowest, without and with |
|---|---|---|
| one node, of three sites | 122, 122 | 722, 233 |
| a node in each of two sites, of four | 122, 122 | 722, 222 |
| all nodes of one site, of four | 722, 122 | 1,261, 422 |

A slow site of three gains nothing, since no acknowledgement can do without it. Neither does an object's own data, which is not hedged.

## Wrong guesses

- **That every attempt but the winner may be freed.** A ledger asks a second gateway if the first is slow, and both number their attempts from zero and pick volumes by the same clock.
  If one's first attempt wins and the other's hedge does, each would name the other's only copy, and both would be freed. So a gateway names only attempts with a lower number than its winner.
  For the same reason a winner in two sites names none: the attempt before it may be what another gateway has acknowledged.
- **That a losing attempt should be broken off.** What is left of a hedge may not be freed, by the rule above, and repair would complete it between sites. So it runs to its end.
- **That the 95th percentile would show the gain.** Healers notice a slow node within a few deletes, so without hedges that was 136 ms too. The test now bounds the slowest.
