# Repair started again whenever a target turned slow

**Fixed.** Where hosts starved one node after another, jobs threw their work away and began again on other targets.

- **Found by:** the scale test with `-starved 5`. Twelve of 46 jobs started again in the first 16 s, and the disks moved 6.4 bytes for each one counted as rebuilt, where 6.0 are needed.
- **Cause:** a slow target was left if it had under half of its slot, and nothing had crossed a link. A verdict of a few seconds was enough, although a real slot takes an hour.
- **Fix:** on disks that seek, a slow target is kept while it [keeps pace](starved-nodes.md#what-each-change-gains) in repair.
- **Test:** `TestASlowTargetIsKeptIfItKeepsPace` in internal/healer/core.
- **Cost:** a target that stays slow may end up with the slot. Where disks do not seek, the old rule stands.
