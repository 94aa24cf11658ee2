# A node stayed full after its disk had room again

**Fixed.** One write that met a full file system left a node `full` until it was restarted, if it was over half used.

- **How it showed:** ten minutes after a passing `ENOSPC`, a node with 40% free still took no writes.
- **Cause:** the node remembered how much it had *used* at the refusal, and was full until it used less. Room can come back without that.
- **Fix:** it remembers how much *room* it had, and is full only until it has more.
- **Test:** `TestANodeIsNotFullForEverAfterItsDiskWasOnce` in internal/node/disk_test.go.
- **Cost:** none.
- **Tried to break it:** A second engineer, who wrote none of it, read the change and ran the tests under load, and found nothing.
