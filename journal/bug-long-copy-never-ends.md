# A long copy never ended for a client that gets no early 200

**Fixed.** GDAL, s3cmd and others hear nothing until a copy is done. If they timed out first, that ended the copy, and each retry began again and paid for the links again.

- **How it showed:** A client that waited 2 s tried a copy of 4 s twice, and no copy was made. With the aws CLI's user agent the same test passed.
- **Found by:** reading the code, and then that test.
- **Cause:** [Only clients that look for a failure in the body](long-answers.md) are kept alive, and a request ends when its client has gone.
- **Fix:** For the other clients, the bytes go on moving for a minute (gateway/s3/transfer.go). A retry makes all its own checks, and takes them over if it has the same key, source record, range and label.
  Only a request whose client is there commits. What nobody takes over is given up like any failed write.
- **Test:** `TestALongCopyEndsForAClientThatGetsNoEarlyAnswer` in internal/gateway/s3.
- **Changed test:** Its client's two tries ended just before the copy could, so only a commit for a client that has gone would have passed it, and that is forbidden.
  It now has a third try, and demands that the source is read once, that nothing is committed before that try, and that a source which has been replaced is read again.
- **Cost:** A copy that such a client really abandons uses the links for up to a minute more. A copy no longer begins to read before its lookup has ended, which adds up to a round trip between sites.
- **Limit:** The client's tries must together [outlast the copy](bug-copy-outlasts-all-tries.md), and reach the same gateway.
