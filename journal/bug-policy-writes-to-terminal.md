# A bucket's policy could erase and forge rows of `regrow key list`

**Fixed.** Commands printed a policy's patterns as they were.

- **How it showed:** A resource with escape sequences and a line break erased the rows above it, and added one.
- **Found by:** a tester (a model), on real processes.
- **Cause:** Each command had to remember to quote users' text.
- **Fix:** All that a command prints as its result or its error passes one writer, which escapes everything unprintable but tabs and line breaks. A writer cannot tell users' line breaks from the command's own, so `cell` escapes those too where users' text is put in.
- **Tests:** `TestUsersTextStaysTextInATerminal` in cmd/regrow.
- **Cost:** None.
