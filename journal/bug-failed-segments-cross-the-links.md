# Repair completes failed attempts at the ledgers' files

**Open.** After a site has been away, repair fetches segments of the log that nothing needs. No data is at risk.

- **Found by:** the tests of blackouts and rolling restarts, whose limits were raised for it.
- **Cause:** an attempt that one site fails stays on the others, and the file is stored again in another volume. Nothing tells a healer that the first attempt failed. If none of its own holders is verified, or most of the volume's nodes have the file, it must take it for a part of the log that its site has lost.
- **Measured,** in virtual time: 1.0 to 3.4 kB for three sites that each hung and restarted. In sites with no parity of their own, a failed piece of a checkpoint once cost 36 kB.
  Twenty nodes that were killed in turn, each once the last had been compared, made 21 attempts fail and sent nothing between sites.
- **Fix to try:** the gateway frees the failed attempts once a later one is stored. It was not built, because a ledger that surveys the log lists the volumes one by one. It could then see neither attempt of a segment that an earlier survey had counted on.
  That needs an argument of its own, for a gain of kilobytes.
- **Rejected on paper:** to skip a file that the site's holders lack on the disks that they had before. A site that came back from a snapshot would then lack the log's end until the next audit.
- **Test:** `TestASiteThatRestartsFetchesNoFailedSegment` in test/sim/outage, marked as expected to fail. It failed on four seeds of four. The labs of upgrades and renewed certificates still allow for these bytes.
