# A site whose etcd member was not heard served nothing, and passed for healthy

**Fixed.** If a site's catalog member still heard its leader, but the leader no longer heard it, that site's gateways answered 503 for the group's keys while their `/healthz` said 200. They could have used another site's member. Other sites went on, and no answer was wrong.

- **How it showed:** `regrow lab cut d --to c --one-way`, with the leader in c. For all of 45 s a HEAD at d got 503, and `/healthz` 200. With both directions cut, every HEAD succeeded.
- **Found by:** a tester of faults on real processes. The author reproduced it.
- **Cause:** Clients choose a member, and judge their own health, by whether it names a leader. It did so while heartbeats arrived.
- **Fix:** A follower whose clients' reads have brought no answer from the leader for a second asks for a read index itself. After 6 s of asking in vain it names no leader, as if it were cut off both ways, until the first answer.
  So that an overload does not pass for this, time counts only while the same leader's heartbeats keep arriving and the member has nothing left to apply, and is counted in the member's own looks and not by the clock. A leader never doubts itself, so clients always have a member to go to.
- **First attempt:** The member held its probes back, as for a hung disk. By reading, a site from which nothing leaves would then have lost the reads that need no leader.
- **Tests:** `TestAClientWhoseMemberIsNotHeardIsServedOrNotReady` and `TestAMemberThatNobodyHearsIsNotReadyAndServesLocalReads` in internal/meta/silence_test.go have real members, since the simulated etcd runs no Raft. `TestOnlyALeaderThatIsHeardAndDoesNotAnswerIsGivenUp` counts the seconds.
- **Changed test:** The first allowed 15 s by the clock, which a starved machine can miss, and passed if the client was merely not ready. It now has the package's limit for a stuck test, and demands that the client is served, is ready, and returns to its member after the cut. The third test holds the time to the second.
- **Cost:** The site's requests for that group still wait or fail for about 8 s. An idle follower asks every 2 s, beside ten heartbeats a second. With [your own etcd](../docs/settings.md#etcd), a member is still taken at its word.
- **Tried to break it:** A second tester, on real processes, found no break. With the catalog's member unheard, its site served again within 9 s. With the map's, reads went on, but the site's healer lost its lead, and PUTs there waited or failed for up to 14 s, until volumes were opened without the other site. No member was wrongly called unheard while leaders and followers were frozen nine-tenths of the time, restarted or replaced.
