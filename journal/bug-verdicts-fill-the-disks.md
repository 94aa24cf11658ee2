# One key could fill the disks with verdicts

**Fixed.** A key whose bucket has a quota could still fill the disks, and so stop everybody's writes, with changes that add nothing to its usage.

- **How it showed:** with a quota of 1 MB, 6,000 deletes of absent keys took 70% of a small cluster's disks, and 900 overwrites of one tiny object took 16%.
- **Found by:** the [security review](security-review.md), by reading.
- **Cause:** every change leaves a verdict on 12 nodes for a day or two, and nothing counted those. A delete of an absent key needs its own, since it may be the retry of one whose verdict was not stored.
- **Fix:** each gateway gives each key a ration of verdicts. Together the rations are a twentieth of the disks, and they fill again over the usual life of a verdict. Once its own is used up, a key gets `SlowDown` in buckets that have a quota,
  for writes and for deletes of absent keys. An object can always be deleted.
- **Not covered:** a gateway that restarts or gets a new topology forgets what was used. And a quota counts bytes, so it does not limit the number of empty objects. The catalog's [own limit](../docs/metadata.md#damage-and-limits) does, for all keys together.
- **Test:** `TestOneKeysVerdictsDoNotFillTheDisks` in test/ration_test.go.
- **Tried to break it:** a tester of the S3 face, on real processes, and did. The first fix looked the key up and then deleted it, so 600 deletes of one object at once each left a verdict, and took 48% of the disks.
  The delete's own transaction now demands that the key exists, and the test has that case. Run again, the attack got 52 deletes through for 50 objects, where it had got 30,549.
- **Cost:** in such buckets one key can keep up about 30 changes a second for each TB of disks, spread over the gateways, and can run 2.5 days ahead of that.
