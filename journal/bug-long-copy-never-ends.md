# A long copy never ends for a client that gets no early 200

**Open.** GDAL, s3cmd and others hear nothing until a copy is done. If they time out first, that ends the copy, and each retry begins again and pays for the links again.

- **How it showed:** A client that waited 2 s tried a copy of 4 s twice, and no copy was made. With the aws CLI's user agent the same test passes.
- **Found by:** reading the code, and then this test. It was not run on real processes.
- **Cause:** [Only clients that look for a failure in the body](long-answers.md) are kept alive, and a request ends when its client has gone.
- **Test:** `TestALongCopyEndsForAClientThatGetsNoEarlyAnswer` in internal/gateway/s3.
- **What a fix needs:** A retry must be able to join the work of the try before it, with no late commit for a client that has gone. No fix was tried.
