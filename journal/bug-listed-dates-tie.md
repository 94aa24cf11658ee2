# Versions were listed with one date at the end of a second

**Fixed.** Clients that [order versions by their dates](bug-version-at-leaves-out-rewritten.md) could take the wrong one for the newer.

- **How it showed:** In a unit test, three versions that had raced were all listed at .999.
- **Found by:** reading the code.
- **Cause:** A version is listed a millisecond after the one before it, but must keep its second.
- **Fix:** In a second's last millisecond the step is a microsecond. Only such a date has six decimals.
- **Not chosen:** To move the older versions back. Their dates would change when a newer one arrived.
- **Tests:** `TestNoTwoVersionsAreListedWithOneDateAtTheEndOfASecond` in internal/meta/catalog, and `TestAListedDateHasMicrosecondsOnlyIfItNeedsThem` in internal/gateway/s3.
- **Cost:** A client must accept ISO 8601 with six decimals. One that keeps only milliseconds still sees a tie.
