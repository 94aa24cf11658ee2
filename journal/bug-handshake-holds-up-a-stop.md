# A connection that said nothing held up an etcd member's stop

**Fixed.** A member could take two minutes to stop, or to close its port for upkeep.

- **Found by** reading gRPC's shutdown, after a member in `TestAMemberThatStartsHasItsLastKeyConfirmed` had once not exited within a minute. That run left no stacks, so it is not proved that this was its cause. 167 stops of busy leaders under the race detector did not repeat it. A member that does not exit now prints its stacks.
- **Cause:** even `Stop` waits for handshakes under way, and gRPC gives each two minutes.
- **Fix:** the ports of members and ledgers give a handshake the 10 s that their clients do.
- **Test:** `TestAMemberStopsBesideAConnectionThatSaysNothing`.
- **Cost:** none.
