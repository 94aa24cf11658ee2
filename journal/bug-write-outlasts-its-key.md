# A write committed after its key was revoked

**Fixed.** A PUT, copy or batch that had begun before `regrow key revoke` could commit at any time after it.

- **How it showed:** A slow PUT and a slow DeleteObjects changed objects 25 s after their key was revoked.
- **Found by:** reading the access rules, and then a script on real processes (`revoked_key_still_changes`).
- **Cause:** A key was looked up only when its request began.
- **Fix:** It is looked up again before each transaction, where the gateway also asks whether the client is still there.
- **What remains:** A download that has begun runs to its end.
- **Tests:** `TestAWriteUnderWayEndsWithItsKey` in internal/gateway/s3.
- **Cost:** One lookup in a cache for each change.
