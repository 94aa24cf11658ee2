# An error in reading the key ring could overwrite the last copy with some key

**Fixed.** Each copy that was set aside took the same name.

- **How it showed:** It did not.
- **Found by:** a reviewer (a model), by reading.
- **Cause:** Any error at a start, even a passing one, renamed `keyring` to `keyring.unused`. The folder that a first ring is written to was not synced in its parent either.
- **Fix:** Each such copy has a name of its own, and all are tried again at every start. `atomicfile.MkdirAll` syncs new folders.
- **Tests:** `TestACopyThatWasSetAsideIsKeptAndReadAgain` in internal/control/ringkeeper. No test shows the sync.
- **Cost:** None.
