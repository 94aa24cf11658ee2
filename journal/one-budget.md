# One budget for a link

**Problem.** Each gateway had an equal share of a link's budget. Under a small budget few transfers are under way, so shares went unused. That had been cured
twice: the healer [stretched its queue](repair-protocol.md) until every gateway had work, and a large transfer was [divided](streaming.md) among the gateways by ranges of bytes.

| option | |
|---|---|
| The receiving healer spends the budget as it orders batches | A piece of an image is 6 MB, so at 1 MB/s nothing keeps to the budget over 5 s. It knows nothing of recoding. Not tried. |
| One gateway sends all of a link's repair | A budget of 10 Gbit/s would then pass through one process. Not tried. |
| The sending site's healer hands out the bytes | Its lease would make the budget exact under any fault. But a site without a healer would stop the repair of the others. Not tried. |
| **One gateway owns the budget, and senders ask it for 20 ms at a time** | Built. The owner is found as a stripe's cache owner is, among the gateways that answer. |

The price: if a site's gateways cannot reach each other, and still reach nodes and links, each side had the whole budget ([since mended](suspicions-repair.md)). The shares went over it too in
that case, by one share. A gateway that returns from a pause may own a link together with its stand-in until the next probe, half a second. And while an owner hangs, its links carry no repair until it
misses a probe, about 2 s. What clients leave of a link's *rate* is still shared out equally, since clients come to all gateways alike.

## Figures

Measured, as repair's share of its budget in the busiest 5 s, with `go test ./test -v -run 'Budget|Recod'` at a load average of about 55 on 32 cores:

| | |
|---|---|
| 2 MB/s, then 1 MB/s under clients, in virtual time | 1.005 to 1.008, then 0.990 to 0.993 (4 runs) |
| the same on real processes | 0.995, then 0.993 (1 run) |
| while each of a site's gateways is killed and started twice | 1.008 to 1.017 (11 runs) |

`regrow bench project --scenario rack --profile mbr --nodes-per-site 16 --rack-size 2 --holds 1.6GB --volumes 16 --link 100Mbit --load none` gives 206.7 s with the stretch and without.

## What went wrong

The new test failed at first, with 1.11 to 1.17. We blamed two owners at once. The meter, read every 200 ms, showed two other causes.

- **A gateway that had just started sent with no cap**, 0.9 s of the budget at once. Until it has read the map, it takes the cluster file's share for the budget, which is none on a link
  without a rate. The shares were read from the same place. It now sends no repair until it has the map, and the others have had time to probe it.
- **A paused process goes on writing in virtual time**, and 0.6 s of the budget crossed when it resumed. That is the simulation's fault, so the test pauses nobody. `TestRepairOutlivesSIGSTOPAndSIGKILL` pauses a gateway, but
  counts only the bytes wasted.

## The rule, in short

One gateway of the sending site owns each link's budget,
and the others ask it before they send. If it dies, another takes over within seconds. If a site's gateways cannot reach each other,
in one direction or both, each side has its share of the budget. A gateway's share goes to the others only if it looks dead to its healer, and to every gateway of any site that they can reach.
So while a site has no healer, the share of a dead gateway is not used.
