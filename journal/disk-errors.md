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

## Pebble's Open can end the process

The race detector found it while the tests above ran. If Open's last listing of its folder fails, it frees its caches under a compaction that it has already
begun, and panics. That listing only looks for files to clear away, so the index's file system now hides its error.

## A dead disk counted as holding its fragments

The node answered its polls from memory, and its probe ignored errors. On ext4 over a loop device that was cut to no blocks, with no clients and no scrub
(real processes, `dead_after` 10 s):

| | after 3 s | after 16 s |
|---|---|---|
| before | healthy, `up`, and the check finds nothing | the same, and nothing is rebuilt |
| now | not healthy, `failed`, and the check finds 16 of 40 objects degraded | all 16 fragments are rebuilt elsewhere |

    dev=$(losetup -f --show disk.img); mount $dev FOLDER    # with ext4 on it; start the node and store some objects
    truncate -s 0 disk.img; losetup -c $dev                 # every request now fails

| question | choice | why not the other |
|---|---|---|
| What is dead? | Neither seal file can be read past the page cache, and no write succeeds either. | A failed write alone is also a full or read-only disk, whose fragments are still good helpers. |
| When does the probe read? | When the disk is idle or slow, as before, and while any error stands. | Every second would cost each disk a seek, 0.8% of its time (modelled), in the middle of repair's runs. |
| What follows? | The node is absent, like a hung one. The core has no new line. | |
| And if the disk comes back? | The store reopens its index, and reports every volume as damaged. | We first had the core forget the node's boot, as after a rebuilt index. The simulator refuted that with seed 7: it left a slot that lacked a fragment and that nobody counted as missing. We take the cause to be a new leader, which trusts the boot in the map. A node's report outlasts leaders. |

`go test ./test -run TestDisksThatFailAreRebuilt` fails twenty disks, four at a time.
The simulator has the fault in two rounds at the end of each run, so that seeds keep their earlier faults.

## One full disk and one flipped bit stopped a volume's repair

The slot with the bad fragment was a duty of every pass, so every pass failed. On a real ext4 that a foreign file had filled, the volume's dead node was never replaced.

| option (on paper) | verdict |
|---|---|
| Move every unverified slot off a node with no room | A full node that only restarts would be emptied. |
| Count the node as broken, and drain it | One bit would move a whole disk. |
| Move the slot once a batch for it has failed while its node has no room | Chosen. Until it has a target it is no pass's duty, as a broken node's slots are not. Room ends that. |

`healer/core/testdata/a_full_disk.txt` has the stories.
