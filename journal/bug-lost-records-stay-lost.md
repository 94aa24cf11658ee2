# On ledgers, nothing brought back an object whose record was lost or forged

**Fixed.** If a bug or a gateway's stolen certificate deleted or changed an object's record, the status named it, but its remedy was refused. The object was erased when its grace period ended.

- **Found by:** reading the [simulations that failed on ledgers](ledger-role.md#the-existing-simulations-on-ledgers).
- **Cause:** the log keeps the wrong change too, and a restore only replayed it. Nor did it lift a fence that a gateway had set on the catalog.
- **Fix:** `regrow restore --lost-objects` reads the stripes that no record keeps, while clients work (`recovery/salvage.go`). The catalog has no fence any more.
- **Tests:** `TestTheWarningsRemedyBringsLostObjectsBackOnLedgers`, `TestALostObjectUndoesNothingThatAClientWasTold`, and the four in that table.

| question | chosen | instead of, and why |
|---|---|---|
| Which stripes are read | All that the nodes list and no record keeps | The quarantine holds only 524,288, is up to a day late, and lacks reprieved stripes. |
| How erasing is kept away | A leased key that healers look for before they erase, and then the nodes' permits | Closing the group, as before, gave clients 503 for as long as the command ran. |
| How a loss is told from a delete | The log of releases, and the date in the key's cell, which each delete, abort and refusal writes | A reference that has outlived its record says neither, so the old restore set all those aside. A row for each delete would be exact, but must be kept for weeks and pruned (not tried). |
| Which of two versions gets the key | Whatever has it keeps it | Only clocks could order them. |

**The price of the cells.** A group has 65,536 for deletes, shared by all keys. At one delete a second, 73% are written within a day (computed). So in a cluster that deletes steadily, most lost objects came back in `regrow-set-aside`, until [keys got marks of their own](bug-neighbours-delete-sets-object-aside.md).

**What 0.1 left.** Its refusals wrote no cell. In a write-once bucket, a write that 0.1 stored and refused within the last grace period gets its key if that is absent.

**A wrong guess.** A healer's local read seemed enough before erasing, since a dead stripe never comes alive. Now one can, so the healer first waits for its ledger to be current.

## A write whose condition had failed

A second reader found that the search could give a deleted key to a slow PUT with `If-Match`, whose gateway had died before the commit. A small PUT is dated after its body, and so after the delete.
Its label now says that it had that condition, and it is set aside unless something shows its commit. The test is `TestSeekingLostObjectsRevivesNoWriteWhoseConditionFailed`.
