# A refused part can come back in a restore

**Open.** A part that got 499 or 507 after it was stored has no verdict. If the catalog is lost before it is freed, a restore puts it in the place of an acknowledged part of that number. The completion then gets `InvalidPart` until that is sent again. No object has wrong bytes.

- **Found by:** a tester of [the fix for PUTs](bug-refused-put-returns.md), on real processes, 4 times of 4.
- **Cause:** a refusal's verdict is stored only for objects and completions.
- **Fix to try:** store the verdict that says that a part was replaced, or answer 503. It was found too late to test either.
- **Test:** `TestARefusedPartHasAVerdict` in internal/meta/catalog/bug_refused_part_returns_test.go, marked as expected to fail.
