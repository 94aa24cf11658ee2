# A gateway on an empty disk gives too low a bill

**Fixed.** While its site's other gateways are down, the bill lacks what only they know, and does not say so. It is right again when one returns, unless a process has restarted a second time by then. Only the larger of its two earlier counts is kept in that case.

- **Found by:** reading, and then this simulation, in which a bucket's bill fell from 6.8 MB to nothing. The second restart was only read.
- **Cause:** a gateway cannot tell a replaced disk from a new cluster, and its answer has no place for a doubt. A tally does not say which boots it includes.
- **With no disk lost:** a gateway that was down lacks what its site sent meanwhile, and cannot know that. If it returns after its peers have stopped, the bill is too low in the same way. A script on real processes found that: 100 MB fell to nothing, and came back with the peer.
- **Weighed and dropped:** to refuse the bill until the gateway has heard from a peer. A new site whose second gateway has never run would then have no bill. To ask every gateway would cast doubt on a whole bill whenever one is down.
- **Fix:** a gateway names the peers that have not answered it since it started, and the bill says so. It fetches a peer's tallies as soon as that hands its own in.
  From the third cluster format on, a tally names the boots that it includes. Two tallies with none in common are added, where the larger used to win. It names the first 16 and the last 16, so it stays small.
- **Tests:** `TestABillThatLacksAGatewaysCountsSaysSo` and `TestABillFromAGatewayThatWasDownSaysWhatItLacks` in test/sim/traffic, and `TestCountsThatBeganFromNothingAreAddedToThoseThatReturn` in internal/control/billing.
