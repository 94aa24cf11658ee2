# The status advised deleting objects that a donor could save

**Fixed.** A share had moved without some stripes, whose last fragments were on the site that it left, the donor. When the donor returned, the status called those objects unreadable, and reads failed until the next attempt at the gap. The status did the same if the map was restored while the donor was down.

- **Found by:** trying to break [the fix for bad stripes](bug-bad-stripe-stops-a-move.md) on real processes. No release has it.
- **Cause:** the status excused a fragment only while the map named a dead former holder. Repair tried a gap only once in 1 to 16 times `dead_after`.
- **Fix:** before the status calls an object unreadable, it asks each node that a share may have left what it has (`check/donors.go`). One that is silent may have anything. A gap is due as soon as more nodes outside the volume can be asked than at the last attempt (`healer/core/donors.go`).
- **Test:** the three in test/sim/takeover/returned_donor_test.go.
- **Tried to break it:** the steps that first showed it, once, on real processes. The objects read 4 s after the donor's return. In a simulation, a donor that returns on empty disks still leads to `unreadable`.
- **Cost:** an object that is really lost is called `unreachable` while any node outside its volume's sites is silent and not removed. Finding lost objects takes a call to each such node, for each volume. A node's return can bring on an attempt that fetches in vain. If another node leaves just as the donor returns, the regular attempt fetches the fragments.
