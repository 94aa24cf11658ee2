# A site that answers late stops the others' writes for 12 s

**Open.** A site that is cut off costs the others 2 to 5 s, and no error. One whose processes all answer 1.2 s late costs more. No data is harmed.

- **How it showed:** on real processes, no PUT was acknowledged in the three sound sites for 12 to 14 s, and those under way got 503. Some GETs did too, in one run of three. Later writes took about 7 s each.
- **Found by:** a test under faults, with `regrow lab slow`. No single role of that site has this effect.
- **Cause,** as far as one simulation traced it: a PUT's data took 2.4 s. A sound site's ledger then did not apply its change within the gateway's 5 s. The next segment of the log took 2.4 s too.
  Why the entry waited is unknown. A leader of the log's etcd group that is in the late site would explain it.
- **Test:** `TestWritesPauseOnlyBrieflyWhenAWholeSiteAnswersLate` in `test/sim/outage`. It paused for about 12.8 s on three seeds of three.
- **What a fix needs:** that cause. No fix was tried.
