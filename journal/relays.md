# Rebuilding a site over nine links

**Problem.** `bench project --scenario site` gave 17.5 days, with the three links into the site 99% busy and its disks 8%. Any three sites hold exactly the data, so each survivor must
send all that it has: 2.5 for each byte rebuilt is the floor. But the six links between the survivors were idle. Until the site is back, a rack and one node elsewhere lose data.

**Roofline.** If one survivor collects the other two's shares and passes on the result, a byte of the site's ten outer fragments crosses one link into the site and two others. Taken in turns, that
loads all nine alike: three times the rate, or 5.83 days.

## What a relay is asked

| option | |
|---|---|
| A chain, in which each site adds its term to a running sum | The same bytes and links, but three hops, and a failure in the middle has no good owner. Not built. |
| The worker's own plan, with its far sources merged into one | The planner knows only sums over one site, so it could not plan again with the merged one in hand. Not built. |
| **The relay repairs some of the lost fragments as if they were its own, and sends those** | It needs no new algebra. The relay runs an ordinary plan through `gather`, which goes round its helpers' failures. The worker gets whole fragments, which the planner can use like any in hand. |

`Relays` plans both legs and compares bytes and dollars with the direct plan, so it knows no profile. In the tests it finds all the relays for every loss of `local` that crosses a link.

## Which route

The healer chooses for each batch, by the bytes that it has booked on each link. Taking turns by the volume's id was not built: with 16 volumes the turns are uneven, and one throttled link would stop a third of them.
With a link into the site or between two survivors at a twentieth of its budget, a rebuild takes 0.56 to 0.58 of the time of three sound links.

**Wrong guess: relay whenever the links have a backlog.** It made heals that the disks limit slower, since a relay reads 30 fragments where the direct plan for three losses reads 21, and holds the batch for longer.

| projected under `tidewater` | direct | relays at a backlog of 1 s |
|---|---|---|
| 40 at random | 41.5 h | 42.2 h |
| half of two racks | 44.5 h | 45.1 h |

A batch also changed its kind of route between tries, and then missed the pieces that its gateway had kept. So relays are used only when most of a volume's fragments in the site are lost.

## Keeping both legs busy

A link sends three answers at once. They end together, and the next link has nothing until then. In virtual time, with budgets of 1 MB/s and stripes of 2 MB:

| | time ÷ the least that three links allow |
|---|---|
| no relays | 1.007 |
| relays, three answers at once | 0.417 |
| the same, with twice as much booked | 0.375, and a dead relay wasted 7% of a small rebuild, not 4% |
| **one answer at a time** | **0.356** |

One TCP stream may not fill a long, fast link. So only an answer that takes over 0.1 s of the budget goes alone.

## Results

    regrow bench heal --scenario site --link 200Mbit --data 2GiB --object-size 12MB --read-rate 20 --write-rate 0.5 --write-size 1MB

Real processes, in turn, on a machine that was busy with other work. The links are the limit.

| | MB/s rebuilt | bytes between sites for each, on the meter | read p99 in ms, quiet → healing |
|---|---|---|---|
| without relays | 14.7, 14.8, 14.8 | 2.506, 2.508, 2.506 | 88 → 791, 93 → 164, 87 → 165 |
| **with relays** | **40.2, 39.9, 40.3** | 2.505, 2.505, 2.505 | 83 → 157, 90 → 175, 83 → 169 |

That is 2.7 times the rate, in heals of 21 s whose start and end count. No read failed or was wrong.

The projection gives **5.9 days**, with the links 98% busy, for the same 2.50. It charges the three crossings and the same reads, and takes it that the gateways keep up.

`go test -tags projection ./test/sim/repair -run PartOfTheProjected` tries that on the real roles: one gateway a site, with the default memory and a quarter of a 40 Gbit/s link, as each of Tidewater's four has.
The links into the site were 99.9% busy, in one run. It sent 2.56 for each byte, and we did not find out why. With modelled disks in the rebuilt site too it sent 2.50, and the links were 81% busy. We blamed the gateway's memory,
but three times as much gave 77%. The limit was those 40 disks, which in a heal of four seconds get one stripe at a time. Virtual time shows nothing of processors or ports: each of those gateways takes in about 3 GB/s and sends about 2.

## The price

- A relay keeps nothing. When a site or a link that it needs fails, what the others have sent it is sent again: at most what is booked, 4 s of each link's budget. A reviewer's runs, in which that is a seventh of the whole rebuild:

  | trouble | bytes ÷ plan, direct | by relays |
  |---|---|---|
  | a helper restarts, or has rot | 1.001 | 1.001 |
  | a relay's gateway is killed | 1.004 | 1.017 |
  | the link between two survivors is cut for 20 s | 1.001 | 1.045 |
  | a gateway of the rebuilt site is killed | 1.010 | 1.044 |
  | three helpers of one site are down for 10 s, which leaves no margin | 1.001 | 1.084 |
  | the same, four times | 1.004 | 1.137 |

  Keeping the sums at the relay would help only a retry by the same gateway, and 150 MB of them are nothing beside the 30 GB that are under way at full size.
- Relays have their own shares of a gateway's memory, so that they hold up no site's own repair and wait in no circle. That makes every other share 9% smaller.
- Clients' reads between the survivors now share their links with repair. With reads that take about 40% of a 40 Mbit/s link, the median went up by 16 to 35% on five seeds, in virtual time, and p99 by 32% on the first.
- If the links between survivors cost more than those into the site, there is no relay, whatever `hour_worth` says.
- The same reviewer found that a node could make its gateway allocate any amount, by asking a relay with a slack. That is refused.
