# A comma in a grant's prefix widened the key

**Fixed.** 0.1.0 has this too.

- **How it showed:** `regrow key create --write 'photos/2024,2025/'` made two grants, `photos/2024` and the whole bucket `2025`, and said nothing. The key could delete objects in both.
- **Found by:** a tester of the S3 clients.
- **Cause:** the flags are lists, and were split at every comma.
- **Fix:** a comma after a prefix is refused, since either meaning could be wanted. `\,` is a comma in a prefix, and `key list` shows it so. Lists of buckets work as before.
- **Test:** `TestACommaInAPrefixNeverWidensAKey` in cmd/regrow.
- **Tried to break it:** a tester, with 13 odd grants on real processes. One, with `\\,`, got past the first check, which now splits as the flag does. Another then tried 8 with backslashes and commas: the 5 that would have been split after a prefix were refused.
- **Cost:** a script that gives several prefixes in one flag must now give a flag for each. Keys that were made so keep their grants: `regrow key list --json` shows them.
