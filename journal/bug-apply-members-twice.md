# Two changes in a row took a group's majority

**Fixed.** `regrow apply` let a third member of a group be replaced while two new ones had yet to start, and the group stopped.

- **How it showed:** Two members were replaced, then a third. Reads got 503 until the group was re-formed.
- **Cause:** A member counted as running unless the status listed it as down, and a gateway lists only the members that it knew when it started.
- **Fix:** The status names the members that are up, and only those count, also for `maintenance`. One in maintenance does not.
- **Test:** `TestApplyCountsNoMemberThatWasNeverStarted` in test/apply_test.go.
- **Cost:** A new field in the status, `up`. A new member counts only once the gateways have been restarted.
- **Tried to break it:** A second engineer, who wrote none of it, read it, ran the cluster's tests of maintenance and drains, and found nothing.
