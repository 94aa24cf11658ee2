# Comparing members without stopping them

## The problem

etcd's database has no checksums, so members [compare theirs](etcd-guard.md#flipped-bits), and one that is outvoted rejoins. They used etcd's own hash. It holds the index's lock while it
notes every key, and then a read transaction that no write can pass. A member that started asked all the others for it at once. With 4 million objects and members 30 ms
apart, restarting one follower stopped the group for 11 to 18 s, and 3,539 of 25,725 calls failed. None failed with the hash off.

## The options

Only the last was built.

| | |
|---|---|
| Use the hash that etcd works out while it compacts | It is free, but a member that starts has none until the next compaction, and would serve unchecked or wait for minutes. |
| At the start, check each value's own checksum, and leave the rest to the scrub | The peers would do nothing. But a page whose count has lost a bit drops keys, and a deletion has no checksum. Such a member says 404, and that a live stripe has no reference. |
| Compare ranges of revisions | The file is read in order, which is faster. But members differ there for as long as a compaction runs. |
| **Compare stretches of keys, each as of one revision** | It takes no lock for longer than a client's read does, and a compaction changes nothing. |

A stretch is 8,192 keys, read 256 at a time. Its digest has each key, value, lease and revision number. A member that had missed an entry would still agree on
every stretch that the entry did not touch, so each digest also has the first change of its own revision.

A member that starts still has **all** its keys confirmed before it serves. So what its peers do is bounded in rate, and not in amount: each has two stretches in hand at most, and does a quarter of
one pass. The first stretch goes to all of them, as the whole hash did, so a small database is checked as it was before. Each later one goes to one peer, and to all only if that one differs.
While it serves, a member compares one stretch every 5 s.

What is given up: old revisions are not compared, only what a read would now see. And in a large database, rot that a member copied from its leader passes if the leader is the one asked. The scrub then finds it in both.

## Measured

With 10 million objects a member confirmed its keys in 29 s with one stretch for each peer, and in 16 to 26 s with two. [Later runs](catalog-at-size.md#routine-work) have the latencies, and no call failed in them.

**A test that was wrong.** The test of the scrub flipped a bit in an idle member, and nothing noticed. etcd goes on reading the last values written from a copy in its memory until the
next write. The member was in fact answering rightly. The test now writes.
