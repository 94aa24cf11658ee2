# The status left out repair's questions

**Open.** Repair's figure in the status counted only the pieces that it sends between sites. It still leaves out repair's changes to the map.

- **Found by:** comparing the status with the link meter in simulations. It was 2 to 3% under the meter in rebuilds of 25 to 100 MB.
- **Cause:** a gateway counts an answer as it sends it (`Relay.answer`). Only `regrow bill` counted at the sockets.
- **Fixed in part:** the status has the sockets' counts too, by cause, in `billed_bytes` and in a line under repair's traffic. Changes to the map share their connections with all other metadata, and count as that.
  `cross_site_bytes` still has only the pieces, since tests and operators see by it that a repair sent none.
- **Fixed further:** "Measured", in `regrow status` and the console, is now the sockets' count, with questions, lists and TLS. For one node of a 20 MB archive, the meter still reads 1.08 to 1.13 times that. By reading, the rest is the changes to the map, which etcd's members pass on among their other messages.
  With the gauge set just after the writes, the test passed at 0.96 to 0.99, but only because that took too much for the idle links' share.
- **Failed attempt:** to put the sockets' count of repair into `cross_site_bytes`. The marked test then had 1.92 bytes on the meter for each one counted, since that count trails and lacks the changes to the map.
  And a repair within one site showed 9,716 bytes, where `TestAWiderShapeRepairsAsManyAsItsParitiesInsideTheSite` demands none.
- **Test:** `TestTheStatusCountsAllThatRepairSends` in test/sim/traffic is marked. `TestTheStatusBillsAllThatCrossesInASitesRebuild` holds the sum of all causes against the whole meter, in both directions, with the same limit, over a site's rebuild. One node's repair is too small for that, since the counts trail. For that, the simulator's etcd counts its messages as a real member does.
- **Cost:** each gateway's answer for the status has about 50 bytes more. The counts trail by up to 2 s, and leave out [what the bill does](../docs/bill.md).
