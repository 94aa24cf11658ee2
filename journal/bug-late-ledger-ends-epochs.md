# A ledger that heard late ended the epoch in which the others served

**Fixed.** No data was harmed.

- **How it showed:** with all of one site 1.2 s late, no PUT was acknowledged in the other three for 12 to 14 s, and those under way got 503.
- **Found by:** a test under faults on real processes, with `regrow lab slow`.
- **Cause:** the late ledger moved its watch to a prompt etcd member, so its marker came back at once. Its peers' reports were older than the marker, which thus seemed to have reached no log, and it asked for a new epoch.
  The others promised, and so stopped vouching, but it was too slow to open the epoch. The place of etcd's leader was not the cause.
- **Fix:** a ledger polls once its marker is back, and its patience begins only when a majority have answered (`heardSinceMarker`). That only delays a campaign, and changes no rule of safety and no message.
- **Cost:** an epoch that is needed begins up to a tick and a round trip later.
- **Test:** `TestALateLedgerEndsNoEpochInWhichTheOthersServe` in test/sim/outage. The pause fell from 12.9 s to 5.2 s. [The rest](bug-late-site-stops-writes.md) is fixed too.
  In three runs on real processes no PUT failed, and the longest gap was under 3 s. The consensus tests now also check the polls that a ledger begins by itself.
