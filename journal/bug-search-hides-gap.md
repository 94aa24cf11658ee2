# A search of the access log hid a gap

**Fixed.** A search of a time in which the access log had lost entries could show neither entries nor a gap, as if nothing had happened.

- **How it showed:** `regrow log access --since A --before B` for a time when the disk was full, or the gateway had crashed.
- **Cause:** A gap was dated only at its end, and was not known to searches until the disk took it.
- **Fix:** A gap has its beginning, or reaches back to the entry before it, and a search shows it if the times overlap. Losses that are not on the disk yet are
  shown from memory. A gateway that stops while it owes a gap reports one at its next start.
- **Test:** `TestEverySearchOfATimeWithMissingEntriesShowsAGap` and `TestAGapIsShownOnlyForItsOwnTime` in internal/gateway/logbook.
- **Cost:** A gap's entry has a new field, `since`.
- **Tried to break it:** A second engineer, who wrote none of it, read it against the known wrong fixes, and found nothing.
