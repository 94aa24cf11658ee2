# Empty ledgers open alone only on the word of every holder

## The problem

Nothing refers to the last segment of the ledgers' log. Empty ledgers took the end of the log from the nodes that answered, and two cases on real processes undid acknowledged changes under a healthy status:

- Eleven holders were off, and the twelfth was on an old copy of its disk. After one fix it took [ten and two](bug-old-witnesses-end-the-log.md), whose lists equal those of any ten lost nodes.
- The last records [rotted without a name](bug-unmarked-segment-rots-unnamed.md): their heads were gone, or the mark's rename was undone, or only one site had started.

Each earlier fix made one more kind of loss *nameable*: names of rotten segments, a mark of the last synced one, a second sync for that mark, names in slots that a rebuilt map lacks, and segments that silent holders might complete.

## The options

| option | what it costs | why not |
|---|---|---|
| Three witnesses instead of two | Empty ledgers stay closed after any ten nodes. | Three old disks give the same lists again. |
| A synced mark on each holder | A second sync for each segment. The tests' limits had to go from 1 to 2 syncs for a small PUT, and from 4 to 6 accesses for a verdict. | It mends only the undone rename. |
| A sign of the end outside the holders | One more write before each acknowledgement. | Its own holders can be old or absent too. |
| **Ask every holder, and else an operator** | Empty ledgers need `regrow restore` if any holder is away. | Chosen. |

## What was built

- **A flag for each volume on each node**, set by any loss. A replay sets it for any bytes past the index that are not a sound record, zeros included. Zeros used to pass for erased records, but the store erases only what a durable index has passed.
- **The flag is a row of the index, and not a file.** The index reaches the disk as a prefix of its changes, so a flag that is written before the removal needs no sync and no room of its own. 0.2.1 reads no such row, and ignores it.
  It holds a random number that changes with each loss. That number goes into the id of an accepted loss, so that one checkpoint does not excuse a later loss in the same volume.
- **Three levels** in `census.Files`: no doubtful holder; two clean witnesses in each volume; fewer. Ledgers that have kept their logs heed only the old rule, that silent nodes alone must not be able to hide a file.
- **Consent is a call, and is stored nowhere.** `regrow restore` repeats it while it waits, and it is good for one try of one ledger. A record in the map would have outlived its occasion: nodes that go back to snapshots from that moment would match it again.
- **Repair must not launder the doubt.** If all twelve lose the same record, their lists agree, and a comparison would clear every flag. A swap that has fewer than two clean witnesses, or that gives up a segment, therefore waits until the ledgers have stored a later end.
- **Nor must a rebuilt map.** It gives emptied slots to stand-ins, who have no flags. So the restore of the map counts the flagged and missing nodes itself (`Census.Unwitnessed`).

The files that named rotten segments for good, the census's rules for them, and the second sync are deleted. The four tests that the sync had loosened are back at their old limits. A name that 0.2.1 left becomes a flag, unless repair has put its segment back.

## Why the unsynced mark stays

It was deleted first. But a replay sees nothing wrong with a segment's file that has vanished, or that ends just before a record, if the index had not saved that record yet. The mark catches that after any crash that keeps its rename.
Empty ledgers do not rely on it: without it such a node is the same as one on an old disk.

## Wrong guesses

- **That no test depended on the early opening.** `TestDisksOfAnEarlierClusterBringNoObjectsIntoARestore` failed on three of five seeds. A rebuilt map took in a pilot's volumes, with a longer log under the same key.
  That had passed only because the empty ledgers had opened before the restore, by the gateways' last map. A restore now counts a disk of an earlier cluster as silent.
- **That a flag alone is enough.** Ledgers on old disks then opened past a rotten end, where 0.2.1 had stayed closed. They cannot wait for every flag, since a power cut can tear one write on all its holders.
  So a flag also names the latest segment that is known to have been synced, by the index or the mark. If a volume has too few clean witnesses, a ledger whose log ends before that segment stays closed.
- **That a half-stored segment which rots would take `--accept-loss`.** Its other ten holders are clean witnesses, so repair clears the two flags, and the ledgers open by themselves.

## Since then

[0.3.1 asks for more evidence](evidence-of-the-end.md): the mark is synced again, a swap needs a verified witness, and gateways remember the end.

## What no rule here can see

- Every holder is on an old disk, or has lost the record together with its mark, and every gateway has restarted since.
- A plain `regrow restore` is run while the only holders that answer are on old disks, and every gateway has restarted since. That is what a power cut with ten nodes lost looks like.

[The other rollbacks](rollbacks-left.md) has the reasons.
