# The console says "Healthy" for seconds after a site is cut off

**Open.** It stayed for 6 to 9 s. The page does give the time of what it shows.

- **Found by:** [a look at the console](bug-console-misleads.md) in a browser, beside faults on a lab.
- **Cause:** the page asks 2 s after each answer, and keeps its verdict meanwhile. The next status waits at least 2.5 s for the silent site (`reportLimit`).
- **Why it stays:** a shorter wait would call a busy site absent. To grey the page whenever an answer is late would make a large, sound cluster flicker. Neither was tried.
- **Test:** `TestTheConsoleTakesHealthyBackSoonAfterACut` in test/sim/status is marked. It asks the monitor as the page does, finds 4.5 to 6.5 s on three seeds, and allows the 3 s that are promised for a slow node.
