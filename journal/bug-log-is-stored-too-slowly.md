# At full size the log is stored more slowly than it grows

**Open.** On 1,200 nodes under the whole peak, 30% of all requests got `SlowDown`, and a DELETE took 2 to 8 s. With the images left out, 0.16% were refused. Nothing was lost.

- **Found by:** [the run at full size](defaults-on-machines.md). The scale test thins the small PUTs and has no network, and a smaller cluster has either the images or the rate of changes.
- **Cause:** a change is acknowledged once its segment is on the nodes. One segment is under way at a time, and has at most 2 MiB. The peak logs 1.1 to 2 MB a second. Each segment was timed:

| | a segment's size | its time |
|---|---|---|
| without images | 0.3 to 1.3 MB | 0.2 to 0.8 s |
| with images | 2 MB, the limit | 0.4 to 1.8 s, and now and then 3 |
| with images, and a limit of 16 MB | 1.3 to 10 MB | 0.5 to 3.8 s |

A slow segment makes the next one longer, and so slower. Once the archive is a thousand entries or two seconds behind, other ledgers store the same entries too: up to all five did at once, each as twelve whole copies. The gateways' gates then see late writes, and refuse reads as well.

- **Tried:** the limit of 16 MB (23a5a96d), on the running cluster. In the 20 s before it 4% were refused, and in the 40 s with it 15%, and rising. A segment's time grows with its bytes, so a larger one is no cure.
- **Left to try:** several segments under way at once, which changes the log's protocol and needs the model first. A ledger that takes over should not do so while another makes progress. Segments should not queue behind images between gateways. Where a segment's time goes was not measured.
- **Test:** `TestTheLogKeepsUpAlthoughEachSegmentIsSlow`.
