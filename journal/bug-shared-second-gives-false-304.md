# Two versions in one second gave a false 304

**Fixed.** HTTP's dates have whole seconds. A cache that had read the first of two versions in one second was told for good that nothing had changed.

- **Fix:** From format 3 on, a record says whether its key may have had another version in its second. `If-Modified-Since` with that very date then gets 200. Later dates, ETags and reads by id get 304 as before.
  A write learns it from the version that it replaces, or from the date of its key's cell if there is none. A delete now dates that cell no earlier than the version that it removes. With versioning the older version gets the note too, since it may be current again.
- **Not chosen:** To date each version in a later second than the last would put a key that is written ten times a second nine seconds ahead for each second of writes. Restores and `undelete` compare those dates with clocks, and HTTP forbids a date in the future. To wait for the next second would limit a key to one write a second.
- **It errs towards 200.** Cells and rounds are shared between keys. By calculation, at 2,000 deletes a second up to 3% of new objects get the note needlessly. Those are sent again to a client that asks by date alone.
- **What remains:** `If-Unmodified-Since` with the shared date still passes, as in S3. To refuse it would fail every such request for the current version, for good, and `If-Match` does the job.
- **Dates out of order stay.** A version that follows one dated over 10 s ahead has an earlier date. To follow that date would hand a wrong clock on to every later version of the key, and through the group's latest second to other keys. Order and conditions go by rank and by [a note in the record](bug-erased-version-gives-false-304.md), so only the date that is shown is affected.
- **Tests:** `TestADateThatTwoVersionsShareGetsNo304` in internal/gateway/s3, and `TestADateThatTwoVersionsHaveHadVouchesForNeither` and `TestAVersionThatIsCurrentAgainStillSharesItsDate` in internal/catalog.
- **Cost:** two bytes in such a record, and with versioning one more put.
