# Idle connections could take all of a gateway's descriptors

**Fixed.** With a low limit of open files, connections that did nothing could leave a gateway none for a node that had restarted. If no more than half of the nodes did, [nothing noticed](bug-starved-gateways-stop-all-writes.md), and writes were slow or failed.

- **Found by:** A tester of [an earlier fix](bug-slow-nodes-put-sound-sites-out.md), who lowered the limit to 3. Whether a gateway could get there by itself was left open.
- **At the limit that the units set it cannot.** That is 1,048,576. A gateway has at most 10,000 client connections and 512 lines to each process, of which 64 may be idle, and 4,096 in each of two pools.
  With 300 nodes in a site that is under 180,000, and the nodes' and other gateways' lines to it are bounded in the same way, at under 170,000. A flood at the cluster's own port is the firewall's to stop.
- **At a limit of 1,024 it did,** on real processes. 1,500 idle clients at each of a site's gateways took every descriptor, half of its nodes restarted, and PUTs in another site took up to 6 s. With the fix the gateways held about 615, and PUTs took 0.2 s.
- **Cause:** Those numbers took no notice of the limit, and no document named one. Below about 19,000, idle connections alone could use it up.
- **Fix:** Clients get at most half of the limit, and each pool's idle lines an eighth. docs/operations.md names the limit to set.
- **Test:** `TestIdleLinesLeaveMostDescriptorsToOthers` in internal/rpc/wire, and `TestClientsLeaveHalfOfTheDescriptorsForCallsToNodes` in internal/gateway/s3.
- **Tried to break it:** A second tester only read it, and saw the test of idle lines fail without the fix.
- **Cost:** None at a limit of 32,768 or more. Below that a gateway dials more often, and below 20,000 it refuses clients sooner.
- **Not covered:** Calls under way can still use up a low limit, for as long as that load lasts. A limit that is lowered while the gateway runs is not noticed.
