# A gateway asks for a body before it checks the signature

**Open.** A client that sends `Expect: 100-continue` is told to go on even if its request will be refused. Nothing is stored, but the body is sent in vain.

- **How it showed:** A PUT that was signed with a wrong secret got `100 Continue` as its first answer.
- **Found by:** [s3-tests](s3-tests.md).
- **Cause:** The HTTP server answers the header before it calls our handler.
- **Test:** `TestAWrongSignatureIsRefusedBeforeItsBodyIsAskedFor` in internal/gateway/s3.
- **What a fix needs:** That answer must wait until the request is admitted. No fix was tried.
