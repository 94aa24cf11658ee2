# Tries of one segment could give one name to two files

**Fixed.** A stripe's id must never stand for other bytes. About 300 tries of a segment had even odds of breaking that.

- **How it showed:** in a test of 1,000 tries. No harm was seen.
- **Found by:** a review of the log's mechanisms, by reading.
- **Cause:** the tries differed in 16 random bits of their names, and each had a new nonce.
- **Fix:** those bits, and the nonce, follow from the content. So all tries are one file, with the same bytes. Two that differ in their content share a name one time in 65,536, and there are seldom more than two.
- **Test:** `TestASegmentIsOneFileHoweverOftenItIsTried`.
- **Cost:** one more hash of each file. The format is the same.
