# A replaced version was never released

**Fixed.** If the answer to an overwrite was lost while another client wrote the same key, the replaced version kept its space and `status` warned of a lost object.

- **How it showed:** `unreferenced-objects` named a key that had only been overwritten, and advised a restore.
- **Cause:** A write without a condition logs the version that it expects to replace, and learns of any other from etcd's answer. With no answer it logged
  nothing more.
- **Fix:** A change that finds its receipt reads the record as it was one revision before, and logs that. If the group cannot be reached, or the outcome is
  unknown, the gateway does so when the group answers again. It holds for objects, deletes and parts.
- **Test:** `TestAVersionIsReleasedThoughTheAnswerToItsOverwriteWasLost` and `TestWhatAChangeReplacedIsReleasedHoweverLateItIsKnown` in
  internal/meta/catalog/change_test.go.
- **Cost:** One more read and one more write after a lost answer. A gateway keeps up to 1,024 such changes for each group; the audit finds the rest.
- **Tried to break it:** A second engineer, who wrote none of it, read every path: lost answers, a bundled reference, a version set aside, recoding, a compacted
  revision. No false success, and no live version logged.
