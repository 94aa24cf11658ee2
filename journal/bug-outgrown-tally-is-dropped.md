# The bill lost counts that a new boot had outgrown

**Fixed.** A gateway began again on an empty disk while its peer was down, and sent more than it ever had. When the peer returned, the old counts were lost for good.

- **Found by:** reading, and then a unit test.
- **Cause:** a gateway keeps the largest tally of each process, and hands it back to a new boot. The returning peer first fetched the new tally, which replaced the old one unseen. A lost answer did the same.
- **Fix:** the gateway remembers the tally that another boot's has replaced, and hands it back each time. A process counts it only once.
- **Test:** `TestAnOutgrownTallyIsStillHandedBack` in internal/control/billing.
- **Cost:** within a site, a process that has restarted gets its old tally every 2 s.
- **Left:** [a second restart](bug-empty-gateway-lowers-the-bill.md).
