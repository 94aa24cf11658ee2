# A healer's certificate can lift a fence

**Open.** The embedded etcd lets any healer delete a group's fence. By reading, a restore that is under way then fails, and a group that has gone back may give outdated answers until the other sites have fenced it again.

- **Found by:** A reader of the members' rules. The delete was then shown on real processes, and what follows from it was not.
- **Cause:** Healers set fences, so the key is not among those that they cannot write.
- **Attempt:** Members accepted a healer's write of that key only in the very transaction that `fence.Group.close` makes, with a reason and no lease. A new lab then did not come up within 75 s, in one run, so it was dropped.
  By reading, the cause is that healers also found a group, and `Found` deletes the key. The rule for keys that are written once does not fit either, since a fence also replaces a restore's pause.
- **Fix to try:** The same rule, and accept the delete in a transaction that is conditional on there being no era. It must go on accepting what 0.1.0 sends.
- **Test:** `TestAHealerLiftsNoFence` in test/bug_healer_lifts_fence_test.go, which is expected to fail.
