# `undelete` dropped a retention that had under a minute left

**Fixed.** The copy of such a version had no retention. On a machine whose clock was ahead, `undelete` and `import` both dropped any retention that had ended by that clock.

- **Found by:** a tester (a model), from reading. The import's case was found by looking for the same mistake.
- **Cause:** a gateway refuses a date that has passed, so both commands left out such dates, by the operator's clock.
- **Fix:** `undelete` always asks for the retention, and leaves it out only when a gateway has refused its date. The import goes by the cluster's time.
- **Tests:** `TestACopyAsksForTheLockThatIsInForce` and `TestARetentionEndsByTheClustersTimeAndNotByThisMachines`.
- **Cost:** one refused request for each copy of a version whose retention has ended.
