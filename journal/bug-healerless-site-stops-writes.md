# A site without a healer stopped writes everywhere

**Fixed.** When one site lost its healers and two or more nodes while a gateway of it still answered, writes failed in every site.

- **How it showed:** PUTs got 503 "12 volumes were tried", or no answer if the nodes were frozen, until a healer was back.
- **Cause:** Five seconds after its healer's last word a gateway passed on an empty view, which says that every node is well. So volumes on the dead nodes stayed open, and none was opened without them.
- **Fix:** A gateway that hears from no healer probes its site's nodes, and passes on what it finds. A node that refuses a write, as with a failed or full disk, gets writes only as a last resort for a minute. Other sites' repairs now see those nodes as absent, and nobody records their death, so those sites' healers [add up their absence](bug-unled-helper-is-dead-at-once.md).
- **Test:** `TestWritesGoOnWhenASiteLosesItsHealersAndSomeNodes` in test/halves_test.go, and `TestNoRepairWaitsForEverForAHelperInASiteWithoutAHealer` in internal/healer/core.
- **Cost:** One probe a second from each gateway to each node while the site has no healer, and one local read of the map every 2 s by each leader. Writes may still be slow or fail for the first 5 to 7 s.
- **Tried to break it:** A second engineer, who wrote none of it, tried restarting that site's gateways meanwhile, hung disks, nodes that die a minute after the healers or that return, and two and all four sites without healers. None of 160 PUTs in each case failed or took over 1 s.
