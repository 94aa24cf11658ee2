# The ledgers' log lies in the archive

**Decision.** On [ledgers](ledger.md), no change is acknowledged and nothing is erased until its entry, and all before it, is in a segment on the nodes. So the metadata survives what the data does,
and a restore replays a log instead of judging fragments. Verdicts, the catalog's tokens and scheduled backups are off there. Operators read [recovery.md](../docs/recovery.md#restore).

## How

- **Files are stripes** whose id begins with 0xf0 or more (`ledger/archive` has the names). Repair, the scrub and drains treat them like any other, and only a ledger has them freed. Ledgers encrypt them under `pki/archive-key`, and gateways carry them.
- **A census finds them.** It needs enough nodes of every volume that may hold a segment to read one, in two sites. A name carries a MAC, since names that a site made up cost over 10 s of reads.
- **One ledger writes, one segment at a time.** All that is applied meanwhile shares the next one's syncs. Any ledger takes over after 2 s, and segments may overlap.
- **A name vouches for the position that it states.** That orders forks with no clock, and makes a late segment of a lost history harmless. The package's comment has the argument.
- **Reads wait too,** if a client may use them to learn the fate of its write. So do all of a healer's, which erases on finding a tombstone. S3's lookups and listings do not.
- **Each minute one ledger tidies.** It merges segments from its own log, and keeps two checkpoints and the log since the older. A checkpoint is due when that log has half the store's size. The next ledger tries if one fails.
- **A ledger mends itself,** always from the archive. So the path of a restore runs whenever a disk is replaced, and `regrow restore` only rebuilds the map (`recovery/remap.go`) and waits.
- **The map's settings** (drains, budgets and limits) are mirrored into the catalog, and so into the log.
- **`regrow migrate`** closes the etcd groups, loads their rows into a store and saves that as the first checkpoint. Its last write is the only one that counts, so it can be broken off anywhere.

## Figures

| what | result | how |
|---|---|---|
| 100 clients deleting, on spinning disks | 600 commits a second at 167 ms, for 230 syncs a second. With verdicts: 457 at 218 ms, for 135 | virtual time, before a fix that made segments quicker |
| one such client | 129 ms and 113 syncs a second. With verdicts: 114 ms and 118 | the same |
| between sites, for a commit with its segment | 1,413 bytes at 2,000 a second, heartbeats included. **The goal was 1,200** | `regrow bench catalog`, on a busy machine |
| the log after steady overwrites | 1 segment, 2 merged ones, 2 checkpoints and 6 pieces: 429 KB | `TestTheLogStaysBoundedAndOutlivesEveryDiskThatItWasWrittenTo` |
| a migration of a million objects of eight parts | 37 s, or 27,000 a second. **The goal was 100,000** | a lab, on a machine with a load of 75 to 90 |

That migration took 44 s of processor time. Reading etcd took 14 s, and most of the rest went on two serial scans of the new store, one to sum it and one to verify the checkpoint. It has not been timed on a quiet machine.
A restore has been run only on small labs.

## Wrong guesses

- A tombstone in a local read seemed reason enough to erase. It may be of a delete that was never acknowledged, and that a restore undoes.
- A stored segment seemed safe. But it may land after the others have surveyed the archive and gone on. So its writer also needs a majority's word from the last second, and those who go on wait 2 s first. That assumes bounded rates of clocks, though no agreement on the time.
- A ledger that asked the archive at every start could not restart while too many nodes were down, although its peers served.
- A ledger stayed with a far gateway once it had failed over, which doubled a segment's time.
- A ledger that heard its peers but reached no gateway kept the job of tidying, and the log grew unseen.

## Not done

The first three have since been taken up: see [the bound](bug-log-outgrows-its-list.md), [gaps](bug-lost-piece-closes-catalog.md) and [failing checkpoints](bug-failing-checkpoints-pile-up.md).

- **About a million files can be listed.** A node gives ten pages of 100,000, and the cluster's list must fit a message of 65 MiB. If segments are stored while no ledger can tidy, a busy cluster may get there in about ten hours (computed; with one page it was one).
  The census then fails for good, and with it tidying and restores. The status warns (`log-untidy`), but ledgers should refuse changes before that. No list of that size has been tried.
- Nothing accepts a gap in the log, so a loss beyond the tolerances that takes a segment keeps new ledgers closed.
- A store is never copied from a peer. The pieces of checkpoints that keep failing stay until two later ones are whole.
- A migration cannot be called off once it has applied the topology. It has not been tried on an etcd of your own.
- Deleting the verdicts must keep the reserved ids (`ID.Verdict` is true of these files too), the volumes that take them, and the readers of backups and bundles, which a migration needs.

## A lone write that waited for two segments

Its test failed in 7 of 161 runs under the race detector. A ledger answered a call before it told the scribe that the entry was applied. The caller then asked for a segment, which was sometimes begun with only the empty
entries before its own. With the scribe told first, none of 161 failed. The test's limits are unchanged, and its second half is now `TestABusyLogIsStoredOnce`.
