# Renaming a rack ended its maintenance

**Fixed.** Renaming a rack that was in maintenance ended its window without a word, and its stopped nodes were rebuilt.

- **How it showed:** With almost four hours to go there was no window, and a rebuild had begun.
- **Cause:** A window is kept under its rack's name.
- **Fix:** `apply` refuses a change that would take nodes out of an open window, or bring others into it.
- **Test:** `TestRenamingARackDoesNotEndItsMaintenance` in test/apply_test.go, and two rows of `TestRefusals` in internal/ops/change.
- **Cost:** Such a change waits for the end of the maintenance.
- **Tried to break it:** A second engineer, who wrote none of it, read it, ran the cluster's tests of maintenance and drains, and found nothing.
