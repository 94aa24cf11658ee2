# Choosing the default profile

**The rule**, fixed before measuring: the fewest cross-site bytes for each byte rebuilt, at no more than 1.6 times the
storage, with the time to heal as the tie-break. On paper that is `local`. The question was whether slow nodes, load and
the real protocol would change the order. All runs and their commands are in [docs/performance.md](../docs/performance.md).

| one run each, 64 nodes, 2% slow | cross-site: node, rack, random | heal, s | disk per byte, rack | CPU s, rack | held ÷ written |
|---|---|---|---|---|---|
| `local` | 0.001, 0.001, 0.001 | 0.5, 1.9, 2.0 | 7.2 | 27 | 1.56-1.59 |
| `hybrid` | 0.000, 0.202, 0.305 | 2.4, 2.3, 2.1 | 9.8 | 33 | 1.53-1.57 |
| `mbr` | 1.006, 1.178, 1.369 | 4.8, 3.4, 4.6 | 18.8 | 54 | 1.41-1.48 |
| `msr` | 1.507, 1.604, 1.661 | 4.9, 4.4, 4.2 | 25.3 | 55 | 1.43-1.44 |
| `rs` | 19.0, 15.5, 14.3 | 11.3, 14.1, 13.3 | 23.6 | 108 | 1.42-1.45 |

The last column is the write amplification, estimated from what the destroyed nodes held, so it is a few percent off:
`local` stores 1.6 by construction.

**`local` stays.** It ties with `hybrid` for one node, and wins the rest. It also healed soonest and used the least CPU, and
for two nodes the least disk. It pays in storage, at the very limit of the rule. The meter stayed within 0.04 of the plan in all
fifteen runs, so the arithmetic of `regrow plan` needed no correction for traffic.

## What the small lab hides

At 16 nodes a site, "random" is two nodes, and `local` mends any two inside the site. That flatters it. With 40 of 300 at
random, some stripes lose three or more, and it sent 0.448: twice the optimum of 0.223. The simulation at full size gives 0.52.
`hybrid`, the only rival that could overtake it there, sent 0.801 in the same scenario. So the order holds.

## What slow nodes cost

With no cap on the disks, `local` goes round a slow helper, and reads 10.2 bytes for each one rebuilt where it would read 6.5.
That heal took 0.5 s. The rack took 1.9 s, against 0.5 s in a like run without slow nodes. Much of that was
[one lead's memory](healing-speed.md#helpers-lead-too), and it now takes 0.9 s. With capped disks, and a heal of five seconds, the same slow nodes cost 9%.

## The correction to `regrow plan`

It assumed that a heal takes the least time that the caps allow. Seven capped runs took 1.17 to 1.29 times that, so
`healSlowdown` is now their median, 1.2. Part of the excess is fixed, and would vanish in a heal of hours. But the excess grew with
the heal (0.3 to 0.5 s for a node, 0.7 to 1.1 s for a rack), so we take it as a factor. The hours quoted in [forecast.md](forecast.md) are from before this.
It may still be too kind to `mbr`: the simulation's rack takes 38.9 hours, where its bytes over the links' budgets make 26.2.
