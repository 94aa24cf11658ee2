# Replacing the first S3 key takes the MACs from all stored data

**Open.** Data that was written under an earlier first key, or by 0.1.0, has no MACs that a gateway can verify. Beside a hostile node, a range of it can be wrong if no fragment is to spare, and a whole read sends wrong bytes before it breaks off.

- **How it showed:** With one fragment forged and none to spare, a gateway with the writer's key refused a range. One with a new key gave 100 bytes with the forgery in them, and no error.
- **Found by:** reading the code, and then this test. It was not run on real processes.
- **Cause:** The MACs' key is derived from the first S3 key alone. Without it, `confirmation.insist` believes a node that the others cannot do without.
- **Test:** `TestMACsStillHoldAfterTheRootKeyIsReplaced` in internal/gateway/object. It tries only the range.
- **What a fix needs:** Gateways must keep the earlier keys of MACs, or a job must write such data again. No fix was tried.
