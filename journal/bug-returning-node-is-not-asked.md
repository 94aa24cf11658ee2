# A node that came back could lose write-once data before it was asked

**Fixed.** If only absent nodes knew that a bucket had been write-once, forged records could have its fragments erased from them in the second after they came back, with no grace period.

- **How it showed:** By reading, and then in a test of the healer. It takes a gateway's certificate, a healer that never knew the bucket, and a site in which the nodes that answer have empty disks.
- **Cause:** Once [enough nodes had told](bug-dead-majority-stops-freeing.md) a leader their lists, it freed on every node that answered. It asked a latecomer only at its next round.
- **Fix:** Before it frees or drops anything on a node that has not told it yet, it asks that node.
- **Test:** `TestANodeThatComesBackLosesNothingBeforeItHasToldWhatWasWriteOnce` in internal/healer/reclaim.
- **Cost:** One more call for each volume that is freed on such a node, for about a second. A site that has lost every disk and healer that knew can only go by the catalog, as a new site does.
