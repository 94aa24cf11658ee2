# What an error of the disk may cost

Each fault below was reproduced first, and has a test that fails without its fix. Figures are measured in virtual time unless marked.

## A replay preferred a copy that was never synced

A process was killed between a compaction's write and its sync. The next one's sync failed. Linux then keeps the pages readable and
marks them clean, so the replay indexed the copies and erased the originals. A power cut lost 12 of 12 fragments.

| option (on paper) | verdict |
|---|---|
| Fail the replay, and try again | The second sync succeeds, and has written nothing. |
| Index nothing after a failed sync | The same stretch of log holds confirmed writes, and a disk that has gone read-only fails every sync. |
| Drop the file's cache after the sync, and so replay what the disk holds | Chosen. It also covers a failure that only the killed process heard of. |
| Of two records with one serial, keep the one that is indexed | Chosen too, since dropping the cache is only advice to the kernel. It is `>=` for `>`, and costs one repeated round of compaction. |

`go test ./internal/node/store -run TestReplay`

## One passing error cost the whole index

There were two causes. We had expected only the first.

1. Any failed read of a table counted as corruption. Now an I/O error counts only if the disk otherwise works and still cannot read one of the index's
   files. That reads the index once: about 2 GB on a full disk, where a rebuild reads 15 TB (projected).
2. After a failed write the index goes on in memory, and erasing goes on too, since a full disk has no other way to get room. That left the index on the disk stale.
   Trying the disk before erasing would cure one passing error, but not a disk that is full for a minute. So the store keeps the removals since the last
   durable flush, and makes them again in the reopened index.

A process that is restarted while its index is in memory, after it has erased something, still rebuilds.
`go test ./internal/node/store -run TestOnlyCorruptionCostsTheIndex`

## Erasing held up the most urgent repair

Erasing did go through the queue. But a turn that is given so that its class does not starve was never broken off, and a round of erasing is one
turn. Now such a turn has 200 ms. After 4,000 deletes on the reference disk, a run with margin 0 waited at most 0.37 s where it had waited 17.2 s, and 0.17 s with
nothing to erase. A turn for each extent would have done the same for erasing, but not for a compaction that passes over a long hole.
`go test ./internal/node/queue -run TestATurnThatWasOwed`
