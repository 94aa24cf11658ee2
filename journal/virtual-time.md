# Whole clusters in virtual time

**Problem.** The suite took 16 minutes, and failed now and then. Most of [those failures](whole-cluster-tests.md) had one shape: a test asserted an
order, a rate or a timeout, and the machine stalled. We had answered each with a margin, a median or a second source for a counter.
`TestCrossSiteBytes` still calibrated its meter first. In the run before this work it found that a status call costs minus 2,917 bytes.

## Options

| | |
|---|---|
| Wider limits | Not allowed, and they would hide what the tests are for. |
| A clock that is passed to every role | Does not reach the timers in TLS, HTTP/2, gRPC or Pebble. Not tried. |
| Only the healer's core, in a simulator | Done too, and it replays exactly. But the budget is enforced in the gateways, and the bytes are counted on the wire. |
| **The real roles under `testing/synctest`** | A trial had shown that it works, with a fake etcd client and a global hook for the network. |

What we changed from that trial, and why:

- **The wiring is the command line's** (`internal/role`), and the network is a field of each process's view of the cluster file. A copy of the wiring
  would have been out of date within the hour: the fence, the check and the clock were all added while we worked.
- **The stand-in for etcd is a server, not a client.** The real client then picks members and times out as it does in production. `TestOneSiteCutOff` needs
  that, and `admin` works unchanged. Its store gave the same answers as a real member to 2,000 random transactions, at the first attempt.
- **Connections take turns on a link.** With one queue for each link and no back-pressure, a probe would wait behind every stripe that had been written. We reasoned this, and did not try it.
- **Nodes keep real files.** A system call takes no virtual time, and tests that copy a disk or flip its bits need no change.
- **A test has one body**, which runs on either kind of cluster. So its limits cannot drift in the move, and `REGROW_TEST_REAL=1` can still compare the two.
- **Each test gets its own process.** The runtime ends a program when a pooled channel passes between bubbles. We did not wait to see it happen.

## What went wrong

- The clock stood still at the first attempt. etcd's client gives every watch a context whose `Done` is one global channel, and a goroutine that waits for
  a channel from outside the bubble is not counted as waiting. We set that variable to nil with `go:linkname`. A watchdog that prints the goroutines which hold the
  clock up found this in 15 s, and then a mutex that the healer held while it saved its totals.
- **One moved test was weaker, and only its planted bug showed it.** With a node counted before it had caught up, the real cluster failed twice of two, and the simulated one
  passed. A status took 0.65 s of virtual time, long enough for the node to finish. The healer waited for a poll that began *after* the request, and in virtual time the
  poll begins at the same instant. It now accepts that one, and the bug is caught.
- **One test did not catch its bug at all.** A flapping node that was wrongly trusted got no data, probably because so few volumes open in a short test. The test now also waits for
  rebalancing, and demands that the node has no slots. With the bug it has 24.
- Our first bug for `TestNodesThatReturn...` was no bug that it looks for: the repair went on as a copy, which is neither rebuilt nor unhealthy.
- We first ran simulations at the lowest priority, to spare the labs. Beside a load that fills every core they would then have starved.

## What it found

- **Repair tried a nearly full node for ever.** The healer compares a slot's fragments with the room that a node offers, and the node needs room for their records, 0.6% more:
  "2683960 bytes do not fit in 2669304". A node now offers no room while the last install that it refused would not fit.
- **All gateways wrote to the same volume at once.** Each took the volumes in turn, from the first. Eight images through eight gateways landed in one volume, and the node
  that a test then destroyed had nothing to rebuild. Each gateway now starts at a random one. `TestFullDisks` had just been told "full" at 480 MB, against its floor of 492.
  The next six runs stored 500 to 544 MB, so placement still leaves that to chance.
- **A killed target wasted too many bytes**: 0.17 to 0.75 of those moved before, in seven runs, against a limit of 0.5. With the machine out of the question, a failure like this is the product's.
  A target now helps with the stripes that it already has.
- **A budget went unused** once a 60 MB image became one stripe: 0.28 to 0.39 of it in three runs of six, against a limit of 0.2. So virtual time removes the machine's luck, and
  leaves the product's: where the stripes land is still drawn at random, and one pass proves little.

## Figures

The two kinds of cluster, on `TestCrossSiteBytes/local` (`go test ./test -v -run TestCrossSiteBytes/local`, with and without `REGROW_TEST_REAL=1`). The virtual
column is from before Raft's messages were put on its meter, which is why short ranges were cheaper.

| cross-site bytes for each byte | real processes | virtual time |
|---|---|---|
| written | 1.0017 | 1.0018 |
| read whole | 0.6676 | 0.6678 |
| of a 64 KiB range | 0.93 | 0.88 |
| rebuilt, of which the optimum is 0 | −0.005 | 0.001 |

All 40 moved clusters passed three times over, on a machine with a load average of up to 300: with the old node and healer, the new node, and both new (39 the first time).
A typical one costs 35 s of processor time, and simulates 35 s. A profile is flat: the scrub is the largest part, at 15%. So virtual time buys certainty, and little speed.

## Where the time went

- **Tests with parallel subtests ran one after another.** A parent that does not call `t.Parallel` waits for its subtests, and nothing else starts meanwhile. There were five.
- **Five labs ran at once, mostly waiting.** Labs and simulations now share the cores by weight.
- **The race detector** made `code`, which only computes, take 91 s on all cores, and the old simulator 103 s. It never watched the labs' processes. It now watches all the
  roles at once, in two small simulated clusters.
- **Syncs.** With several labs and simulations on one disk, beside other work, some process was waiting for that disk two thirds of the time, and four tests of real processes failed
  with etcd's timeouts. The clusters' files now go to memory.

After that, `go test ./test` without the originals took 438 s and passed, at low priority on 32 cores that others were using too (load average 120 to 355).
Its files took less than 18 GB. Its time on an idle machine, and on two cores, was not measured then.

## The rolling restart of etcd

Real etcd cannot run in the bubble, since it opens its own sockets. `TestRollingRestartFailsNoCall` [could not tell](etcd-patience.md) a bad handover from an election caused by a stall.
Its replacement gives Raft an election timeout of 10 s, so every change of leader is a handover, and a bad one is a longer outage. We stopped two random members for 2.5 s in every 4.5.
The old test then failed 3 runs of 3, and the new one 1 of 3. We take it that this stall fell inside a handover, which waits only 2 s. So the luck is less, and not gone.
