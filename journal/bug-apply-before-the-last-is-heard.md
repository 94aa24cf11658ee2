# A second apply could pass before the first was heard of

**Fixed.** A process counts as moved once it reports that a new address waits for its restart. One that had yet to hear of the change reported nothing, so a second change could count on it.

- **Found by:** reading, after [addresses could be changed twice](bug-apply-addresses-twice.md). No cluster showed it, since the processes hear within milliseconds.
- **Fix:** `apply`, `drain` and `maintenance` do not count on a process that runs an earlier topology, nor on a site whose leading healer does.
- **Cost:** they may refuse while `topology-lag` shows.
- **Test:** `TestAProcessThatHasNotHeardOfTheLastChangeIsNotCountedOn`, in `cluster/outlook`.
