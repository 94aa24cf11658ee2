# One lost piece spoiled both checkpoints

**Fixed.** The two kept checkpoints shared their unchanged pieces. If one of those was lost with every ledger, only a backup was left.

- **How it showed:** a test lost each piece in turn, and three of those restores failed.
- **Found by:** reading.
- **Cause:** a checkpoint used the pieces of the last one again.
- **Fix:** it uses those of the one whose place it takes, and none of the one that stays. If the kept two share a piece, as those of 0.2.0 do, another is due.
- **Tests:** `TestNoLostPieceSpoilsBothCheckpoints` and `TestACheckpointIsDueIfTheLastTwoShareAPiece`.
- **Cost:** the nodes keep two whole copies of the store. Each checkpoint sends the changes of two intervals, and the first after an upgrade sends nearly everything.
