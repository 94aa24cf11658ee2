# A spare connection was closed under its first request

**Fixed.** A request could fail with no answer, because the gateway closed a connection that had carried no request after only 20 s.

- **How it showed:** 1 of 94,985 requests in a run of faults got EOF. The documents were then changed, and the gateway was not.
- **Cause:** the HTTP server counts the time for a connection's first headers from when it was opened. Clients keep spare connections for longer.
- **Fix:** a new connection may lie idle for two minutes, like a used one. The headers' 20 s begin at their first byte.
- **Test:** `TestAnUnusedConnectionIsKeptAsLongAsAUsedOne` in internal/gateway/s3/body_test.go.
- **Cost:** whoever wants to use up a gateway's connections can hold one for two minutes without sending a request. One request was already enough for that.
- **Tried to break it:** A second engineer, who wrote none of it, read the change, and found the changed test as strict.

Changed test: `TestAnUnusedConnectionIsClosedInSilence` now shortens the idle time too, since that is the limit which applies. It demands the same.
