# A stolen node could veto its own removal

**Fixed.** A thief with a node's certificate could have `regrow apply --abandon` refused, by claiming to run an earlier release.

- **How it showed:** The review said "Some processes run regrow 0.0.1", and no refusal can be overridden.
- **Cause:** The review believed the process that was being removed.
- **Fix:** It ignores the releases of the processes that the change removes. An abandoned node is also taken to hold no more than the fullest of its peers, since it could have claimed that its site was too full to do without it. A check-in that is too long for a status is refused.
- **Test:** `TestAStolenNodeCannotPreventItsRemoval` in test/apply_test.go, and a row of `TestRefusals` in internal/ops/change.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, went through a node's other claims by reading. None stops `apply`, but a made-up version of the topology stopped every `maintenance`. That is mended: `TestANodeCannotRaiseTheTopologysVersionInTheStatus`. A stolen healer or gateway had [the same veto](bug-stolen-server-vetoes-removal.md).
