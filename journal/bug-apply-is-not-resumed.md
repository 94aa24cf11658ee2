# An `apply` that was cut short could not be finished

**Fixed.** If `regrow apply` was cut short after the map had the new version, running it again did nothing, and new processes had no certificates.

- **How it showed:** By reading, and then in a test. `regrow certs renew` mended it, but the error said to run `apply` again.
- **Cause:** A file with no differences ended the command.
- **Fix:** It then issues the certificates that are missing, if the authority's key is there, and tells the healers.
- **Test:** `TestAnApplyThatWasCutShortIsFinishedByRunningItAgain` in test/apply_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, read it and found nothing. They ran no attack.
