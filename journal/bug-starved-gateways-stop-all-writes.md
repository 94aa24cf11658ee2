# Gateways that could not reach their nodes stopped writes in every site

**Fixed.** If one site's gateways still answered, but could not reach that site's nodes, all writes and deletes failed in every site, under a healthy status.

- **How it showed:** both gateways of a site had no file descriptor left, and its nodes restarted. 36 of 36 requests in the other sites got 503. With the same gateways killed, all succeeded.
- **Found by:** a tester of the core, on real processes.
- **Cause:** a gateway passed on its healer's view of the site, and the healer reached the nodes. So the site counted as in, and no volume was opened without it.
- **Fix:** when three nodes that the healer calls well fail a gateway's calls, it probes all of them, and waits up to 10 s. If most fail that more than once, and have answered no write for 10 s, it stops answering other gateways' probes, until it reaches them again.
  The others then do without it as if it were dead, and without its site if it was the last. `status` has `requests-fail` with its name.
- **Not covered:** a gateway that misses half of its site's nodes or fewer. Writes are then tried on other volumes, and may fail. Nothing is noticed until a client's request meets the fault.
- **Test:** `TestWritesGoOnWhenASitesGatewaysCannotReachItsNodes` in test/halves_test.go.
- **Tried to break it:** another tester, on real processes, who found that [slow nodes put their site out](bug-slow-nodes-put-sound-sites-out.md).
- **Cost:** one probe a second to each node while several fail a gateway's calls and the healer has not said so. Writes may still fail for the first 15 s, or 25 s if the connections are dropped with no answer. That, and the case of fewer nodes, were [mended later](bug-writes-fail-until-a-fault-is-noticed.md).
