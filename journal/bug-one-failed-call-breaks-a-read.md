# With no margin left, one failed call broke a read off

**Fixed.** With a site and two nodes lost, a read needs every node that is left. It ended in a 503, or a broken connection, if one call to such a node failed. No answer was wrong.

- **Found by:** `TestSeveralLossesCostWhatWasPlanned/mbr/rack/real`, on starved cores. One more run of the old code on three cores read every object, so the cause below comes from reading the code.
- **Cause:** a read gave a helper up for good after one failed call, or after it had twice been found silent. That suits a read which has others to ask.
  And once it needed any helper that it had missed, it planned with all that were down, so it first waited for the site that was known to be cut off.
- **Fix:** a client's read that is left without a plan takes back those that it gave up, up to three times, after 50 ms, 250 ms and 1 s (gather/insist.go). It asks those that the healers count as present before the others, and waits for late ones.
- **Tests:** those in internal/gateway/object/insist_test.go, in virtual time.

| who is asked again | |
|---|---|
| Every helper, after any failed call | Each read would call a node that has just died several times, although it can go round it. Not built. |
| All that were given up, as a last resort | A read beyond the code's tolerance would hold its memory for up to half a minute, for as long as the outage lasts. Not built. |
| Those that the healers now count as present | Where processors are short, a live node is called silent in just those moments. Not built. |
| **All but those that were down when the read began, and still are** | Only reads that meet the fault as it happens fail later: by 1.3 s if nodes refuse, and by 20 to 30 s if they are silent. |

## In virtual time

One site of four is cut off, and four nodes of another fail, so a GET of 12 MB cannot do without them. Each cell is one read.

| those nodes | before | after |
|---|---|---|
| pause for 3 s as the read begins | read in 12.7 s | the same |
| for 15 s | read in 15.5 s | the same |
| for 25 s, and for 40 | an error after 19.3 s | read in 25.0 and 40.9 s |
| for 25 s, having been paused for 5 | an error after 17.9 s | the same |
| answer 2 s late | read in 14.9 s | read in 9.6 s |
| answer 8 s late | an error after 23.9 s | an error after 51.1 s |

**What is left.** A node that answers nothing for about 6 s on each try still counts as gone, and one that was called absent before the read gets only one try.
The first row waits for the site that is cut off, because the paused nodes are called absent too. To ask single nodes before whole sites should mend that, and was not tried.
The reads that confirm a block, or search for a forger, do not ask again, since each has something else to try.

**A wrong guess:** that it was enough to ask again when no plan is left. A test showed that the read then tried the site that is cut off first.

## A node that is seconds late

A tester (a model) showed the last row on real processes: 503 after 30 s, with one node 8 s late. Each try closed its connection, so the next began with a handshake again.

To wait 25 s for any absent node would make every read that cannot succeed hold its memory that long. So each gateway keeps one patient probe of each absent node of its site, every 30 s (`relay/absent.go`). A read waits twice as long as that took, if it was answered, and no longer than before for a node that is silent.
`TestAReadWithNoMarginWaitsForANodeThatAnswersSecondsLate` shows it. A read that begins after the node was called absent, and before that probe is answered, still fails. So does one that needs a node which is over 10 s late, since no connection to it is made.

A probe's time counts only until its node is back. At first it was kept, so a node that had stood still once was waited for when it fell silent again. `TestAReadDoesNotWaitOutEachSilentNode` caught that, with reads of 28 s.
