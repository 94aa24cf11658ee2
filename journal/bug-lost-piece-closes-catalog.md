# One lost piece of the log kept empty ledgers closed for good

**Fixed.** Every object was out of reach, though nearly all data was intact, and no command helped. It took a loss beyond the tolerances in one volume.

- **How it showed:** in tests that lose or spoil each file in turn. On real processes an erased ledger joined four sound ones only after the next tidying, and only because that segment had not been merged yet.
- **Found by:** reading; it was a known issue.
- **Cause:** the log was judged by its list, and first read when it was needed. Tidying took the last listed segment for the end, and filled no hole behind a merged one. A ledger that met a gap did not ask its peers. An unreadable last segment stopped even ledgers with sound disks. Nothing accepted a gap.
- **Fix, while a ledger has the catalog:**
  - `Tidy` compares the list with what its ledger knows to be stored. It first stores the last entry again, which turns a lost end into a gap. It fills gaps from its own log, and asks for a checkpoint. The status warns while only that can help.
  - It reads one file back each round. One that fails in two rounds counts as absent. A ledger that cannot start has the others look at once.
  - A ledger joins without the archive if one peer has the log's known end. The consensus lets nobody recover who has not caught up.
  - If the peers' logs are too short for that, a ledger that most voters have asked in vain stores its own store as a checkpoint (`bequeath`).
- **Fix, with none left:** `regrow restore --accept-loss` replays up to the gap, and stores that as a checkpoint 2^32 entries ahead, so that no disk which turns up outranks it. Keys and buckets wait to be confirmed, and a floor refuses earlier writes. It runs only if most ledgers are up and say that they are stuck, since ledgers that are merely off may have everything.
- **Tests:** `TestALedgerMendsWhateverTheArchiveLoses`, `TestAGapBehindAMergedSegmentIsFilledAtOnce`, `TestLedgersThatHaveTheCatalogStartWhateverTheArchiveHasLost`, `TestASalvageGivesAllBeforeAGapAndNothingAfter`, `TestACheckpointThatAcceptsALossOutranksWhatTurnsUpLater`, `TestTheLastLedgerGivesItsStoreToTheOthers` and `TestAcceptingTheLossGivesBackAllBeforeIt`.
- **Cost:** a read of up to 16 MiB a minute. A checkpoint's list has one more field, which 0.2.0 ignores.
- **A wrong guess:** one failed read seemed enough to condemn a file. A tidying that was broken off then caused two needless checkpoints.
- **How it was attacked:** it was [read and tried with the other fixes of recovery](attacks-on-0-2-1.md#on-the-fixes).

## Left

- A checkpoint from `bequeath` vouched for a position on no majority's word, which has since been [fixed](bug-bequest-undoes-changes.md).
- If the log's end was erased, one or two sound ledgers cannot know that they have all of it. They store what they have within a minute, and the operator accepts the rest.
