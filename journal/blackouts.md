# Racks that return one by one

## The problem

After a blackout the servers come back first, and the nodes soon count as dead. Each rack that is then switched on makes some volumes decodable, with no margin.
Those are urgent, so they were rebuilt over the links onto the few nodes that ran, and the next rack made that work needless. A lab sent 146 MB between sites for 700 MB stored, with every disk intact.

## Options

Only the last was built.

| option | why not, or why |
|---|---|
| A longer `dead_after` | Every real death waits as long, and a long enough outage passes it anyway. |
| No deaths while most of a site is absent | Half a site that has burnt would never be rebuilt. |
| A return starts the others' accounts of absence again | It also stops the repair inside the site, which costs the links nothing, and the status would call dead nodes absent. |
| **A return makes the nodes that died with it expected, for `dead_after`. Only jobs that would send less with them back wait.** | One return at full size brings 12 TB, which the links need about an hour to rebuild. So each wait of 15 minutes has been paid for by the return before it. |

A node returns once from each death, so the waits end. A volume does not wait if the losses that nobody expects back leave it a margin below 2.
Until the first node returns nothing says that it was a blackout, so half a site that stays dark for `dead_after` is rebuilt as before. A new leader has seen no return either, until the next.

## Measured

In virtual time, with 4 × 16 nodes, 40 MB stored, `dead_after` at 10 s and a rack every 5 s. Three seeds each.

| MB between sites | before | first form | now |
|---|---|---|---|
| one site | 13.6 to 16.8 | 0.007 to 1.0 | 0 |
| all sites | 85 to 107 | 0 to 0.007 | 0 |

The last column is from `TestRacksThatReturnOneByOneCostTheLinksNothing`, which has 4 × 9 nodes and 10 MB, on five seeds. There the first form sent 0.1 to 0.8 MB.

## Wrong guesses

- The first form let a job run that had no bytes to rebuild. But a leader that has heard from none of a volume's holders does not know its size, and takes it for zero.
- Nodes that died up to `dead_after` apart first counted as one outage. An existing script then held up a repair for a node that had been replaced before the other one stopped. It is now half of that.
- Any return counted at first, in any site. A tester who wrote none of it replaced dead disks one by one with empty ones, and kept stripes with no margin waiting three times as long.
  Now only a node of the healer's own site counts, and only if it holds slots. Another site's healer thereby has no say either.
