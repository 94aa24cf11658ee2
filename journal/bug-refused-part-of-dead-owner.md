# A refused part can return in a restore if the gateway that packed it died

**Open.** A gateway passes a part to its upload's owner, which dies while it stores it. If that request is then refused, as with 499, the owner's copy has no verdict. If the catalog is lost before that copy is freed, a restore puts it
in the place of an acknowledged part of that number. The completion then gets `InvalidPart` until that part is sent again. No object has wrong bytes.

- **Found by:** a tester of [the fix for parts](bug-refused-part-returns.md), on real processes: 9 uploads of 20 in two runs, and none of 40 when no gateway was killed.
- **Cause:** only the owner's answer says which stripe has the part, so without it `writePart` has nothing to name in a verdict. By reading, the same holds if a pack's own write fails after it was sent.
- **Fix to try:** once a part has been passed or packed with no clear answer, give `ServiceUnavailable` for any later failure, also after the gateway has stored a copy itself. An owner's clean refusal, as in a full archive, must stay one, and is not yet told apart.
  It was found too late to try and test that.
- **Test:** `TestAPartWhoseOwnerDiedIsInDoubt` in internal/gateway/object/bug_refused_part_of_dead_owner_test.go, marked as expected to fail.
