# A gateway on an empty disk gives too low a bill

**Open.** While its site's other gateways are down, the bill lacks what only they know, and does not say so. It is right again when one returns, unless a process has restarted a second time by then. Only the larger of its two earlier counts is kept in that case.

- **Found by:** reading, and then this simulation, in which a bucket's bill fell from 6.8 MB to nothing. The second restart was only read.
- **Cause:** a gateway cannot tell a replaced disk from a new cluster, and its answer has no place for a doubt. A tally does not say which boots it includes.
- **With no disk lost:** a gateway that was down lacks what its site sent meanwhile, and cannot know that. If it returns after its peers have stopped, the bill is too low in the same way. A script on real processes found that: 100 MB fell to nothing, and came back with the peer.
- **Tests:** `TestABillThatLacksAGatewaysCountsSaysSo` and `TestABillFromAGatewayThatWasDownSaysWhatItLacks` in test/sim/traffic, marked as expected to fail.
- **Weighed and dropped:** to refuse the bill until the gateway has heard from a peer. A new site whose second gateway has never run would then have no bill.
- **What a fix needs:** an answer that names the gateways whose counts it lacks, and a tally that names its first boot. Both change a format.
