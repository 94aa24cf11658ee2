# Seven small wrong answers to S3 clients

**Fixed.** A batch delete ignored `If-Match` and could delete the wrong key, a copy ignored a date as Java writes it, and four kinds of correct request got a 4xx.

Found by: a tester of the S3 clients. Each showed every time, with no fault.

| how it showed | cause | fix |
|---|---|---|
| A batch delete with a false `If-Match` header deleted its keys. | Each operation had to refuse conditions by itself, and most did not. | Routing refuses them for every change that does not honour them. |
| A batch that named `&#xD83D;&#xDE00;` deleted the key of two U+FFFD. | encoding/xml substitutes for surrogates. | `MalformedXML`. |
| A batch that named a key as the listing writes it, `a&#x1;`, got `MalformedXML`. | XML 1.0 has no such character. | The parser is shown a stand-in. |
| A copy went on despite `x-amz-copy-source-if-unmodified-since: Wed, 1 Jan ...`. | A date that does not parse is ignored. | A day may have one digit. |
| GetObjectAttributes from the JavaScript SDK got 400. | It has a space after each comma. | Spaces are dropped. |
| A tab in metadata got 403 from boto3. | It signs a tab as a space, and Go's SDK as it is. | Either signature is good. |
| rclone's presigned upload, its only kind before 1.59, got 400. | It sends `Content-Length` twice, and our HTTP server refuses any repeat. | An exact repeat is left out before the server sees it. That is done only where a head certainly begins, so not for a pipelined request. |

- **Tests:** `TestAConditionThatAChangeWouldIgnoreIsRefused`, `TestABatchDeletesTheKeysThatItNamesAndNoOthers`, `TestHeadersAreTakenAsOtherSDKsWriteThem` and `TestAContentLengthMayBeRepeatedButNotContradicted` in internal/gateway/s3. `TestRclone` has one more step.
- **Cost:** The first bytes of each request are copied once more.
- **Tried to break it:** A second tester named odd keys in 16 encodings, and each deleted exactly that key or none. 2,411 split and pipelined PUTs, many with the repeat and with bodies that look like heads, were read back exactly.
- **A later tester:** 2,119 split or pipelined PUTs, 1,457 of them over TLS, read back exactly. Unequal lengths get 400, and so does a repeat that differs only in spacing. Exact repeats did not count towards the head's 16 KiB, which is [mended](bug-repeats-pass-head-limit.md).
