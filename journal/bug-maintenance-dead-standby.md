# A dead healer counted as one that stays

**Fixed.** `regrow maintenance` let the rack with a site's only running healer stop, if the site had another healer that was dead.

- **How it showed:** It said safe, with a margin of 7, where the site would have counted as out.
- **Cause:** It looked only at the cluster file for the healers that stay.
- **Fix:** A healer counts only if it leads or has checked in, by [the shared judgement](bug-maintenance-check-trusts-labels.md).
- **Test:** `TestAHealerThatIsDownCannotStandInForOneThatStops` in internal/cluster/maintenance/check_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, read it, ran the cluster's tests of maintenance and drains, and found nothing.
