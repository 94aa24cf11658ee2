# Two fragments in each of six racks

**Problem.** Ten disks are read for a stripe whether it lost one fragment or two. Spread over seven racks and a half, a rack's loss touches every stripe, and 40% of them lose only one.
So the disks pass over 7.25 bytes for each one rebuilt. In pairs it is 6, and a fifth of the stripes lose nothing.

Both are built. **Projected** under `tidewater`, one run each, with [the new order of jobs](order-of-jobs.md) and clients that take 36% of the survivors' time at first. [docs/performance.md](../docs/performance.md#time-to-heal) has today's figures.

| `bench project --placement` | spread | pairs |
|---|---|---|
| a rack of 600 TB, hours | 45.5 | **38.4** |
| until no stripe lacks two | **30.6** | 38.4 |
| half of two racks: hours, and bytes between sites for each rebuilt | 43.4, **0.344** | 42.1, 0.424 |
| one node, hours | 1.67 | 1.67 |
| a rack with one disk at half speed, before it is [drained](weak-disk.md#drain-it-when-it-is-found) | 46.3 | 48.0 |

With shared syncs and offloaded reads too, a rack takes 34.0 and 28.3 hours, and the last stripe lacks two for 21.9 and 28.3.

**Spread stays the default.** Bytes between sites count first, and pairs never send fewer. A stripe that lacks two is also one death away from the links, and with pairs 80% of the stripes start so, and not 60%.

## One rule for new volumes, repair and rebalancing

`placement.Layout` gives the cost of one more fragment in a rack. For spread it is how far the rack is above its share, as before. For pairs it is 1 for the first fragment, 0 for the second, and 3 and more beyond.
All three take the cheapest rack, and a move is worth making if it lowers the sum. So a change of the setting needs no job of its own.

- **No rack is chosen in advance.** A pair begins at the best node of any rack that has none, so the half rack gets its share by the nodes' own scores: 201 to 218 slots a node, on 300.
- **Repair may break a pair**, if its rack's nodes would be the last to finish or are short of room. That keeps a node's heal as quick as with spread. Rebalancing then puts it together again.
- **A pair moves to another rack as one job.** A single move would raise the cost, so nothing would ever have filled a new rack.
- **Moves that mend a layout may fill a node to 85%.** All rebalancing stopped at 78%, so a full site could neither change its placement nor mend what repair had left.

**Computed** by the real placement and schedule, at 80% full (`go test ./internal/healer/schedule -run 'Pairs|BothWays' -v`):

| | slots moved | slots on a node, where the mean is 205 |
|---|---|---|
| 1,031 volumes on 60 nodes, from spread to pairs | 1,832 | 203 to 206 |
| and back | 1,638 | 150 to 215 |
| a rack dies, and is replaced with empty disks | | 149 to 215 |
| 300 nodes, and a year's 274 deaths, each followed by an empty disk (`-nodes 300 -deaths 274`): every volume ends in pairs | 169 for each death, most of them to fill that disk | 161 to 214 |

The low counts are those of the half rack and of new disks: rebalancing leaves a node alone once it has 70% of the others'. In a cluster in virtual time, both changes and a rack's repair between them sent no byte between sites.

## Pairs go with spares

Spare parities remove both reasons against pairs: a volume that has lost a pair still has twelve fragments in its site, and half of two racks needs no link. So the default is now `placement: auto`, which means pairs where spares are on and the racks allow it, and spread elsewhere.
It waits for `regrow upgrade finish`, as the spares do. Before that, a healer of an older release would move the slots back. A cluster file that says `spread` keeps it.

In the scale test at 300 nodes, pairs rebuild 22.9 MB/s a disk in the middle of a heal ([one run](where-the-time-goes.md)). A spike had given 18.8 for spread.

## A node that joins a rack

With pairs as the default, `TestANodeAndARackAreAdded` failed: a third node in a rack of two stopped at just under half of the mean. It can take single slots only from its own rack, and stopped at 70% of those two, while the rack as a whole stayed at about 70% of the others.
Nodes of one rack now even out to 90% where stripes lie in pairs. The test then passed unchanged on six seeds. The counts of moves above are from before this, and were not taken again.
