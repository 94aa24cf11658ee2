# One hostile node makes a client read wrong bytes

**Open.** A node that has been taken over can change its own fragment so that the checksums still match, and a GET then returns other bytes as a success.

- **How it showed:** one node changes five bytes of a small, a coded and a multipart object. Reads of the whole object and of a range return the changed bytes with 200 and 206.
- **Cause:** a block's checksum is a CRC-32C, which catches accidents only. A CRC is linear, so the forger does not even need its seed. No read is compared with the hash in the catalog.
- **Fix:** not made. A whole object can be compared with the catalog's MD5 before its last bytes leave. A range needs checksums under a key that nodes cannot read.
- **Test:** `TestAHostileNodeChangesNoWholeObjectThatIsRead` and `TestAHostileNodeChangesNoRangeThatIsRead` in test/bug_hostile_node_wrong_bytes_test.go.
- **Cost:** none so far.
