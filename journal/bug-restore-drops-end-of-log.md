# A restore left out the volume with the log's end, and said that it had all of the log

**Fixed.** With all the metadata lost and twelve disks not mounted, `restore` exited with 0. A new object was NoSuchKey, an overwrite and a delete were undone, and a revoked key worked.

- **Found by** a test of recovery on real processes, which started the holders of the log's last volume on empty folders.
- **Cause:** the census raised no doubt unless some node was silent. It also took any disk that held something for a witness, so a disk that had been replaced and had taken other data hid a volume too.
  A disk cannot tell whether it is the one that held a node's slots. Only the map knew that, and it was lost.
- **Fix:** each site's healer leaves a *roll* with all its nodes, whenever it changes. It has the disk on which each node was last verified, and the volumes that have gaps. A restore takes the latest that two nodes have.
  `stripeio/census/witnesses.go` says in one place what each answer proves:

  | a node that | proves |
  |---|---|
  | answers from its disk on the roll | that it was given no other slot, even if it is empty |
  | is not on the roll, since it is dead or has never run, and has no slot | nothing, and hides nothing |
  | is silent, or on another disk | nothing, and may hide any slot |
  | was never verified, or has no roll, as after 0.2.0 | as before; but an empty disk that is newer than the map's last token may hide any slot |

- **Tests:** `TestARestoreStopsForAVolumeWhoseDisksAreAllAway` in test/sim/restore, `TestTheRollTellsWhichNodesCanHideAVolume` and its neighbours in census, and `TestNoOneNodeChoosesTheRoll`.
- **Changed tests:** those of `Conclusive` built a census by hand, and now take one from made-up nodes. Their scenes are kept, but for one: a volume that only one site shows [is no doubt now](bug-restore-stops-for-dead-data.md).
  The test of `Census.Foreign` went with that method, which nothing called.
- **Cost:** one small write on every node when a disk is replaced, a node dies or a gap opens. The roll is a new keyed field, which 0.2.0 ignores, and takes about 8 bytes for each node.
- **Left:** the roll follows the map by a quarter of a second. A node that gets its first slot in that time, just before the map is lost, is not counted among those that could hide it.
- **How it was attacked:** it was [read and tried with the other fixes of recovery](attacks-on-0-2-1.md#on-the-fixes).

| option, on paper | why not |
|---|---|
| Count every empty disk | A small or new cluster has many, so each restore would need `--accept-loss`. |
| Count every disk that is newer than the data | After some years most are. It also rests on clocks. |
| Have each node remember that it was verified | That says nothing of a silent node, so three dead ones in each site would still stop a restore. |
