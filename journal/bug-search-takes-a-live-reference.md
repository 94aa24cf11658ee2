# The search for lost objects can have a live object erased

**Fixed for a write that is committed; see what is left, below.** In one run of `regrow bench faults --rate=50 --seed=8 --profile=local --rounds=0 --partial=2 --copies --merge`, three acknowledged write-once objects lost all their copies within a minute of
`regrow restore --lost-objects`. Other runs of that seed held.

- **Evidence:** all three were written while nodes were paused, and their records name a second or third attempt (stripe numbers 1 and 2). The two searches set aside 15 and 6 objects.
- **Cause:** `salvage.unowned` gives only the failed attempt, which is readable. In a write-once bucket its release does not count. `version.recordedAs` compares extents, so it is not taken for the
  object that the key has, and is set aside. But `refKey` is the blob and offset, which all attempts share. So `Hold.add` overwrites the live object's reference, and its stripe is then erased.
- **Fix:** the search passes over a write of which a later attempt is alive.
- **Test:** `TestSeekingLostObjectsLeavesAWriteThatWasTriedTwiceAlone` lost 8 of 10 objects before, and none after.
- **Left:** the later attempt may be committed just after that question, or the answer may be behind. `Hold.add` should make its write conditional on the reference. Nobody else has read the fix.
