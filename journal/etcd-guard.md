# An etcd member that has forgotten something

**Problem.** Raft trusts a member to remember its votes and the entries that it acknowledged. An old copy of its disk
breaks that. `TestWithoutTheGuardAFreshCopyLosesWrites` shows it on five real members: one returns with an old log, votes
for a peer that never had the newest writes, and they are gone (48 to 63 wrong answers in each run that we looked at).

## Options

These were reasoned through, and only the last was built.

| option | why not |
|---|---|
| A counter that rises at each start | A copy taken during a run has the same counter as the state that it replaces. |
| A counter that rises every few seconds | Narrows the window and cannot close it, short of a synced write on the peers for each entry. |
| Rejoin as a learner after every unclean stop | Sends a whole database across a link for each crash, and deadlocks after a power cut, when all five are unclean. |
| Start only if no peer's log is longer | After a power cut the logs differ by a few entries, so fewer than three may start. |
| Let only two members with short logs run | With a member absent, three must run, and the absent one may be a third. |
| **The counter, the leader's word, and a limit on whom a member votes for** | Chosen. `internal/meta/guard` gives the rules and the argument. |

The third rule needs no change to etcd. A member's votes travel on streams that its peers fetch from its own port, so it
simply does not serve them to a peer with a short log. That is why we run `etcdserver` behind our own listeners, and not
`embed`. We also write each new log ourselves: etcd's way of joining resolves every peer's host name, and from its source
would stall for 30 s where a proxy hides them.

The third rule alone is enough for any two faults. The counter stays because it turns most cases of three faults into a
wait and not a loss. The price: with a site of two members away, a third that returns with an old copy stops the group
until the site is back.

**What remains.** Three faults at once: a copy less than about 5 s old (or one taken since the answering peers last heard
that member), and both other holders of its last entries silent or forgetful too. No protocol can tell that from an honest
restart with a site down. A virtual machine restored together with its memory never starts, so it is never checked.

## Flipped bits

The log has checksums and the database has none. etcd's own comparison raises an alarm that stops the whole group, so we
compare and act ourselves: a member compares with all its peers before it serves, and with one now and then.
The outvoted member rejoins. Until then the client's checksum on each value turns a bad answer into a read elsewhere. It
covers the key and the value, not the revision numbers beside them.

Hashing held up the member's writes, and on a large database it stopped the group. Members now [compare stretches of keys](comparing-members.md).
The log is read back every 15 s, or rot could gather unseen on three
members and stop the group at the next power cut.

## Evidence

- Every combination of fates for five members, with at most two faults, played against the pure rules: 1,086 cases, each
  of which elects a leader, and none a wrong one. Without the rules 540 can lose the entry.
- Tests on real processes under load, one for each case (`internal/meta/guard_test.go`).
- A throwaway script that drew two faults at a time (erase, roll back, kill, pause, cut), in a third of the rounds with
  every member killed too: 668 faults in three batches, with no lost write and no stale read.
- Another that flipped three bits in a stopped member's database, 160 times, half of them in page headers: no crash and no
  lost write; 151 rejoined, and 9 flips were harmless.

`go test -run '^$' -bench Recovery -benchtime 7x ./internal/meta`, 30 ms between sites, a nearly empty database, on a
shared 32-core machine at load 35 to 55. Seconds until a write succeeds in the site that was struck:

| | median | worst |
|---|---|---|
| leader killed | 1.4 | 1.9 |
| leader paused | 2.1 | 2.3 |
| leader stopped gracefully | 0.3 | 0.4 |
| the site's member killed | 0.4 | 0.4 |
| the site's member paused | 2.3 | 2.3 |
| a member erased, until it serves again | 1.0 | 1.3 |
| all killed and restarted | 0.9 | 1.2 |
| all erased, until a new group serves | 1.0 | 1.2 |

Clients have since been given one more probe's patience, which adds up to 0.3 s to the two rows of pauses.

## What went wrong

- **We checked the database with bbolt's cursors, under `recover`.** With flips in page headers, two of two runs ended with
  a member that neither served nor logged anything. We took it for a cursor going round a cycle of pages, and wrote a walk
  that visits each page once. The hangs went away.
- **A learner never notices that its leader is dead**, since it holds no elections. In a lab with one member rejoining, a
  site cut off and the leader restarted, the old leader believed the learner's report and waited for itself. The group was
  down for the 18 s until the site returned. The script above had missed it, because its learners were promoted at once.
- **For its first 5 s, a group could forget that a member had run.** A founder sends its count as it starts, and a peer
  that is still blank keeps nothing. Erased before its next count, it found that nobody had heard of it, founded the
  same history again, and voted under its old id. `TestErasedMajorityFoundsNoRival` failed so in 3 runs of 24 on
  8 cores. A member now takes up its peers' counts from their reports before it starts, so of any two that have run,
  each knows of the other.
- **Closing a log that was opened for reading always returns an error.** We passed it on, so every running member without
  a leader seemed absent, and two tests deadlocked.
- **The hash first rested for 1,000 times as long as it had taken.** On a starved machine one test saw no rejoin within a
  minute of a flip, and a stall of 60 ms during a hash would do that. It now goes by the size of the database. But the
  failure came back, and the test was at fault too: bbolt moved the page between its finding the value and flipping it, so
  the flip missed or struck something else. It now pauses the member, and checks that the flip took hold.
- **Those stray flips showed what damage to a running member's pages can do.** One crashed it. Once a leader went on
  leading and answered nothing for a minute, which we take for a cycle of pages and did not catch again. A serving member
  that applies nothing for two minutes now crashes itself, and rejoins at its next start. Only the timer has a test.
- **A run of the tests with 27 groups at once, under the race detector, on a machine at load 240, failed widely.** The
  ledger was synced under the lock that answers peers, and the questions had a fixed timeout; either could make a slow
  member look absent. Both are changed. We did not repeat that load. For a while the tests ran only six groups at a
  time, which was [undone](changed-tests.md).

## Members that are ahead of their group

Three members were started on old copies, elected a leader, and took writes. The leader vouched for the other two, since it counted on nothing of theirs. But they had
committed entries that it lacked, so they voted and never caught up. `TestMembersThatAreAheadOfTheirGroupRejoin` is that case. Weighed on paper:

| option | why not |
|---|---|
| Compare terms and indexes | The three give the same ones out again. |
| Compare the counts | The three pass their old counts within seconds, and a copy may be fresher than the last count. |
| Rejoin when catching up takes too long | A timer, and the member votes meanwhile. |
| **Compare the entry at the member's commit index** | Chosen. If the leader's files no longer go back so far, the member rejoins too. It would soon have needed a whole database anyway. |

A member that rejoins also forgets its peers' counts. Those of the lost history would make each of the three look like an old copy at its next start.
With no leader there is nobody to compare with, so that case [cannot be mended](suspicions-metadata.md#left-as-they-are), and the [guide](../docs/recovery.md#restore) says how to avoid it.

## The handover that no test missed

A planted bug took out the handover at a stop, and no test failed. We had guessed that etcd's own covered for it. It was ours: a stop handed over twice, before the client port closed and again
before etcd stopped. The second only served a leader that is stopped before it has ever served, which costs one election, so it is gone.
The other planted bug, writes that are not held back, needed a write to fall into a few milliseconds. A test now hushes a member, and never hands over.
