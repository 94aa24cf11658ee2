# A new first key can be taken for the old one

**Open.** One time in 59, after the first S3 key is replaced, what was stored before cannot be read while a site is out. Nothing is lost, and replacing the key once more ends it.

- **How it showed:** by reading the [fix that added tags](bug-hostile-node-wrong-bytes.md), which caused it, and then in a test of one stripe.
- **Cause:** a stripe's id has room for only 59 bands, each of which stands for many keys. With a new key of the same band, true tags look forged. The gateway then wants the bytes confirmed without each whole site, and with one out that cannot be done.
- **Fix to try:** have `regrow init` remember the bands of earlier keys, and draw a key of another.
- **Test:** `TestWhatAnEarlierKeyOfTheSameBandTaggedIsReadWithASiteOut` in internal/gateway/object/bug_new_key_shares_band_test.go, marked as expected to fail.
