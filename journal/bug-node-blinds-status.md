# One node could take the status away

**Fixed.** A node that had been taken over could make `regrow status`, the console and the alerts fail for the whole cluster.

- **How it showed:** a check-in with 5 MB of text made every status too large to send, and a processor load of NaN broke `status --json`.
- **Cause:** what a node said of itself went into the status as it came.
- **Fix:** its texts are cut to 512 bytes and cleared of control characters, the reason for a failed rebuild too. A load or a disk's rate that cannot be true counts as unknown.
- **Test:** `TestOneNodeCannotTakeTheStatusAway` in test/stalling_test.go.
- **Cost:** none.
- **Tried to break it:** A second engineer, who wrote none of it, had a node send extreme and NaN figures in every field. The status and writes went on. It could still [falsify the totals of repair](bug-node-falsifies-totals.md).
