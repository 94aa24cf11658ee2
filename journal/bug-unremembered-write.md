# A gateway did not remember some of its changes

**Fixed.** A rollback of a second or two went unnoticed, even by the gateway that had acknowledged the lost change, if that was to a bucket or its first answer had been lost.

- **How it showed:** After such a rollback the gateway said `NoSuchKey` or `NoSuchBucket`, and fenced nothing.
- **Cause:** A receipt was remembered only from a direct answer, and changes to buckets wrote none.
- **Fix:** A receipt that is found later is remembered too, with the era from before the first try. Making or deleting a bucket and setting its CORS rules are
  followed by a receipt. The first change after a start is remembered as well. An operator's command, which ends at once, still remembers nothing.
- **Test:** `TestAGatewayNoticesTheLossOfAWriteWhoseFirstAnswerWasLost` and `TestAGatewayNoticesTheLossOfItsChangeToABucket` in
  internal/meta/catalog/rollback_test.go.
- **Cost:** One more transaction for each change to a bucket. If it fails, the client gets 503 for a change that took effect.
- **Tried to break it:** A second engineer, who wrote none of it, looked for false fences: a pruned receipt, a gateway that was off during a restore, and a new
  cluster on old gateways' folders. There were none.
