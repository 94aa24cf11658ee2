# Reads without MACs waited for a silent site

**Fixed.** After the first S3 key was replaced, GETs of older objects that began within 2 s of another site's being cut off stood still for up to 15 s. None failed or was wrong.

- **Found by:** attacking [the fix for data without usable MACs](bug-new-root-key-drops-macs.md) in a lab of real processes.
- **Cause:** A confirming read leaves out one site, and so needs the silent one. It learnt who was down only before it began, and gave the silent site the long second chance that is meant for a read with no other way.
- **Fix:** Such a read gives up on a helper at the first round in which it is known to be down, and the gateway goes by the MD5. So do its repeats in search of a forger. What counts as verified is unchanged.
  The slowest GET in that lab now takes 6 s, and 5.6 s with MACs.
- **Cost:** A site that is down for only a moment may cause a whole object to be hashed.
- **Not covered:** A site that is slow, and not down, has [a fix of its own](bug-slow-site-delays-reads-without-macs.md).
- **Test:** `TestNoReadWaitsForASiteThatIsDownToConfirmIt` in internal/gateway/object.
