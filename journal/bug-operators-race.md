# Two drains at once could leave a site too few nodes

**Fixed.** Two `regrow drain` commands at the same moment, or a drain or a maintenance beside an `apply`, were each found safe alone and all took effect, although together they left too little.

- **How it showed:** Three drains at once in a site that could spare one node all started. An `apply` removed a node although another had begun to drain since its review.
- **Cause:** Each command judged the map that it had read, and then wrote with no condition on the other kinds of change.
- **Fix:** A topology, a drain or a window is written only if none of the three has been since it was judged. `drain` and `maintenance` then judge again by themselves, and `apply` asks to be run again.
- **Test:** `TestOfDrainsAtOnceOnlyThoseStartThatTheSitesCanSpareTogether` and `TestAChangeIsNotAppliedAfterADrainOrAWindowThatItsReviewDidNotSee` in test/apply_test.go.
- **Cost:** Drains that are given at once take effect one after another, a round trip to the map apart.
