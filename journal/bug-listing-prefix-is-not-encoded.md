# A listing's prefix was not encoded, and some clients skipped keys

**Fixed.** With `encoding-type=url`, ListObjects (version 1) gave its `Prefix` as it was. A client that decodes it and pages by it, as the AWS SDK for Java 1.x does, asked for page 2 under another prefix if that had `+` or `%`. The listing ended early, with no error.

- **How it showed:** 10 of 25 keys under `hour=08%3A00/`, with that SDK's paging done by hand. Ruby's SDK reported a wrong prefix.
- **Found by:** a tester of the S3 clients.
- **Cause:** boto3 does not decode that field, and we had concluded that S3 does not encode it.
- **Fix:** It is encoded whenever decoding would not give it back: if it has `+` or `%`, or is not UTF-8. Any other stays as it is, which both kinds of client read rightly.
- **Test:** `TestThePrefixOfAListingSurvivesDecoding` in internal/gateway/s3.
- **Tried to break it:** A second tester paged by the decoded prefix on real processes, under 12 prefixes with `+`, `%`, spaces and control characters, and missed no key. The test fails without the fix.
- **Cost:** boto3 shows such a prefix encoded. It does not page by it.
