# `regrow apply FILE` was not in the log of commands

**Fixed.** Given only its file, `regrow apply` changed the topology and left no entry in the log of commands.

- **How it showed:** The grace period was shortened, and `regrow log commands` did not have it.
- **Cause:** The log looked for the cluster before the command had taken it from beside the file.
- **Fix:** Both ask the same method which cluster is meant.
- **Test:** `TestApplyWithOnlyItsFileIsLogged` in test/apply_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, read it and found nothing.
