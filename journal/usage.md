# Usage and quotas

**Problem.** Nobody could say what a bucket held without listing it, and one user could fill the archive. The catalog has 300 million objects in 32 groups and takes 2,000 commits a second,
so a commit may gain no contended key, no round trip and no bytes.

| option | |
|---|---|
| A counter in each commit | etcd cannot add, so it is a compare-and-swap that all of a bucket's writers in a group would lose to each other, at a round trip between sites each time. |
| A record of each change, summed later | No contention, but a key more in every transaction. |
| The check's walk, plus what gateways have written since | The first idea. But a pass takes three days, and a gateway cannot know whether the walk has passed the key that it deletes. So the error is every delete of those days. |
| **Follow etcd's history** | A watch gives each change with the value that it replaced, in order, with a revision. Commits do not change at all, and the result is exact. |

One gateway follows each group, from its own site's member. It saves the totals in that group, together with the revision, so the next goes on from there.
A first count needs no pause and no long snapshot: each page is read at the revision that the watch has reached, and changes count only for keys that are behind the page.

The price is that a quota is judged by totals that are up to three seconds old, and that etcd keeps only 15 minutes of history. A group that nobody has followed for longer is counted again.

Parts are not counted. Their keys do not name their bucket, and a large object keeps them after its completion. So each part, and then the completion, must fit, but open uploads can take any space.

While totals are stale, writes go on and `status` warns. Refusing would turn a restore into an outage of every bucket that has a quota.

## Figures

**Overshoot, measured.** 32 clients wrote 20 kB objects through all eight gateways of a lab until each was refused. In three runs, writes went on for 1.2, 2.3 and 2.9 s after the quota was reached.
Each time the usage was then exactly what had been acknowledged.

**What it costs commits, measured.** One etcd member with a million objects, its data in memory, took 500 commits a second, which is eight times a group's share of the peak. The client was in the same process.
The machine was badly overloaded by other work (load 90 to 155 on 32 cores), so the tails are mostly noise.

| | runs | median commit | 99th percentile |
|---|---:|---|---|
| no tally | 11 | 1.5 to 4.1 ms | 2.7 to 135 ms; the middle run 10 |
| following | 11 | 1.4 to 3.2 ms | 3.5 to 375 ms; the middle run 17 |
| counting afresh | 5 | 1.5 to 2.7 ms | 6.3 to 134 ms; the middle run 53 |

Following cannot be told from nothing here. A recount may well lengthen the tail, and that needs a quiet machine to say. It rests four times as long as each page of 1,024 keys took, and took 39 to 95 s.
So a group of 10 million objects should take 7 to 16 minutes (projected), and all groups count at once.
