# A copy that outlasts all of a client's tries never ends

**Open.** GDAL, s3cmd and others hear nothing until a copy is done. A retry [takes the copy over](bug-long-copy-never-ends.md), but the last one can time out too. The client sees an error, and nothing is changed.

- **Found by:** reading the code.
- **Cause:** An early 200 [would lose data](long-answers.md) with such clients, and no change may be made for a client that has gone.
- **Test:** `TestAClientThatGetsNoEarlyAnswerHearsThatItsCopyGoesOn` in internal/gateway/s3.

## Interim answers were tried, and do harm

A mock took 16 s over a copy, and sent an interim answer every second. Each client ran once, with limits of 4 s.

| client | no interim answer | `100 Continue` | status 102 |
|---|---|---|---|
| GDAL 3.6.2, which has no limit by default | copies | copies | copies |
| with `GDAL_HTTP_TIMEOUT` or `GDAL_HTTP_LOW_SPEED_TIME` | times out | times out | times out |
| s3cmd 2.3.0 | times out | **fails at once** | **fails at once** |
| Python's `http.client` | times out | copies | **takes it for the answer** |
| `fetch` of Node 20, with no limit set | copies | **fails at once** | copies |

So they would pass the test, help neither GDAL nor s3cmd, and break copies that work today.
s3cmd does look for a failure in the body, but it sends no `User-Agent`, and nor does that GDAL, which does not look.

**What a fix needs:** a copy whose time does not grow with its size, because it shares its source's stripes. That is a feature: a stripe would have several owners, in the catalog, in its labels and in a restore.
