# The status called sound write-once objects forged

**Fixed.** While the catalog did not answer, `erasing-write-once` named objects that packing had merely moved, and advised replacing the certificates.

- **Found by** asking a lab for its status with three ledgers down, after small PUTs to a write-once bucket.
- **Cause:** when the lookup of their keys failed, every sampled stripe counted as unexplained.
- **Fix:** only the suspects then warn. An examination has found fault with those, and nothing is erased unexamined.
- **Test:** `TestWithoutTheCatalogOnlyExaminedSuspectsAreCalledForged`.
- **Cost:** a forgery that nobody has examined yet is named only once the catalog answers.
