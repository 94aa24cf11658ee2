# With one of three sites out, commands that only read failed

**Fixed.** `key list`, `bucket list`, `check` and `backup` failed with "the catalog cannot be reached", although clients read and every group had its majority.

- **Found by:** the outside check's `reform` on three sites, seed 96071, and then a script on real processes.
- **Cause:** a linearizable read waited until the ledger's last change was on the nodes, whatever key that was of. Storing it takes three sites.
- **Fix:** [a read waits only for the keys that it consulted](bug-a-read-change-is-undone.md). `check`, `backup` and the figures of `bucket list` read every object, so one write under way would still stop them. They do not wait at all: none of them answers a client or erases anything, and a backup could always have a change that was under way.
- **Cost:** none.
- **Test:** `TestCommandsThatOnlyReadWorkWithOneOfThreeSitesOut` in `test/lab/outage`.
