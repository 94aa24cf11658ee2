# A refused part could return in a restore if the gateway that packed it died

**Fixed.** A gateway passed a part to its upload's owner, which died while it stored it. If that request was then refused, as with 499, the owner's copy had no verdict. If the catalog was lost before that copy was freed, a restore put it
in the place of an acknowledged part of that number. The completion then got `InvalidPart` until that part was sent again. No object had wrong bytes.

- **How it showed:** in a test of [the fix for parts](bug-refused-part-returns.md), on real processes: 9 uploads of 20 in two runs, and none of 40 when no gateway was killed.
- **Cause:** only the owner's answer says which stripe has the part, so without it `writePart` had nothing to name in a verdict.
- **The same hole, three more times.** A write of a part that failed after it had reached the nodes gave no extent, so its refusal had no verdict either. That held for a pack, for a part
  that its own gateway stored, and for any part over 16 MiB whose client hung up during its last stripe. The last needed no fault at all.
- **Fix:** a client hears a refusal only if every copy that may be whole has a verdict.
  - A failed write of a part gives its extent, as that of a PUT does.
  - An owner stores the verdict on a copy that has failed, or whose gateway has stopped waiting, before it refuses. So its refusal is clean, and a full archive still answers 507.
  - Any other failure of the call sets `Written.Stray`. The gateway still stores the part itself, but whatever fails after that is answered `ServiceUnavailable`.

| option (on paper) | |
|---|---|
| Fail every part whose owner falls silent | A gateway's death would fail requests at its neighbours. |
| Take every error of an owner for doubt | No change to the protocol, but an archive that fills up would answer 503, which clients retry. |
| Let the client's gateway name the write in its label, so that a verdict finds it anywhere | Exact, but it changes the stored label and the restore. |
| **Doubt only what the owner has not ruled out** | Taken. |

- **Two narrower cases** were found by reading, shown in unit tests, and closed later. Each also needed the catalog to be lost, and cost the same `InvalidPart`.
  - An owner died and served again before the call was redialled, so that its answer hid the first copy. A part is now passed only once. The price is that one part is stored unpacked after an owner's restart.
    The test is `TestACallThatIsMadeOnceGetsNoAnswerToASecondCopy` in internal/rpc/wire.
  - A paused owner stored its copy after a later part of that number, and died before the verdict. The label now says when the client's gateway had the part, and a restore goes by that. It still compares two gateways' clocks, which may differ by seconds.
    The test is `TestAPartThatAPausedOwnerStoredLateDisplacesNoLaterOne` in internal/ops/recovery.
- **Tests:** `TestAPartWhoseOwnerDiedIsInDoubt` and its neighbours in internal/gateway/object, and `TestAPartWithAStrayCopyIsAcknowledgedOrInDoubt` in internal/gateway/s3.
