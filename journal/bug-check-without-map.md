# Without the cluster map, `regrow check` called every object unreadable

**Fixed.** With the map erased, or fenced after going back, `check` took objects in volumes that it did not know for unreadable. The runbook says to delete those, although a restore brings them all back.

- **Found by:** a tester of the operator's tools.
- **Fix:** it refuses while the map is empty or fenced, and names `regrow restore`.
- **Test:** `TestWithoutTheMapACheckCallsNoObjectUnreadable` in test/check_test.go.
- **Tried to break it:** A second tester rolled the map back, and later erased it, on real processes. `check` refused both times, and found every object after the first restore. Its test fails without the fix.
- **Cost:** none.
