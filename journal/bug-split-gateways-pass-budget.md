# Gateways that were split from each other passed a link's budget

**Fixed.** If a site's gateways could not reach each other, and the fault went one way only or the site had no healer, repair sent up to a budget for each side.

- **How it showed:** by reading. With two gateways a one-way fault gives 1.5 times the budget, and a split with no healer twice.
- **Cause:** an owner counted the gateways that it reached, although those might spend from another. And it took a gateway for dead on the healer's word alone, or without one on its own.
- **Fix:** each gateway lends its equal share to the one that it takes for the owner, and an owner hands out only what it is lent. To know that, gateways ask each other whom they miss (relay/hearing.go).
  A share is given away only if a healer leads, and neither it nor any gateway of any site that answers can reach the share's gateway. One that learns this of itself sends nothing.
- **Test:** `TestNoSplitOfASitesGatewaysPassesALinksBudget` in internal/gateway/relay/peers_test.go tries every set of one-way faults among three gateways and a healer. The lab has no such fault, so it tests the rule and not the calls.
  `TestTheShareOfADeadGatewayIsUsedByTheOthers` in test/budget_test.go has those.
- **Cost:** a new call, `missed`, twice a second between a site's gateways, and to other sites' only while one of them is missed. 0.1.0 refuses it. While a site has no healer, a dead gateway's share is not used.
- **What no fix can reach:** two gateways of different sites that reach each other and their nodes, and that no other gateway or healer reaches, look dead to the rest. The one that sends keeps its share, on top of the budget.
  Only never using a dead gateway's share would prevent that, at a cost to every repair that loses a gateway. News of a change also takes up to a second.

Changed test: `TestGatewaysThatCannotReachEachOtherShareALinksBudget` has the same steps and figures, and now says whom its peer misses. The planted bug "each gateway takes the whole budget" patches the line that replaced its old one.
