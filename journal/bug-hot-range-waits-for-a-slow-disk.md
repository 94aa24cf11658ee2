# A hot range waited for a slow disk

**Fixed.** One disk was 50 times slower, and a gateway got ten reads a second of one range on it. After 10 s their median was 12 s or more, and a fifth got `SlowDown`. In 0.3.0 none failed.

- **Found by:** a tester (a model), on real processes. It came with [the one budget](budget-for-going-round.md), and was never released.
- **Cause:** the budget paid for three such detours a second. The other reads waited, and the disk could do only two and a half a second.
- **Fix:** to wait is cheaper only while the disk keeps up. A read goes round for free if its gateway has two reads waiting at that disk already, unless the gateway is crowded.
- **Rejected:** a free detour round a site's only slow node. A real site always has several.
- **Cost:** detours round a hot slow disk are outside the budget. Up to two of each gateway's reads still wait for it.
- **Test:** `TestAHotRangeOnASlowDiskFailsNoRead`.
