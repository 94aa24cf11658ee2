# A site whose etcd member is not heard serves nothing, and passes for healthy

**Open.** If a site's catalog member still hears its leader, but the leader no longer hears it, that site's gateways answer 503 for the group's keys while their `/healthz` says 200. They could use another site's member. Other sites go on, and no answer is wrong.

- **How it showed:** `regrow lab cut d --to c --one-way`, with the leader in c. For all of 45 s a HEAD at d got 503, and `/healthz` 200. With both directions cut, every HEAD succeeded.
- **Found by:** a tester of faults on real processes. The author reproduced it.
- **Cause:** Clients choose a member, and judge their own health, by whether it names a leader. It does so while heartbeats arrive.
- **How likely:** A connection must go on carrying one direction. If packets are lost one way, TCP should soon stall both for want of acknowledgements, but we have not tried that. A proxy or a firewall that acknowledges and drops could do it.
- **The fix to try:** None has been tried yet. Have each member ask its leader for a read index every second or so, and name no leader in its status once several in a row have failed. Clients would then move on as they do now.
  It must not take a slow leader or a starved machine for a lost one, or an overload would become an outage.
- **Test:** `TestAClientWhoseMemberIsNotHeardIsServedOrNotReady` in internal/meta, which is expected to fail. It has real members, since the simulated etcd runs no Raft.
