# A budget for all links missed those of a site that joined

**Fixed.** `regrow repair limit RATE --links` did not hold on the links of a site that was added later.

- **How it showed:** They carried over four times what the budget allows.
- **Found by:** testing sites on real processes.
- **Cause:** That of [the pause](bug-pause-misses-new-site.md), which also has the fix and the test. The stand-in can be either end of a link.
