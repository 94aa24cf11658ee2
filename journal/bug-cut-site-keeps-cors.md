# A site that was cut off kept withdrawn CORS rules

**Fixed.** A site that was cut off went on approving an origin that had been withdrawn, until it was back.

- **How it showed:** A preflight there was approved ten seconds after the rules were deleted.
- **Cause:** The rules were read from the site's own catalog member, however far behind it was.
- **Fix:** As for access keys, that member counts only if it has applied what a quorum confirmed in the last 5 s. Otherwise a quorum is asked.
- **Test:** `TestASiteThatIsCutOffStopsApprovingAnOriginThatWasWithdrawn` in test/cors_test.go.
- **Cost:** A preflight at a site that is cut off gets 503, as the request after it would.
- **Tried to break it:** A second engineer, who wrote none of it, read it against the known wrong fixes, and found nothing.
