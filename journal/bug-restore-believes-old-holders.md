# A plain restore opened on two old disks

**Fixed.** With ten holders off and two on old disks, `regrow restore` exited with 0, and a PUT and a delete were undone. The status stayed healthy when the ten returned.

- **Found by:** a tester (a model), on real processes.
- **Cause:** only the holders were asked, although the gateways had stored the later segments and still ran.
- **Fix:** [gateways remember the end](evidence-of-the-end.md#the-gateways), and a shorter log is a gap. If none does, [holders that return](evidence-of-the-end.md#holders-that-return) raise `log-undone`.
- **Tests:** `TestARestoreRefusesALogThatIsShorterThanAGatewayRemembers`, `TestEmptyLedgersStayClosedIfEveryHolderIsOldAndAGatewayKnows` and `TestHoldersThatReturnWithChangesThatARestoreLeftBehindAreReported` in test/sim/replay.
- **Cost:** one more round trip for each survey.
- **Limit:** `log-undone` is kept in one ledger's memory, and holds no key or bucket back.
