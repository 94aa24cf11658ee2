# Tags, retentions and holds took no part in a key's rounds

**Fixed.** A PUT or DELETE that its client had given up could land on a later, acknowledged change of tags. And one client that kept tagging an object starved every other change of it.

- **Found by:** two testers (models), on real processes.
- **How it showed:** after a site was cut off and came back, up to 17 of 40 objects had their earlier tags again, or were gone. With a tagging loop in the site of the log's leader, other sites' holds waited 10 s and got 503.
- **Cause:** a try that overtakes compares no record, and is safe only because every later change removes [its round](bug-late-try-on-a-hot-key.md). An amendment neither removed a round nor opened one.
- **Fix:** `inTurn` in `catalog/round.go` is the door for a change that overtakes nobody. An amendment now finds its version inside each try, so its outer loop of lookups is gone: a writer could have starved that loop without the amendment ever losing a try.
- **The same elsewhere:** a bucket's tags go through the same door. A delete by id opens a round once it has lost twice. A try that moves a key's first record under its versions no longer overtakes, since it writes the record as it read it.
- **A first form** opened a round after any lost try. Tags of different versions of one key then kept rounds going, since each round's end fails the tries that saw it: a tester (a model) measured a median of 0.93 s for 0.41. Now only a loss to a rival opens one (`TestAnAmendmentThatLosesToNoRivalOpensNoRound`).
- **Considered:** to have every amendment end the round, member or not. That is simpler to prove, but the nearest client would then win each round's first turn and come again as a newcomer.
- **Tests:** the cases with `tag` in `TestATryThatFollowsALostRaceUndoesNoLaterChange`, `TestAmendmentsTakeTurnsWithEveryOtherChange`, `TestTagsStarveNoDeleteOfAnOldVersion` and `TestChangesOfABucketsTagsTakeTurns`.
- **Cost:** on a key with racing writers, an amendment can wait two seconds for a round. After 16 lost races it gets `SlowDown`. The rows are as before, so the fix holds for each gateway as soon as that is upgraded.
