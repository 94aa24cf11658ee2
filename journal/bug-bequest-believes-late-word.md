# A last ledger's bequest believed old news, and undid acknowledged changes

**Fixed.** This is what [the first fix](bug-bequest-undoes-changes.md) left, and a second way to the same loss.

- **How it showed:** in tests of five ledgers in one process, whose checkpoints were lost. Four start on empty disks, and then acknowledge a change on their old ones, while the fifth is cut off in mid-bequest. The change was lost in two cases:
  - their earlier messages, that they cannot start, reach the fifth only then;
  - they go back to empty disks, and say so truly.
- **Found by:** reading, and then those tests. It was not tried on real processes.
- **Cause:** a voter's word counted from its arrival. And even a fresh word shows only what the voter will do, and not what it has done since the fifth listed the archive.
- **Fix:** after each segment, the ledger draws a random challenge. A voter counts only if it echoes that while it is still stuck. Once most have, the ledger lists the archive again, and stops if that has another history. No clock takes part.
- **Why that is enough:** any majority that acknowledges a change includes a voter that has echoed. If it vouched before its echo, the change is in the second list. If after, it has surveyed the archive since, and found the segment.
- **Tests:** `TestABequestIsNotMisledByLateWordThatTheOthersCannotStart` and `TestABequestUndoesNothingOfLedgersThatAreStuckOnceMore` in `internal/ledger`.
- **Cost:** one more round trip and one more list for each segment of a bequest. A request for entries and its answer each have one more field, which 0.2.0 ignores.
