# A full fifth site made any outage stop all writes

**Fixed.** With a small fifth site full and another site out, every PUT got 507, although the other three were 2% full. Switching the full site off too made writes succeed.

- **Found by:** a tester (a model), on real processes.
- **Cause:** a write needs as many sites with room as answer, up to four. That is meant for four sites, where one full site is a full archive, and to go on with three would fill those faster.
- **Fix:** full sites count as out if the archive has four sites besides them. Writes then go to three, as in any outage, and are recoded afterwards.
- **Test:** `TestAFullFifthSiteAndAnOutageLeaveWritesOnThree`.
- **Cost:** that of three-site writes. A site that is out may be full too, which nobody can know meanwhile.
- **What remains:** `regrow maintenance` still counts a site at its limit among those that will take writes.
