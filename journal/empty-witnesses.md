# One empty disk outvoted eleven that were away

**Problem.** A fault test stored a small object, killed 11 of its 12 holders with their disks, and started the twelfth on an empty one. After `dead_after`
its site took the one empty list for complete, and swapped empty nodes in. Those then counted as verified, and the other sites believed them. When the eleven came back
they were former holders of a whole volume, and erased their copies within 10 s. One lost disk and a passing outage had lost an acknowledged object.

The rule for whole copies was "a witness that this site has verified, or the word of every node that is not dead". It took *dead* for *has lost its data*, and it only means *silent*.
The second clause was there for two cases that must still heal: a site that has lost all three of its copies, and a restart of everything from which one node does not return.

**Why the simulator missed it.** Its check would have seen it. But its storms have only a few nodes down at a time, and this takes all twelve holders at once.
A new last round does just that, within the tolerance. With the old rule, `regrow bench simulate --seed 2 --runs 8 --faults 1` failed in it on all six seeds that have copies.

## Choice: each list says whose word it is

A list now carries its node's `Boot`, half of which is a number drawn when the disk was first used. The map already has each node's last verified `Boot`. A swap takes one of three things:

| evidence | which case it heals |
|---|---|
| A list from the very run that was verified, in any site | The usual one, and a site that has lost its three copies. |
| More than half of the holders answer from the disks on which they were verified | Everything restarts, and some nodes do not. One such witness is not enough, since its disk may be an old copy. |
| The holders that did not answer are too few to decode | All have answered or left the cluster file. For the usual coded shapes it is always so. |

Without any, the job copies what it has found, but neither swaps nor verifies, and names the nodes that it waits for. So emptied holders cannot verify each other.
The rule does not ask for the shape. A code that stores twice its data, such as `local` with 4+2, had the same fault past its tolerance.

| option (on paper) | why not |
|---|---|
| Wait for every holder, dead or not | Both cases above would wait for an operator. |
| Swap, and record a gap for the whole slot | Nothing could close it while a node stays dead, so it needs the same evidence. And salvage copies only what some list or gap names. |
| Believe a list that is not empty | A slot that is half refilled has one, and an unused volume never does. |
| Other sites report their unverified nodes in the gateways' views | A view is stale just when it matters: when a site has restarted, and has no leader yet. |
| Always send the boots between sites | About 10 bytes for each node and page, on every repair. They are sent only on a second attempt, which costs a site with no verified copy one more listing. |

Comparing boots also closed a race in the first clause: a verified witness that started on an empty disk between its last poll and its list.
And a node that knows of damage in a slot gives no boot with its list, so one rotten copy cannot speak for eleven that are away.

With the new rule, `regrow bench simulate --seed 1000 --runs 200 --faults 1` had no violation. It was run in four parts of 50, and plays one short storm for each seed.

## What else concludes from silence

- **Reclaim** erases a former slot once the volume has no gap and the site's holders are verified. So it was only as sound as the swap.
  It now lists both nodes first, as it did for write-once buckets, and keeps a slot that has a live stripe which the new holder lacks. It logs an error, and has the stripe salvaged from there.
- **A census** counted an emptied node as an answer. With the metadata lost too, a volume of copies whose holders were all emptied or silent escaped a restore with no doubt raised,
  and its objects were then said not to exist. Now a node that holds nothing counts as unheard for whole copies, unless no node has ever seen metadata, or none is silent.
  Two more ways past it were found by reading, and are closed. The limits came from the cluster file, although older volumes may be narrower, so the shapes that were found or backed up count too.
  And a restore takes no single site's word for a volume, so three silent holders in each of the other three sites were enough (`TestWhatElseMayHideAVolume`).

## Two sites on new disks

Two sites ran on empty disks for two minutes, all the metadata was lost, and the restore raised no doubt. When the true disks returned, 4 of 10 objects stayed unreadable.
Those sites showed nothing of the old volumes, so which had which share was a guess, right half the time. The doubt had asked only whether their nodes were blank, and they had taken other data by then.

| option | |
|---|---|
| Doubt every volume that cannot be decoded | One with only a failed write, in two sites, looks the same. That is within the tolerances, and must not need `--accept-loss`. |
| Go on, and have a later restore put the order right | Writes may go to the volume meanwhile, and then neither order reads all of it. |
| **A disk's stamp says when it was first used** | Chosen. The restore stops if the missing sites' disks are newer than the volume's first stripe. Disks of 0.1 count as old. A wrong clock can raise or hide this doubt, and nothing else. |

After `--accept-loss`, `--group map` puts the order right once the disks are back. That used to leave a map which nothing could load, since a gap kept its site while its positions went to another.
A gap now goes with its positions, and no writer of the map stores a record that its reader would refuse. `TestEmptyDisksThatHealersTookInAreNoWitnesses` plays both ways.

## What it still misses

In these cases a swap may still leave stripes behind, which then cannot be read. No list can show that, so the cure comes afterwards. When a former holder returns, reclaim finds the stripes
that its successor lacks, and a salvage copies them. The site's other holders are then compared with that one. A site with no former holder catches up only at its next job for the volume.

- Seven or more holders on old copies of their disks, while all the others are emptied or away.
- A restore without a backup knows no disks, so until the first comparison every holder counts as being on its own.
- A verified witness that has lost a stripe from its index without knowing it, or that lists in the instant between dropping a rotten one and noting that, while all the others are emptied or away.

Until the nodes kept a [roll](bug-restore-drops-end-of-log.md), a census passed over a volume of copies if each holder is silent, or has lost its disk **and taken other data since**, and too few are silent to raise a doubt. Only a doubt at every silent node would close that,
and then every restore of 1,200 nodes would need `--accept-loss`. Nothing is erased, since nodes keep the slots of volumes that the map lacks. The restore lists the silent nodes: run it again when they are back.
