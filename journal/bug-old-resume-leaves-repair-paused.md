# A resume by 0.2.0 leaves repair paused

**Fixed.** Repair is paused everywhere with 0.2.1, and resumed with 0.2.0, as after going back. Processes of 0.2.1 then still count it as paused, and the status says so. By reading, limits and budgets do the same.

- **Found by:** testing an upgrade and its reversal on real processes.
- **Cause:** such a pause also has a record [for sites that join later](bug-pause-misses-new-site.md). 0.2.0 deletes only the sites' own records, and that one then counts for them.
- **Weighed and dropped:** to write that record only after `regrow upgrade finish`, since a pause from before would miss a new site again. And to ignore it while no site has a record, since one site's pause would then bring it back for all.
- **Why it is gone:** no code changed. 0.3.0 runs beside 0.2.1 and not beside 0.2.0, and both delete that record when they resume. A pause that 0.2.0 left behind shows in the status, and `regrow repair resume` lifts it. The test, which acted as 0.2.0 does, was removed.
