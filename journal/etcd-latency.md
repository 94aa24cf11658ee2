# Two round trips to the catalog

**Problem.** A range read has 2.5 round trips between sites to confirm its version, and a small PUT 2.5 to commit. A write
through any member takes two. So does a lone linearizable read, but etcd runs one ReadIndex round at a time, and a read
that just misses one waits for two.

## Options

`go test -run '^$' -bench Latency -benchtime 8s ./internal/meta`: open loop from four sites, 30 ms apart, 300-byte
values. The other three rows come from small patches. All four ran at the same time on a shared 32-core machine at load
55, so the tails are mostly the machine's. Two bare round trips through the lab's links measure 2.2.

Gets, in round trips:

| | 200 a second: p50, p90, p99 | 4,000 a second | bytes across links for each, at 200 and 4,000 |
|---|---|---|---|
| local member, plain etcd | 2.98, 4.17, 4.46 | 2.99, 4.15, 4.46 | 286, 15 |
| straight to the leader, plain etcd | 2.64, 3.24, 3.47 | 2.74, 3.37, 3.63 | 565, 355 |
| straight to the leader, overlapping rounds | 2.23, 2.96, 3.46 | 2.20, 3.04, 3.79 | 987, 410 |
| **local member, overlapping rounds** | 2.31, 3.38, 4.34 | 2.37, 3.85, 4.55 | 938, 135 |
| the same, running alone | 2.22, 2.37, 2.62 | 2.26, 2.62, 3.88 | 1,044, 177 |

A conditional put took 2.2 to 2.6 at the median in every variant, and sent 1.7 to 2.7 kB across the links.

Going to the leader does not meet the budget by itself: it still queues there. Writes overlap freely, though, and an empty
one that the member has applied proves as much as a ReadIndex. So while a ReadIndex is under way, the next reads share an
empty entry, at most 16 to a round trip (`internal/meta/barrier.go`).

With that, the leader's route had the same median and, in this run, the better tail. We stayed local: no value crosses a
link, a group's reads spread over five members, and the client need not follow the leader.

**The price.** Each empty entry is synced on five disks, so reads now feel a slow disk. 4,000 reads at 200 a second cost
15.5 s of processor time against 10.7, clients and links included. At load 200 that run was no faster than plain etcd
(3.5 against 3.3). Below 16 ms a round the gain is not worth it, and the barrier uses ReadIndex alone. The user's own
etcd gets the first row.

**Set aside.** Asking a quorum for its terms and the leader for its commit index, all at once, would confirm a read in one
round trip. It is a piece of consensus, written by hand. A lease on the leader would trust clocks, which a pause breaks.

## Idle traffic

`go test -run '^$' -bench Idle -benchtime 6x ./internal/meta`: one group, all links, in spells of 10 s. We guessed about
12 kB/s and measured 19.8 to 26.5. etcd probes every peer every 4 s, for a metric, on a new TLS connection each time, and
has no setting for it. Members now keep each probe waiting for ten minutes: **7.5 to 7.8 kB/s**. The metric
`etcd_network_peer_round_trip_time_seconds` means nothing as a result.

## Stopping a leader

Raft drops what is proposed while the leadership moves, and a client cannot tell a dropped write from a slow one. So the
leader first has every member hold its writes back. Ten restarts under load, at least half of them the leader's, fail no
call (`TestRollingRestartFailsNoCall`).

That test then failed one call, under the race detector at load 160. It had not kept the error, so we mended all three
places where a slow machine could lose a write: the member slept 100 ms for its last answers to leave and then cut its
connections (now it ends the watches, and lets gRPC drain); the client gave up on writes to a member that was draining
because it refused probes; and the leader waited only 0.7 s for writes under way (now 2 s, asking only members that
answer). Six of six runs then passed, at load 90 to 160. At load 290 three calls failed, at the same instant as one in
another test's group, so the clients' process had stalled. One more probe before giving a write up only made that rarer.
We had thought that a paused member could not be left without giving up its writes, and that was [wrong](etcd-patience.md).
