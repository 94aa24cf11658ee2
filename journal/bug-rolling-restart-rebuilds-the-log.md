# An upgrade has repair rebuild a little

**Open.** The outside check's `upgrade` and `reopen` demand that nothing is rebuilt, and both fail on that alone. No request failed, and nothing was lost.

- **Found by:** the outside check, with seeds 41000 and 41009, and again in a second run of each.
- **From 0.2.0, a rack at a time:** 426 and 392 kB were rebuilt. In the second run the status counted all of it as the log's, and none as sent between sites.
- **Cause:** healers before 0.3.0 [copy freed segments](freed-segments-come-back.md) from a node that was away. And without maintenance, a segment that meets a node as it stops is stored again elsewhere, and repair may complete the first try.
- **From 0.1.1, with a full stop:** 52 kB and 753 bytes by the checker's count. The second run's status showed 299 kB in all, none of it the log's, and 736 kB between sites. That is **not traced**, and has no test but `reopen`.
  Repair may complete deleted objects that it meets half freed. The scenario's first half rebuilt something in two of four tries, and in one of seven with 0.2.0 as the new release.
- **Test:** `TestRacksThatRestartInTurnNeedNothingRebuilt` in test/sim/outage, is of the second cause, and marked as expected to fail. That depends on its schedule: at 656f8f6f it passed.
- **Fix:** the first cause ends once the healers run 0.3.0. None was tried for the second. The checker was not changed to leave the log out, since that would loosen it.
