# A search for an object missed the copies made of it

**Fixed.** A search of the access log for an object did not show who had read it by copying it.

- **How it showed:** A copy into another bucket was logged with its source, but was found only under its destination.
- **Cause:** A search compared only the bucket and the key.
- **Fix:** It compares the source too, and the table shows it.
- **Test:** `TestASearchForAnObjectFindsTheCopiesThatReadIt` in internal/gateway/logbook.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, read it against the known wrong fixes, and found nothing.
