# Anyone could use up a gateway's connections

**Fixed.** Connections that never signed a request kept their places, so whoever reached the S3 port could shut every client out. So could one key.

- **How it showed:** With more unsigned connections open than the gateway keeps, a new client with a key got 503.
- **Found by:** reading the code, and then a test.
- **Cause:** At its limit, the HTTP server refused the newest connection, before it could show a key.
- **Fix:** The newcomer is taken, and whoever has the most loses one: the longest idle, or else the oldest request's (gateway/s3/crowd.go). A public bucket's readers count as one key.
  Connections that have shown no key count together, and eight times over, so they can take at most a ninth from one key.
- **Tests:** `TestConnectionsWithoutAKeyShutNobodyOut` and `TestTheKeyWithTheMostConnectionsLosesAnIdleOneFirst` in internal/gateway/s3.
- **Changed test:** `TestClientsLeaveHalfOfTheDescriptorsForCallsToNodes` counted the connections that got one answer. All do now, so it counts those that still answer at its end, with the same limits.
- **Cost:** A key that alone passes the limit has its oldest connection closed, where its newest got 503.
- **A later fix:** A fast flood still displaced a new client before its first request. Among connections without a key, the address with the most now loses one (`TestAFloodOfConnectionsDisplacesNoNewClientFromElsewhere`).
- **Limit:** Nothing tells a new client from a flood that shares its address, or has a thousand. That is for the firewall, as docs/security.md says.
