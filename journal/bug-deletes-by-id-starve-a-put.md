# Deletes by id starved a PUT of the same key

**Fixed.** Beside twelve clients that kept deleting a key's null version, most PUTs of that key got 503 after 10 s.

- **Found by** a test of hot keys on real processes. 0.2.0 did not have it: it came with the [rounds](bug-late-try-on-a-hot-key.md).
- **Cause:** a delete by id ended the key's round, but never waited for one.
- **Fix:** it keeps to the rounds as every other change does, also when it finds nothing.
- **Test:** `TestDeletesByIDStarveNoWriter` in meta/catalog.
- **Cost:** a delete of a hot key's newest or null version may wait for up to 2 s.
- **How it was attacked:** another tester ran the case, and all 55 PUTs succeeded within 0.7 s. One delete took 5.9 s on a crowded machine, so it can wait for several rounds.
