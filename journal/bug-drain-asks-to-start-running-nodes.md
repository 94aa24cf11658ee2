# A site's move asked for its old nodes to be started

**Fixed.** A move of whole copies logged "stripes may be left only on" the old site's nodes, and said to start them, even if all were running. Nothing was at risk.

- **Found by:** testing on real processes, with a dead donor. A simulation showed the line 13 times in a plain drain.
- **Cause:** the new site has no witness of its own, and a job's first listing does not ask other sites' nodes which disks they are on. So it could not yet trust any list, and blamed the nodes that it had not asked. Its second listing asks, and the job ends.
- **Fix:** the first attempt gives its true reason (`Core.doubt`). No decision has changed.
- **Weighed and dropped:** to make the first listing thorough. It would wait for every slow node before anything is rebuilt.
- **Test:** `TestAPlainDrainTellsNobodyToStartNodes` in test/sim/takeover.
- **Cost:** none. Such a move still lists its volume twice.
