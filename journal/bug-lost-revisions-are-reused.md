# A condition took a later version for one that the ledgers had lost

**Fixed.** A DELETE with `If-Match: B` got 204, and erased an acknowledged object whose ETag was C. It took the loss of all five ledgers' disks, and their return within a gateway's 5 s of patience.

- **Found by:** a script on real processes, written after reading how a change is retried. It showed in 3 runs of 3.
- **Cause:** a change guesses the state by a local read, which may show what is not in the archive, and sends a transaction that compares revisions. Ledgers that go on from the archive give the lost revisions out again. So "still at revision R" held of another version. [Making clients' reads wait](bug-a-read-change-is-undone.md) did not help, since a guess does not wait.
- **Fix:** each answer names the entry of the log that it came after, by index and hash. Each later call of the same operation states that entry, and a ledger whose log lacks it refuses the call. A change then reads again and decides anew. Other operations fail with 503, and background work tries later.
- **The same mistake elsewhere:** the guess that a PUT makes before its body arrives carries its entry along. Burials and pruning compare with the revision of an answer, and state their entry too. A GET kept its early fetch if two revisions were equal, and now also compares the versions.
- **Not chosen:** a leap of the revision at each start. It needs a new format, and "not written since R" would still hold of a row that had gone back. Having guesses wait was no cure for that either, and every write would have waited for two segments.
- **Cost:** about 50 bytes in each call and 20 in each answer, and one lookup in the ledger's own log. There is no new format, but it protects only once the gateway and the ledger are both upgraded.
- **Test:** `TestAConditionDoesNotTakeALaterVersionForOneThatWasLost` in `test/sim/ledger`.
- **The script again:** it broke in its second trial just before the fix, and held in 18 trials after it.
