# Slow nodes put their sites out

**Fixed.** If a site's nodes took about 2 s to answer, its gateways stood aside as if they could not reach them. With two such sites, every write failed. No release had this.

- **How it showed:** with all nodes of two sites slowed by 2 s, 48 of 48 PUTs got 503. Before [the fix that caused it](bug-starved-gateways-stop-all-writes.md), all had succeeded.
- **Found by:** a tester of the last fixes, on real processes.
- **Cause:** the gateway went by its ordinary probes, which wait 1.5 s. The healer waits 2.5 s or more, so in between a sound gateway seemed cut off from nodes that the healer reached.
- **Fix:** that question has its own probes, which wait 10 s, and for which any answer will do. A node that has answered a write in the last 10 s counts as reached too.
- **Test:** `TestSlowNodesPutNoSiteOut` in test/halves_test.go.
- **Cost:** a gateway that really is cut off takes 5 to 15 s longer to say so.
- **A later tester:** reran both cases on real processes, once each, and every request succeeded. Not settled: gateways with no file descriptors may go unnoticed if only half of the nodes restart. Writes then took up to 7 s. Idle connections [no longer bring that about](bug-idle-connections-starve-gateways.md).
