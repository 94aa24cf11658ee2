# `apply` did not warn of machines that span racks

**Fixed.** A change could put one machine in two racks or sites, or give it too many nodes, and only `plan` and `init` would have said so.

- **Found by** reading [the entry on machines](machines.md).
- **Cause:** the review never asked for those warnings.
- **Fix:** it notes those that the change brings.
- **Test:** `TestAMachineThatComesToSpanRacksIsNoted` in ops/change.
- **Cost:** none.
