# The fixed program called itself 0.1.0

**Fixed.** During an upgrade from 0.1.0, `regrow apply` did not refuse changes as it should, since old and new processes gave the same version.

- **How it showed:** by reading. It was not shown on a cluster.
- **Found by:** a tester of the operator's tools.
- **Cause:** the version was to be raised only when the release was made, though the code had long differed.
- **Fix:** the program is 0.1.1, and what it stores and sends is [recorded](../docs/compatibility.md#making-a-release). Until it is out, it may be recorded again.
- **Test:** `TestTheProgramIsOfTheFirstEntryInTheChangelog` in internal/release.
- **Cost:** none.
- **Tried to break it:** a tester read it, and found the changed test as strict. No recording's `authority-*` file is read, so a change of its form would go unseen.

Changed test: `TestWhatEachReleaseStoredIsRead` starts each recording under new authorities. So it now removes the nodes' `authority-*` files, as an operator must then do. The recording of 0.1.0 has none, and its test is as it was.
