# The console says "Healthy" for seconds after a site is cut off

**Fixed.** It stayed for 6 to 9 s. The page does give the time of what it shows.

- **Found by:** [a look at the console](bug-console-misleads.md) in a browser, beside faults on a lab.
- **Cause:** the page asks 2 s after each answer, and keeps its verdict meanwhile. The next status waits at least 2.5 s for the silent site (`reportLimit`).
- **Weighed and dropped:** a shorter wait for the sites would call a busy one absent. A fixed limit on an answer would make a large, sound cluster flicker.
- **Fix:** the page no longer waits for a slow poll. After 0.75 s it gets the sample before. If the poll has by then taken twice as long as the last, "Healthy" becomes "Waiting for an answer". If the console itself takes 3 s, the page turns grey.
- **Tests:** `TestTheConsoleTakesHealthyBackSoonAfterACut` in test/sim/status asks the monitor as the page does. It found 4.5 to 6.5 s, and now finds 2.75 s on three seeds. `TestASlowClusterIsLateOnlyWhenItIsSlowerThanItWas` holds that a cluster which always takes 3 s does not flicker.
