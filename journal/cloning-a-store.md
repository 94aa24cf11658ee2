# A replaced ledger clones a peer's store

## The problem

In [the hour on a billion records](steady-hour.md), an erased ledger caught up only when the load had ended. It fetched the checkpoint in 95 s, verified it in 230 s, and then had over 25 minutes of log to replay.
A replay runs every transaction again, at 0.9 to 2.1 times the live pace. With that ratio r, a backlog takes backlog / (r − 1) to clear, and a real archive's checkpoint may be nine hours old.
The goal was a vote within twice the time that copying the store takes.

## The design

[The manual](../docs/new-ledger.md) has the steps. The reasons are these:

| question | chosen | not chosen, and why |
|---|---|---|
| How does a clone join? | As an old disk. It surveys the nodes again, takes the last seconds from them, and recovers by the usual rules. So the log's protocol and its model are unchanged. | A snapshot message in the consensus, as in Raft. That is a second way to become a voter. |
| How is the digest confirmed? | The donor offers a snapshot once a majority have reported its digest, at that entry or later. Ledgers of 0.3.0 report those too. | Asking each voter for its digest at that entry. Each keeps 4,096, which are four busy seconds, and 0.3.0 has no such call. |
| When are the rows verified? | During the first copy. Pebble opens the snapshot on a file system that fetches a table when it is first opened. | After the last round, which is stricter, but leaves the whole verification's time to replay. |
| Must the donor keep its log? | No. The last snapshot is seconds old, and safe on the nodes. | A pin on the donor's log, which would need a bound of its own. |
| Which call carries it? | `Supply`, with one more field. Only a ledger with the archive's key may call that, the bill counts it, and 0.3.0 answers it harmlessly. | A stream of its own. |
| When does a sound ledger clone? | By the bytes of log that it has missed. | Whenever its peers have trimmed those. A purge of old secrets trims all but two minutes, and a terabyte would then be copied for those. |

None of the alternatives was built.

## What each part gains

This is virtual time, in `internal/ledger`'s harness, with three runs of each. The bare copy takes 24 s. A patch that was not kept made the new ledger spend 1/r of the mean time between writes on each.
The checkpoint was two minutes old, and loading it was charged those 24 s.

| seconds until it has caught up | r = 1.1 | r = 1.5 | r = 2 |
|---|---|---|---|
| checkpoint and replay | over 1,200 | 287 to 306 | 163 to 164 |
| one snapshot | 223 to 236 | 63 to 69 | 44 to 47 |
| **snapshots in rounds** | **25.2 to 25.8** | **25.1 to 25.5** | **25.0 to 25.4** |

That store hardly changes, so its later rounds are shorter than a real one's. Computing takes no virtual time, so verification is free there.

Reading ahead makes a replay of 64 segments take 8 round trips, where it took 64.

## On real processes

`internal/testbed/stock/replace-ledger` ran a lab on a quiet machine of 32 cores, three times each and in turn. The store had 1.04 GB, and the donor was 30 ms away. The load was a fifth of the target's,
and the checkpoint about a minute old, so the old way had little to replay.

| | seconds until it votes | of which the first snapshot | requests that failed, of about 110,000 |
|---|---|---|---|
| before (e3971929) | 28.6, 20.7, 24.9 | | 32, 0, 0 |
| after (e43965c2) | **15.9, 18.6, 15.8** | 13.8, 16.1, 13.7 | 0, 10, 0 |

No answer was wrong. The causes of the failed requests were not recorded. The vote came after 1.15 times the first copy, which ran at 65 to 75 MB/s. The connection's window would allow 140, and the vote took 2.1 to 2.5 times what that needs.
Why the copy was slower was not looked into. The target's full load needs separate machines.

In a lab of 0.3.0, a replaced ledger of 0.3.1 was turned down by all four peers within 0.3 s, and loaded the checkpoint. A second one cloned the first, on the digests of ledgers of 0.3.0. No request failed.

## What went wrong on the way

- **The first lab spent 13 s between the copy and the vote,** for a store of 200 MB. Pebble's `Open` waits for any compaction that it has begun, so does `Close`, and a start opens the store twice. Every restart paid that.
  Compactions now fail while a database is opened or closed, and that step took 0.9 s in the same lab. A concurrency of zero would have been simpler, but Pebble divides by it.
- The patience with a silent donor first counted from when a chunk was asked for. On a slow link it had run out before the first failure.
- The test of a rotten table in a later round passed without the check of checksums, since opening the store read its only block.

## The cost

- The donor reads its whole store once, and flushes once a round. Its snapshot keeps replaced tables on its disk until the round ends.
- A start that may clone first asks the other ledgers, which takes 2 s if one is silent.
- A compaction that a stop breaks off is done again.

## What is left

- **The rows of later rounds' tables are not added up.** Damage that a donor does to itself during the copy, and that no checksum shows, is copied. The comparison of digests finds it once a transaction meets it, and so does the next checkpoint by either.
- **Verifying can take longer than copying.** It was 2.4 times the copy for the made-up records of 14 bytes. Real ones have about a seventh as many rows to a byte.
- One connection carries the copy. More would be faster between sites, and take more of a link from clients.
- A donor that restarts, or dies, costs all that was copied. Tables differ between ledgers, and a name is only unique while a store stays open.
- The rounds shrink only if the link is faster than the donor's compactions.
