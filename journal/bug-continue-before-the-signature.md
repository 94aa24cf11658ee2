# A gateway asked for a body before it checked the signature

**Fixed.** A client that sent `Expect: 100-continue` was told to go on even if its request would be refused. Nothing was stored, but the body was sent in vain.

- **How it showed:** A PUT that was signed with a wrong secret got `100 Continue` as its first answer.
- **Found by:** [s3-tests](s3-tests.md).
- **Cause:** The HTTP server answered the header before it called our handler.
- **Fix:** Such a request is served from the server's earlier hook (gateway/s3/expect.go), and `100 Continue` is sent when it first reads its body. So every earlier refusal comes in its place: a wrong key, a missing bucket, a failed condition, a quota, a full archive.
- **Tests:** `TestAWrongSignatureIsRefusedBeforeItsBodyIsAskedFor`, `TestABodyIsAskedForOnlyIfItWillBeRead` and `TestARequestEndsIfItsClientLeavesWhenAskedForTheBody` in internal/gateway/s3.
- **Cost:** One more goroutine for such a request. A refusal closes its connection, since the body may or may not follow. In overload, a body of up to 256 KiB is still read, which is cheaper than a new connection.
