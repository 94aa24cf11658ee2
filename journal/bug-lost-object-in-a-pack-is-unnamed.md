# The status did not name a lost object whose stripe others use

**Fixed.** If the record of a small object was lost, the status named it only once no other object was left in its stripe.

- **Found by** a review of packing. A simulation showed it.
- **Cause:** the audit asks whether a stripe has any owner, and not whether each run has an owner or a vacancy.
- **Fix:** the job `references` asks that, and reads the labels of a stripe that falls short (`check/account.go`). It names a run that was committed: one that has a reference, or that a packer wrote and that is not vacant.
  So a write whose gateway died raises no lasting warning. Each status asks the catalog again, and the warning ends with the search.
- **Tests:** `TestTheStatusNamesALostObjectWhosePackIsInUse` and `TestAPackedObjectThatLostItsReferenceTooIsNamedUntilItIsBack` in test/sim/pack.
- **Cost:** [that of the job](bug-neighbours-delete-sets-object-aside.md).
- **Not covered:** an object that has lost its reference too, and was stored before a backup was loaded or a loss accepted. It is named once the others have left its stripe, and is kept until then.
