# Rot in the log's end leaves no trace if the nodes meet it as they start

**Open.** If every copy of the last segments rots, their nodes are killed, and all ledgers lose their disks, the catalog opens without those changes.

- **How it showed:** on real processes, in both of two runs. An acknowledged object was 404 and a deleted one was back, with a healthy status.
- **Found by:** an attack on [the fix for running nodes](bug-rotten-log-end-opens-older-catalog.md).
- **Cause:** a node's replay passes over a record with a sound head and a bad body, and does not keep its name.
- **Test:** `TestASegmentThatAReplayFindsRottenKeepsItsName` in `internal/node/store`, marked as expected to fail.
- **Why it is open:** a write that a power cut has torn looks the same. If nodes of two sites named one, empty ledgers would stay closed although nothing was lost. A fix must tell the two apart, and none has been tried.
