# A newer version had an earlier date

**Fixed.** A write whose commit was held up replaced a later one under an earlier `Last-Modified`, so `If-Modified-Since` got 304 for replaced bytes, for good.

- **How it showed:** One site's catalog members were paused for a second while a PUT there was about to commit, and another site wrote the key meanwhile (3 of 3).
- **Found by:** a tester of the S3 clients.
- **Cause:** The date was fixed before the transaction, and a write without a condition compared nothing with the version that it replaced.
- **Fix:** Each try is dated anew, after the version that it sees, and requires that version. The verdict takes its date from the record that was written.
  A plain compare would let a near site starve a far one on a hot key. So each change also leaves its second in a key of the group, and a try that follows a lost race requires only that no later second has been written.
  That try is dated in the latest such second, or a gateway whose clock is ahead would starve it, as a review of the first fix found. A date over 10 s ahead is not handed on, since restores and the check of recoded parts compare dates with other times.
- **What remains:** Two versions can share a second, which is all that HTTP's dates can tell. A deleted version left no date, which was [mended later](bug-date-before-deleted-version.md). Gateways of 0.1.0 date as they did.
- **Tests:** `TestAVersionIsNotDatedBeforeTheOneThatItReplaces`, `TestAClockThatIsAheadStarvesNoWriter` and `TestADateFollowsAClockThatIsALittleAheadAndNotOneThatIsWrong` in internal/meta/catalog.
- **Changed tests:** `TestAVersionIsReleasedThoughTheAnswerToItsOverwriteWasLost`, `TestWhatAChangeReplacedIsReleasedHoweverLateItIsKnown` and `TestThePartsOfALargeObjectGoAlthoughItsReplacementWasNeverLogged` need a write
  to replace a version that it has not seen. Only a second try does that now, so each first has it lose a race. What they then do and demand is the same, as that tester confirmed by reading.
- **Tried to break it:** The author had 32 writers at eight gateways of a lab rewrite one key for 40 s. All 3,622 PUTs succeeded, the slowest in 0.8 s, and no reader saw the date go back.
  A second tester raced 7,400 writes and deletes with members and gateways paused: no 5xx, no date that went back in 12,000 reads, and the same dates after two restores. With a member slowed by 700 ms a PUT of a hot key took 4.6 to 6.6 s,
  against 3.8 s before. Clocks that differ were tried only by the unit tests.
- **Changed test:** `keepsLittle` in test/records_test.go charged five images with the keys that a group has once, and two new ones put it over its limit. It now leaves one each of `N`, `N last`, `N restated` and `N second` out of the count of keys.
  A second of any counts, and so do their bytes. The limits are the same, and one key too many for each image still fails. It has room for one stray key, where it had none. It needs that on real processes, whose images may fall into two periods and so two bundles.
- **Cost:** One more small put in each commit and delete. A write that loses a race takes one more round trip, and another if the second changes on its way.
  If others rewrite a key without pause, a gateway that needs half a second or more longer than they to reach the catalog's leader may get 503 for that key.
- **A later tester:** 2,815 writes and deletes of hot keys in a lab gave no 5xx, and no date went back in 1,667 reads. No clock was wrong.
