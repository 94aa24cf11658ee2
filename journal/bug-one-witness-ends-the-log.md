# Empty ledgers took one damaged holder's word for the end of the log

**Fixed.** An acknowledged PUT was 404 and a delete was undone, for good. It took the disks of all ledgers, eleven of a volume's twelve holders switched off, and an old disk or a flipped bit on the twelfth. That is past the tolerances, but the answer must be 503.

- **Found by:** an attack on the log, on real processes, in three of three runs.
- **Cause:** one witness of whole copies was enough for a list, whatever the silent holders might have. And its word that a segment had rotted did not count without a second site's, while its lack of the file did.
- **Fix:** while holders are away, a list needs two witnesses, unless the code's tolerance may leave only one. A rotten segment also counts if every witness has had it.
- **Tests:** two more stories in `TestHowMuchAListOfFilesIsWorth`, and `TestOneSitesRottenSegmentCountsIfNoOtherHolderAnswers`, in `internal/stripeio/census`. On real processes both cases now give 503 until the holders return.
- **Cost:** with eleven holders of one volume out, a ledger starts only if the others serve, and the log is not tidied, until a second returns or the others run on new disks.
- **Not covered:** if every holder that answers is on an old copy of its disk, and they are as many as the tolerance leaves, nothing shows that. With `msr` that is one. That is [open](bug-old-witnesses-end-the-log.md).
