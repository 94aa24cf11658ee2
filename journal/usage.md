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
