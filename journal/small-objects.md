# Small objects: batch, or pack?

**Problem.** A stripe costs a call and a sync on each of its 40 or 48 nodes, and a manifest with each fragment, however
small it is. Imagery comes with many files under 64 KiB. Repair always batches, up to 1,024 stripes a call. The question was
whether to pack objects into shared stripes as well, and when a pack should leave.

No packing is df37c06 with `packRuns = 1` in `internal/gateway/object/pack.go`. The machine is that of
[docs/performance.md](../docs/performance.md).

## Writing

    regrow bench serve --preset mix --read-rate 1000 --write-rate 250 --data 200MB --duration 5s --warmup 1s

| | reads: p50, p99, ms | writes: p50, p99, ms | CPU, s: gateways, nodes |
|---|---|---|---|
| no packing | 1,639, 4,950 | 3,861, 7,393 | 114, 93 |
| again; 24% of requests failed or were not sent | 7,303, none | 7,950, none | 141, 117 |
| a pack leaves every 15 ms (6f4d1ff) | 193, 1,261 | 1,658, 2,591 | 74, 71 |
| again | 79, 111 | 154, 219 | 49, 59 |
| a pack fills while the one before it is stored (df37c06) | 73, 103 | 152, 210 | 40, 53 |
| again | 72, 84 | 142, 191 | 38, 50 |

Without packs the machine fell behind both times. The timer, our earlier design, fell behind once and kept up once: this
load is at its edge. Spread over eight gateways, it brings a write every 32 ms, so most timed packs hold one object. A pack that
waits for the one before it grows just when stripes are slow, and a lone write waits for nothing. It kept up both times, on the
least CPU. Two runs each are thin evidence between those two, and their commits also differ in other ways.

## Healing

    regrow bench heal --scenario rack --link 0 --profile mbr --small-share 1 --data 60MB --read-rate 0 --write-rate 0

| about 3,900 objects; one run each | fragments | rebuilt, MB | held by the two nodes, MB | heal, s | cross-site: metered, planned |
|---|---|---|---|---|---|
| batches alone | 4,938 | 2.72 | 5.32 | 0.55 | 1.362, 1.196 |
| packs and batches | 854 | 2.73 | 3.29 | 0.31 | 1.267, 1.200 |

Batches alone heal 9,000 fragments a second, so repair could have done without packs. But a fragment of these objects is about
550 bytes, and what is stored with it doubles that. Packs cut that overhead from 95% to 21%, and the links' excess over the plan from 14% to 6%.
With 70% of objects small and the rest 60 MB, `local` healed 212 MB/s against 361, and sent nothing between sites.

**We keep both.** The price is that objects which share a stripe share its fate: its space is free only when all of them are gone.
