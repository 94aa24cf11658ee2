# A write-once stripe that could not be read was erased without a warning

**Fixed.** If the label of a write-once stripe that was about to be erased could not be read, the status counted the stripe and raised no warning.

- **How it showed:** it was suspected from reading, and a test of the status reproduces it. Records would have to be forged too, or the stripe is garbage.
- **Cause:** the warning goes by the names in the labels, and a read that failed gave none.
- **Fix:** after a failed read the gateway asks the nodes. Unless they lack so much that the stripe is of a write that failed, five minutes of failures raise `erasing-write-once`.
- **Test:** `TestAWriteOnceStripeThatCannotBeReadIsNotErasedInSilence` in internal/gateway/check.
- **Cost:** one question to each site a minute for each such stripe. While a site is out, a failed write that it might complete raises the warning too.
- **Tried to break it:** a second engineer, who wrote none of it, read it, and found a false alarm for a large pack of which only the first label is read. That is mended.
