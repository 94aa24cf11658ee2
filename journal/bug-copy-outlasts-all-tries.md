# A copy that outlasts all of a client's tries never ends

**Open.** GDAL, s3cmd and others hear nothing until a copy is done. A retry [takes the copy over](bug-long-copy-never-ends.md), but the last one can time out too. The client sees an error, and nothing is changed.

- **Found by:** reading the code.
- **Cause:** An early 200 [would lose data](long-answers.md) with such clients, and no change may be made for a client that has gone.
- **Test:** `TestAClientThatGetsNoEarlyAnswerHearsThatItsCopyGoesOn` in internal/gateway/s3.
- **What a fix needs:** Interim answers, such as `100 Continue`. Some clients fail on several of those, so each must be tried. They cannot help one that limits a request's whole time. No fix was tried.
