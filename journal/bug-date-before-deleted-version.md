# A version can be dated before one that was deleted

**Open.** If a key is written, read and deleted while another PUT of it is committing, that PUT can be dated a second before the deleted version, or more if it is held up twice. A reader of the deleted one then gets 304 for `If-Modified-Since`. ETags are right.

- **Found by:** the author, by reading, while fixing [dates that went back](bug-last-modified-goes-back.md).
- **Cause:** A commit requires the version that it saw. But a deleted key leaves no record, so it looks just as it did before it was written.
- **What was tried:** The first try on a new key also requires that nothing in its group has been dated two or more seconds later. That leaves one second, and later tries. Without that slack, a few percent of all new keys in a busy group
  would need a second round trip, and with it on every try a slow site could write nothing. An exact fix needs a record of each deleted key for a while, and its pruning. That was not attempted.
- **Test:** `TestAVersionIsNotDatedBeforeOneThatWasDeleted` in internal/meta/catalog, which is expected to fail.
