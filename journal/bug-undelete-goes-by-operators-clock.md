# `undelete` dated its changes by the operator's clock

**Fixed.** After one `undelete --delete-new` on a machine that was a day ahead, objects of other buckets gave false 412s. On one that was 30 s behind, a marker was dated before the version that it hid, and a later `undelete` left that object deleted.

- **Found by** a test on real processes that shifted one process's clock.
- **Cause:** the commands' catalog went by the machine's clock. Only recovery read the cluster's.
- **Fix:** every command that opens the catalog reads the gateways' clocks first. `undelete` refuses if they do not agree, and takes `--as-of 2h` from that time too.
- **Left:** while no gateways agree, the commands on keys and buckets still go by the machine's clock, so that a key can be revoked then. Dates that 0.2.0 stored wrongly stay.
- **Test:** `TestACommandDatesItsChangesByTheClustersTime`. The run on real processes could not be repeated, since its way of shifting a clock did not fit the new program.
- **Cost:** one round trip to the gateways for each command, or up to 12 s if all of them hang.
