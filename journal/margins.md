# Finding simulations that fail now and then

**Problem.** About one test failed in each full run, a different one each time. A seed does not fix the order of goroutines, and a full run is too dear to repeat often.

- **Repeats, weighted by cost.** All 440 simulations take 11,000 processor-seconds. We ran each in a process of its own, the cheap ones more often. That found a [rolling restart](changed-tests.md#two-rolling-restarts) that sent 252 bytes, and two faults of the product:
  [stand-ins that took writes](bug-restore-disowns-absent-site.md), in half of its runs, and [an election taken for overload](overload.md#when-to-refuse). The first had passed two full runs in a row.
- **Margins.** In a copy of the tests, a program made each `<` and `>` that can fail a test log its operands. A test whose margin is small beside its spread then shows after a few runs, even if none fails.
  It named four within four deviations. Three were bounded by the product, or by the test's own arithmetic. The fourth, repair after a power cut of every site, then passed 39 runs.

Neither method sees a rare order of events. The dearest simulations ran only a few times, so one that fails in a tenth of its runs may be left.
