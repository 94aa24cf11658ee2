# A command with an argument that was not UTF-8 was not logged

**Fixed.**

- **How it showed:** `regrow key create --write '*'` with a `--note` in Latin-1 made its key, warned that no gateway had logged it, and was missing from `regrow log commands`.
- **Found by:** a tester of the S3 clients.
- **Cause:** the entry is sent as CBOR text, which gateways refuse unless it is UTF-8.
- **Fix:** the command replaces such bytes by U+FFFD in its arguments, its result and the operator's name.
- **Test:** `TestACommandThatIsNotUTF8IsLogged`.
- **Tried to break it:** On real processes, with notes of up to 60 kB, valid and not, and a node's name that is not UTF-8. All five commands were logged.
- **Cost:** none.
