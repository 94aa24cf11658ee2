# When a call to etcd is given up

**Problem.** `TestRollingRestartFailsNoCall` failed one write in CI: "m3 stopped answering". Twice before we had answered such a failure by
lengthening one timeout. This time the host was busy, our cores waited for it 20 to 43% of the time, and `internal/meta` failed every run.
That gave us something to look at.

## Wrong guesses

We blamed the disk, since etcd's status call takes a lock that a commit holds. But a process beside the tests saw no sync take 0.4 s. Then we
blamed pauses of whole processes, but a timer in each was nearly always on time. What was late was the network: in the tests' own process, a byte
echoed over loopback took up to 1.3 s. It held 17,000 goroutines, for the links and clients of 27 groups. A thousand were ready to run while its
threads waited on futexes, which we take for the race detector's own locks.

## The client

It had judged members by the clock alone, when it was itself the slow one.

| option for a write that is with a late member | |
|---|---|
| Give it up after 2 s, once another member answers | As it was. A stall of the client, the link or the member fails a write that would have succeeded. |
| Put a receipt in every write, and send it again anywhere | No election would fail a call. But each write gains a key, a full database would refuse deletes, and the catalog has receipts already. Not built. |
| Fence a member's old proposals, then repeat those that it has not seen applied | No extra key. But etcd can drop an answer that comes together with a cancellation, and the write would apply twice. Not built. |
| **Leave it there for 12 s, and let callers be impatient** | The catalog already sent a copy after 1.5 s, so the 2 s had never served a client. A healer's change to the map now waits its full 5 s on a paused member. |

New calls still move after one second. An outage is still declared after 4 s, but only on evidence: a member says that it has no leader, or all refuse
connections. Lateness alone gets 20 s more. A read stays where it is until there is a better member. A connection has 10 s to form and not 3, which may cost a few seconds
after a partition.

The catalog had the opposite fault: it cancelled a write to send the copy. A group that took 2 s over every write would have applied them all, and
been heard on none. It now awaits up to three copies at once.

The same runs showed three more faults.

- A member gave up its writes whenever it found a leader, even the same one after a few missed heartbeats. It now waits for a later term.
- etcd tells a watch that arrives as the port closes that its range is empty, and the client ends it for good. The port now keeps that to itself.
- gRPC 1.83 counts a call that fails to start as ended twice, and then takes a busy connection for idle. The race detector saw it. 1.84.1 has the fix.

## The tests

No timeout lets Raft work over links that are seconds slow, so the client's fixes were not enough. All runs had the busy host.

| | runs that passed | seconds |
|---|---|---|
| one process; four with the first fixes, and one of those with smaller buffers in the links too | 0 of 8 | up to 104 |
| each group's links in a process of their own | 0 of 5 | 71 to 115 |
| **each test in a process of its own** | 11 of 13 | 60 to 85 |

As many groups run at once as before. One of the last two failures was a read that gave up after 8 s, and the other a write whose member found its leader
again. Both are fixed above. The changes to the tests were [checked](changed-tests.md).

**What is left.** An election that nobody asked for fails the writes under way, as `Dial` says it may. `TestRollingRestartFailsNoCall` cannot tell that from
a bad handover, and fails if the machine stops a leader for two seconds. The second option above is the cure.
