# A new first key could be taken for the old one

**Fixed.** One time in 59, after the first S3 key was replaced, what had been stored before could not be read while a site was out. Nothing was lost.

- **How it showed:** in a test of one stripe.
- **Found by:** a reviewer of the [fix that added tags](bug-hostile-node-wrong-bytes.md), which caused it, by reading.
- **Cause:** a stripe's id has room for only 59 bands, each of which stands for many keys. With a new key of the same band, true tags look forged. The gateway then wants the bytes confirmed without each whole site, and with one out that cannot be done.
- **Fix:** `regrow init` keeps a hash of each first key in `pki/root-key.used`, and draws a new key until its band is none of the last 58 keys'. The band now follows from that hash, which is also the console's login. So it is known for a key that 0.1.0 made, too.
- **Not covered:** a 60th key shares the band of the first, and a key that was not made by `regrow init` in the cluster's own `pki` folder may share any. Such data is now [read by its MD5](bug-new-root-key-drops-macs.md).
- **Test:** `TestWhatAnEarlierKeyOfTheSameBandTaggedIsReadWithASiteOut` in internal/gateway/object/vouch_test.go.
- **Tried to break it:** a tester of the core, by reading only, and found nothing. They found the changed test as strict.
- **Cost:** one more small file with the operator. No release has written tags, so none has the earlier bands.
- **A design that was dropped:** to let the gateway do with a weaker confirmation when all tags are wrong. A forger can make them all wrong, and would so turn the check off.

Changed test: it made a key of the same band by hand. It now has `regrow init` replace the key 58 times, beginning in a folder as 0.1.0 left it. With a site out, every later key must read what the first wrote, and what any other of its own band wrote.
