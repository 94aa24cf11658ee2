# A write that had lost a race could undo a later change

**Fixed.** On a key with several writers, a change whose client had gone could land on a later one of the same second.

- **How it showed:** A test lets a PUT lose one race, and holds its second try back. Its client gives up, and writes or deletes the key elsewhere. The try then arrived, and undid that. It was not tried on real processes.
- **Found by:** reading. docs/s3.md stated it as an exception, and [an earlier entry](bug-closed-request-lands.md) argued that it had to stay.
- **Cause:** So that distant writers do not starve, a try after a lost race asked only that nothing was dated in a later second.
- **Fix:** Writers go in *rounds* (round.go). A try that loses opens one in the same transaction. Its members are the changes whose first linearizable view is older than it, so they had begun. Any other change removes the round as it commits, and a try overtakes only while its round is there. The earlier argument holds only if later writers never wait. Here they do, while members keep trying and for 2 s at most. Safety needs neither that wait nor a clock.
- **Not chosen:** To require the version in every try gives one write for each round trip, and starves distant sites. To acknowledge a loser as overwritten is wrong under a conditional winner, and would put a version under one that a listing has shown. A first form, with rounds of a fixed 500 ms, gave 503 to 80 of 372 writes by 200 writers of a versioned key. Prolonging rounds left 65 of 388. The rest was `bid`: once ranks ran ahead of the clock, the order of tries was random.
- **What remains:** A gateway of 0.2.0 takes no part, so the old race stays until the last is upgraded. A close that has not reached the gateway cannot be known.
- **Tests:** `TestATryThatFollowsALostRaceUndoesNoLaterChange`, `TestChangesThatBeginLaterStarveNoWriter` and the others in internal/meta/catalog/round_test.go.
- **Changed tests:** Ten tests let another write begin and end while a try was on its way, and demanded that the try then apply. That is this bug. Their rivals now act as members of the round (`ofMembers`, `asMember`), and nothing else in them has changed. `TestChangesThatBeginLaterStarveNoWriter` holds the same number of tries against rivals that begin later.
- **Cost:** One more row read and compared in each change. Hot keys are slower. These are median seconds for a PUT of one key from four sites 60 ms apart, in single runs of 8 s on a crowded machine:

  | writers | 0.2.0 | now | 0.2.0, versioned | now, versioned |
  |---|---|---|---|---|
  | 2 | 0.27 | 0.56 | 0.27 | 0.58 |
  | 32 | 0.82 | 1.27 | 0.76 | 1.72 |
  | 200 | 0.91 | 1.59 | 4.12, with 3 failures | 5.01 |
