# One hostile node makes a client read wrong bytes in a range

**Open.** A node that has been taken over can change its own fragment so that the checksums still match, and a GET of a range then returns other bytes as a success.

- **How it showed:** One node changes five bytes of a small, a coded and a multipart object. Reads of the whole object and of a range returned the changed bytes
  with 200 and 206.
- **Cause:** A block's checksum is a CRC-32C, which catches accidents only. A CRC is linear, so the forger does not even need its seed. No read was compared
  with the hash in the catalog.
- **Fix:** Made for whole objects: the gateway takes the MD5 as it sends, and breaks the connection before the last bytes if it is not the catalog's. Not made
  for ranges, which need checksums under a key that nodes cannot read, and so a new format of stripes.
- **Test:** `TestAHostileNodeChangesNoWholeObjectThatIsRead` in test/forged_bytes_test.go passes. `TestAHostileNodeChangesNoRangeThatIsRead` in
  test/bug_hostile_node_wrong_bytes_test.go still fails.
- **Cost:** An MD5 of every whole object that is read, which holds one download to the speed of MD5 on one core, about 600 MB/s. The published read speeds
  predate it.
- **Failed attempts:** For ranges, each block's checksum was replaced by four bytes of an HMAC under a secret of the gateways. The top bit of a stripe's
  number said so, and since the id comes from the catalog a node could not turn that off. The range test passed with it. It was dropped for two reasons. A gateway
  of 0.1.0 cannot read such a stripe, so it cannot be written before the next release ([the rule](../docs/compatibility.md#the-rules)). And the secret would be
  the first whose loss loses data: today each can be replaced, and a restore needs only the nodes. A node can read whatever is on the nodes, so the secret cannot be kept there.
- **Left to try:** A hash of each block in the padding of its run's label, which 0.1.0 passes over, with one hash of those in the catalog. That needs no secret, and a
  restore could work it out again. It costs a range a second access, against the promise of one on each disk, unless the gateway has those hashes already.
  The manifest's digests need the same change: a node that matches the true XXH3 can still have repair take its junk.
