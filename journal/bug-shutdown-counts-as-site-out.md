# A shutdown counted towards the wait for a site

**Fixed.** If a site was out when the whole cluster was shut down for 12 hours, and came back later than the others, it counted as lost without the rest of its wait. With five sites or more, that begins a rebuild over the links.

- **Found by:** reading [the fix that hands waits on](bug-new-leader-forgets-waits.md), and then a script of the healer's core. It was not tried on real processes.
- **Cause:** A leader saved only the date since which the site was out, so the next also counted the time in which no healer ran.
- **Fix:** It also saves until when it is watching, at most `dead_after` ahead. The next leader leaves out the time from then until its own start.
- **Cost:** While a site is out, each leader writes once in every `dead_after`. A site that has no leader for a while begins its part of a rebuild up to that much later.
- **Test:** `TestAShutdownDoesNotCountTowardsTheLossOfASite` in internal/healer/core.
