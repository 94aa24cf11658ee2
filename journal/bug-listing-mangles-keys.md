# A listing changed keys and skipped others

**Fixed.** A listing without `encoding-type=url` gave a wrong name for a key with a control character, and could then skip many ordinary keys with no error.

- **How it showed:** The Go SDK listed `scene\x01` with U+FFFD in it. As a page's marker, that name passed over the rest of the keys that begin with `scene`.
- **Cause:** Go's XML encoder silently replaces the characters that XML 1.0 cannot hold.
- **Fix:** Listings write such a character by its number, as S3 does, so a client reads it or fails. Answers about an upload, which only repeat the client's own
  key, leave such a key out. A delimiter that is not UTF-8 needs the encoding.
- **Test:** `TestAListingWithoutAnEncodingGivesTheTrueKeysOrFails` and `TestNoAnswerGivesAKeyAnotherName` in internal/gateway/s3/list_test.go.
- **Cost:** A strict parser fails on a page that has such a key, until it asks for `encoding-type=url`.
- **Tried to break it:** A second engineer, who wrote none of it, read every answer that carries a key. None gives another name, or a marker that skips.
