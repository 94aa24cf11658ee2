# Hung disks in one of four sites stopped every write for 10 to 20 s

**Fixed.** No data was harmed, and reads of other keys went on.

- **Found by:** `regrow lab hang` on all of a site's nodes, on real processes. Killing them cost under 2 s.
- **Cause:** A write goes round a site none of whose nodes has answered for 3 s. These answered at once, and the gateway dropped what they said, which is for how long their disks had stood still. So it waited for their healer.
- **Fix:** That time counts as the wait for a probe does (`Relay.hail`). A stall of several sites is still waited out.
- **Test:** `TestWritesPauseOnlyBrieflyWhenAllOfASitesDisksHang` in test/sim/outage. The pause fell from 12.3 s to 3.6 s. On real processes it was 3.7 and 3.3 s.
- **Cost:** If only one site's disks all stall for 3 s, the writes under way are sent again, to three sites.
