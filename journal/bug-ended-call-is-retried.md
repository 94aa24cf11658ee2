# A call that had ended was tried again

**Fixed.** Rarely, the race detector failed every test that was running in `test/races`. Real clusters were not harmed: the call had been given up, and no second copy was sent.

- **How it showed:** one report in a full run, in `rewindBody` of net/http, under a healer's poll of a node.
- **Found by:** the full suite.
- **Cause:** a server that stops tells net/http to send a call again. That waits for the first try to stop reading the body, unless the call's context ends just then. It then reads a flag which that try has written.
- **Fix:** a call whose context has ended gives net/http no second body, so it is not tried again (wire/client.go).
- **Test:** `TestACallThatEndsAsItsServerStopsIsNotSentAgain` in internal/rpc/wire, with `-race`. It gave the same report before, and passed 15 of 15 runs after.
- **Cost:** none.
- **Tried to break it:** a tester read it against the source of net/http, ran nothing, and found no other way to that flag.
