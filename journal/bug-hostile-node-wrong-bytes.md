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

No fix for ranges has been tried in code. A keyed checksum for each block needs its key in the catalog, so a restore from fragments alone could no longer verify or even open the blocks, unless the CRC stays beside it.
The blocks' hashes could instead lie at the end of the stripe, with one hash of them in the catalog, at the price of a second read for each range. Either is a new format of stripes, which
[one release must read before the next writes it](../docs/compatibility.md).
