# Deposing a late etcd leader

## The problem

Raft keeps a leader whose heartbeats are evenly late, and every commit waits for it. [A leader handed over](late-by-real-calls.md) only if it woke late from its own sleep. So a late site, a narrow port or a slow disk [failed the other sites' writes](bug-late-etcd-leader-stays.md) for as long as it lasted.

## The options

Only the last was built.

| option | why or why not |
|---|---|
| The leader times its own commits and hands over | It cannot tell its own lateness from everybody's. The handover also goes through the port or the disk that is at fault, and Raft gives it up after one election timeout. |
| A shorter election timeout | Evenly late heartbeats arrive as often as prompt ones. |
| Every member probes every other, always | 20 probes of some size, several times a second, on billed links, for a rare fault. |
| Followers only stop listening to a late leader | Raft's own election then adds 1 to 2 s to a wait that may last 5 s in all. It remains as the fallback. |
| **Followers time trials once their real calls are late, stop listening, and an heir stands at once** | Chosen. It needs nothing of the leader, and sends nothing while commits are prompt. |

## How it works

1. Each member times its ReadIndex rounds and its clients' writes with `health.Latency`. One that finds them 80 ms late asks the other followers, and goes on only if a quorum complains. So a slow follower starts no trials.
2. Each follower sends every peer up to three trials within a second. A trial is a sync and an answer of 4 kB, so one number covers the link, the port, the disk and the processor.
3. `tenure.Judge` looks for an heir whose quorum finds the leader's *median* trial more than 80 ms beyond twice the *worst* trial among themselves. Equal delays and noise therefore acquit. With steady delays each heir has a quicker quorum than its forerunner, so there is no circle.
4. The followers drop the leader's messages, for 3 s at most, and the heirs give themselves Raft's `MsgTimeoutNow` in turn. Without the drop the logs would go on growing, and a voter with one more entry would refuse.

If leading is what makes a member late, each heir is convicted in its turn. So a conviction within 30 s of the last hold doubles that hold, from 3 s to two minutes.

No model was checked. To Raft this is lost messages and an election, under which it is safe, and the guard's rules for votes apply as before.

## Measured

One lab of four sites 30 ms apart, on four cores of a busy machine. Eight clients PUT and three GET, outside the late site. Each fault was made once, at the log's leader, for 14 s. A quiet PUT took 0.22 s, and 0.34 s by the end. None of these delays was tuned for.

| fault | the leader | failed | slowest PUT | PUT after 7 s | slowest GET |
|---|---|---|---|---|---|
| its site 100 ms late | stayed | 0 | 1.2 s | 0.60 s | 0.06 s |
| 170 ms | deposed | 0 | 2.2 | 0.50 | 0.06 |
| 330 ms | deposed | 0 | 2.2 | 0.85 | 0.15 |
| 900 ms | deposed | 0 | 4.4 | 0.23 | 0.68 |
| 2.3 s | lost Raft's own election | 0 | 4.9 | 0.24 | 0.17 |
| 10 s | the same | 0 | 2.7 | 0.19 | 0.05 |
| the member 130 ms late | deposed | 0 | 0.9 | 0.24 | 0.10 |
| 600 ms | deposed | 0 | 3.2 | 0.23 | 0.09 |
| 5 s | lost Raft's own election | 0 | 2.0 | 0.27 | 0.17 |
| syncs of 190 ms | deposed | 0 | 1.9 | 0.25 | 0.12 |
| 480 ms | deposed | 0 | 1.3 | 0.27 | 0.10 |
| 880 ms | deposed | 0 | 3.8 | 0.33 | 0.14 |
| syncs that hang | lost Raft's own election | 0 | 2.4 | 0.34 | 0.19 |
| ports of 100 kB/s | stayed | 0 | 1.4 | 0.36 | 0.15 |
| 30 kB/s | deposed | 0 | 3.6 | 0.34 | 0.17 |
| 5 kB/s | deposed | 0 | 4.2 | 0.38 | 0.29 |
| all five members 500 ms late | stayed | 20 of 38 PUTs | 5.3 | 4.0 | 0.17 |
| all five with syncs of 320 ms | stayed | 16 of 36 PUTs | 6.9 | 6.6 | 0.15 |

No fault caused more than one change of leader. A site under 400 ms late still takes its share of each write, which is why those PUTs stay slower.

## Wrong guesses

- **Complain from 200 ms on.** An idle follower's rounds fall into step with a starved leader's bursts, and showed 30 to 200 ms of a 500 ms stop. The leader was never doubted. The bar is now the usual 80 ms.
- **The usual time is known by then.** A leader that was starved from a member's first round on set the usual time itself, and went undoubted for 20 s. A member now times a round as it begins to serve.
- **Drop a trial that the second's end cuts short.** That left a starved leader with one quick trial and one late one, which acquits. With both changes, deposing it took about 3 s in eight runs of eight. It had taken up to 34 s.

## On saturated processors

Noise acquits, by design, so a leader that is truly late can stay while the processors are saturated too. The testers' five scripts all held on cores that were merely busy. With other labs and builds on the same cores, a leader in a site 700 ms late once failed every PUT and half of the GETs, and beside one with slow syncs a PUT once took 1.7 s. The members' logs were not kept, so we do not know whether those leaders were deposed.

To judge heirs by their median trial would convict sooner, and more often wrongly. It was not tried. In a fault run of nine minutes on saturated cores, no leader was deposed.

The manual's row for a late site was not measured again with Raft delayed, for want of a quiet machine.

## What it costs

- Writes that are under way at a deposed leader are lost with it, as in a crash. The ledgers propose theirs again, and the map's writers try again. A starved leader used to hand over without that, and about 2 s sooner.
- While a quorum's commits stay late through no fault of the leader, trials cost up to 48 syncs and 200 kB every 3 s.
- Members of 0.3.0 take no part. A leader is judged this way once three of its followers run 0.3.1.

A tester (a model) later kept the logs of such a run, on one core. The leader was deposed after 5 s, and yet PUTs failed for 20 s more. The sound sites' ledgers kept changing their etcd member, each change ended a watch, and three new epochs followed. That those changes caused the stalls is inference. On two and five cores the script held.

## After several in a row

The hold after three deposals left a fourth leader in place, 600 ms late, and 15 of 146 PUTs failed. A first fault had failed none of 243. Nothing was lost, and no read was stale. This is not mended, and has no test.
