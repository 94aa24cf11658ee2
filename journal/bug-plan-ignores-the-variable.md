# `regrow plan` ignored `REGROW_CLUSTER`

**Fixed.** With the variable set and no `--cluster`, it planned the built-in example, which may have the same name as the user's cluster.

- **How it showed:** For a file with 12 nodes a site it planned 300. It also gave no error if the file was missing.
- **Found by:** [a check of the release](release-check.md), which followed the guide.
- **Cause:** `plan` needs no running cluster, so it has a flag of its own, and that did not look at the variable.
- **Fix:** It takes the flag, then the variable, and only then the example.
- **Test:** `TestPlanTakesTheClusterThatTheEnvironmentNames` in cmd/regrow, which fails without the fix.
- **Cost:** To plan the example, the variable must be unset.
