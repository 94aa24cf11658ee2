# Many copies at once stopped a gateway

**Fixed.** About 180 server-side copies at once hung a default gateway for all its clients, while its health checks passed.

- **How it showed:** Most of the copies never answered. Other clients' large reads and writes then hung too.
- **Cause:** A copy that had just begun held memory for reading while it waited for memory for writing. One that was further on did the reverse.
- **Fix:** Memory is waited for in one order. A write that has to wait first makes its source give back all that it holds, and the source starts again where it
  was. The holder of a read's memory thus never waits for an upload's.
- **Test:** `TestManyCopiesAtOnceAllEndAndStopNoOtherClient` in test/gateway_memory_test.go.
- **Cost:** A copy that has to wait fetches again what it had read ahead, in part over the links.
- **Tried to break it:** A second engineer, who wrote none of it, followed every wait in search of a circle, and ran 30 copies, uploads and reads at once
  through a gateway of 2 GiB. All ended with the right bytes.
