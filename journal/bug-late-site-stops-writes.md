# A site that answered late held up each write three times

**Fixed.** A site whose processes all answered 1.2 s late cost each write 5 to 7 s, in every site. No data was harmed.

- **How it showed:** on real processes, first as a stop of 12 to 14 s with 503s. That part had [another cause](bug-late-ledger-ends-epochs.md).
- **Found by:** a test under faults, with `regrow lab slow`.
- **Cause:** a PUT's data waited 2.4 s for the late site's gateway and nodes. So did the segment of the log that was under way, and then its own.
- **Fix:** segments make a detour round a site whose quickest gateway answers probes 0.75 s later than any other site's (gateway/object/late.go). They wait for that detour to open only as long as the site is late by.
- **Test:** `TestWritesPauseOnlyBrieflyWhenAWholeSiteAnswersLate` in test/sim/outage. The longest pause fell from 5.2 s to 2.8 s.
- **How it was attacked:** each of four sites was slowed in turn on real processes, beside eight writers. PUTs took about 2.7 s, the first up to 4.2 s, and none failed.
- **Cost:** those segments lie on three sites, as when one is out, and two more volumes are opened.
- **Not chosen:** to send data round too. A detour has two volumes, which cannot take a cluster's load, and the data would cross the links again to be recoded. So a PUT still waits for the site once. A gateway that is 2 s late counts as absent.
- **Not changed:** a site whose gateways are prompt and whose nodes are all late is [waited for](bug-slow-site-fails-writes.md), as a busy one is. So is any of only three sites.
