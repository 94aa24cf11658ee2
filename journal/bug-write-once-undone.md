# Write-once could be undone by deleting the bucket

**Fixed.** A key could delete an empty write-once bucket and make it again as an ordinary one, with no warning.

- **How it showed:** `aws s3 rb` and `mb`, as in a set-up script. Overwrites and deletes of all that was stored later then succeeded.
- **Cause:** A new bucket of the same name did not have the setting.
- **Fix:** A write-once bucket cannot be deleted: the request gets 403. Nor can one that a restore has left unconfirmed. We did not keep the setting with the
  name instead, since a backup does not hold deleted buckets.
- **Test:** `TestAKeyCannotUndoWriteOnceByMakingTheBucketAgain` in internal/gateway/s3/grant_test.go.
- **Cost:** A write-once bucket that was made by mistake stays, empty.
- **Tried to break it:** A second engineer, who wrote none of it, read it against the known wrong fixes, and found nothing.

Changed test: `TestABucketThatIsMadeAgainIsNoLongerWriteOnce` now expects the refusal, and then deletes the bucket as 0.1.0 did. What it demands afterwards is the same.
