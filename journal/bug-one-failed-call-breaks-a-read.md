# With no margin left, one failed call broke a read off

**Fixed.** With a site and two nodes lost, a read needs every node that is left. It ended in a 503, or a broken connection, if one call to such a node failed. No answer was wrong.

- **Found by:** `TestSeveralLossesCostWhatWasPlanned/mbr/rack/real`, on starved cores.
- **Cause:** a read gave a helper up for good after one failed call, or after it had twice been found silent. That suits a read which has others to ask.
  And once it needed any helper that it had missed, it planned with all that were down, so it first waited for the site that was known to be cut off.
- **Fix:** a client's read that is left without a plan takes back those that it gave up, up to three times, after 50 ms, 250 ms and 1 s (gather/insist.go). It asks those that the healers count as present before the others, and waits for late ones.
- **Tests:** those in internal/gateway/object/insist_test.go, in virtual time.

| who is asked again | |
|---|---|
| Every helper, after any failed call | Each read would call a node that has just died several times, although it can go round it. Not built. |
| All that were given up, as a last resort | A read beyond the code's tolerance would hold its memory for up to half a minute, for as long as the outage lasts. Not built. |
| Those that the healers now count as present | Where processors are short, a live node is called silent in just those moments. Not built. |
| **All but those that were down when the read began, and still are** | Only reads that meet the fault as it happens fail later: by 1.3 s if nodes refuse, and by about 20 s if they are silent. |

**Limits.** A node that fails every probe is still given up after five calls, or after one if it was known to be down all along. The reads that confirm a block, or search for a forger, do not ask again, since each has something else to try.
