# One narrow gateway stopped its site's repair

**Fixed.** With one of a site's two gateways at 300 kB/s, no repair that needed the links ended for as long as that lasted. With that gateway dead the heal took 4 s.

- **Found by:** a tester (a model), on real processes.
- **Cause:** workers share their calls out over all gateways that answer the healer's polls, and a poll is too small to show a narrow port. Every batch needed both gateways.
- **Fix:** while a node is absent or a job needs the links, the healer sends each of its gateways a trial of 256 KiB a second. One that takes four times as long as the quickest, and 80 ms more, gets no new batches. If that lasts for 8 s, the batches from before are cancelled, as for a gateway that hangs. See `healer/core/gateways.go`.
- **Tests:** `TestRepairGoesRoundANarrowGatewayOfItsSite`.
- **Cost:** 0.5 MB/s for each gateway, inside the site and only in those times. Pieces that a lagging gateway has already fetched cross again, which is at most the links' queue of 4 s. A gateway of 0.3.0 refuses the trial, and is not judged.

| who could judge | |
|---|---|
| The worker, by its calls | A call waits for the link's budget and for another site's disks, so a slow one says nothing of the gateway. Not built. |
| The other sites' gateways, as the status does | They judge by clients' calls. With no clients they named nobody. Not built. |
| **The healer, by trials inside the site** | They cross no link, and the verdict is there before the first batch, since they begin with the node's absence. |

A false verdict adds no load, since all gateways cost the same, and the quickest is never left out.
