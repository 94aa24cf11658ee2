# One hostile node made a client read wrong bytes in a range

**Fixed.** A node that had been taken over could change its own fragment so that the checksums still matched, and a GET of a range then returned other bytes as a success.

- **How it showed:** One node changes five bytes of a small, a coded and a multipart object. Reads of the whole object and of a range returned the changed bytes
  with 200 and 206.
- **Cause:** A block's checksum is a CRC-32C, which catches accidents only. A CRC is linear, so the forger does not even need its seed. No read was compared
  with the hash in the catalog.
- **Fix:** Each block has a tag of 6 bytes, an HMAC under a key that is derived from the first S3 key. A run's tags lie in its label's padding, which 0.1.0 passes over, and are coded with the data, so
  repair and restores keep them. The stripe's number says that it has them. A wrong tag is treated as a wrong checksum: the reader gets the right bytes from other holders, and the node is named.
  A range with no tags of the gateway's key is decoded a second time, without the sites that gave it. So 0.1.0's data is covered, and losing the key loses no data. A whole object is also compared with the catalog's MD5.
- **Not covered:** Data without such tags, in three cases: a range when no fragment is to spare; junk on several nodes of a site while another site is out; and the bytes of a whole object that arrive before its read is broken off.
  All three were [fixed later](bug-new-root-key-drops-macs.md).
- **Test:** `TestAHostileNodeChangesNoRangeThatIsRead` and `TestAHostileNodeChangesNoWholeObjectThatIsRead` in test/forged_bytes_test.go, and internal/gateway/object/vouch_test.go.
- **Cost:** SHA-256 of all that is written or read, and MD5 of whole objects that are read. Tags take 0.04% of the space. A range whose tags its gateway has not kept takes one more disk access, often in another site, and
  22 kB for a 60 MB image. If no range finds them kept, `regrow plan` puts the clients' share of the disks at 37% where it was 31%, and what fits with a site out at 31% where it was 43%.
  A range without tags reads up to 30 more disks, and a whole object without them does not use the cache. That also holds for all that was stored before the first S3 key was replaced.
  Beyond the tolerances, a range is refused if its tags are lost. During an upgrade, parts are not packed across releases. The published speeds predate all this.
- **Tried to break it:** A second engineer, who wrote none of it, read ranges of 11 sizes in two codes: healthy, with a site frozen, and with two more nodes dead, and again after replacing the first S3 key. All were right.
  They noted that one new key in 59 made old data unreadable while a site was out, which is [mended](bug-new-key-shares-band.md). An upgrade from 0.1.0 under load passed, and 0.1.0 read tagged stripes and rebuilt a site of them.
- **Failed attempts:** Tags were first fetched as part of the client's request. In overload, `TestOverloadIsRefusedAndShownAndEndsWithItsCause` then had a p99 of 1.7 s: admission judged a read by the disk
  of its tags, and no longer by those of its blocks. Before that, each block's checksum was replaced by four bytes of an HMAC. A gateway of 0.1.0 could not read that, and the secret would have been the first whose loss loses data.

Changed test: the two in test/forged_bytes_test.go accepted an error, and now demand the right bytes. `TestPartsThatComeTogetherThroughALoadBalancerShareAStripe` keeps its limit of 1.7 accesses for ranges whose tags are kept,
and allows the first ranges one more for each part and gateway. The sums by hand in `disktime` and `forecast` have the access and the bytes of the tags. With those 20+4 takes over 4 hours to heal a node, so the patient case of
`TestTheShapeFollowsTheExpectedLosses` is now patient about nodes too.
