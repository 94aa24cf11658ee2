# A ledger's restart can fail a PUT of a busy key

**Open.** It gets 503, which truly says that it may have taken effect. Nothing is lost, but an upgrade is promised to fail no request.

- **How it showed:** 32 clients overwrote six keys while the ledgers were restarted in turn. At the ninth restart, 1 of 910 PUTs got 503, with "required revision has been compacted".
- **Found by:** a script on real processes.
- **Cause:** A commit whose answer was lost finds its receipt. A restore could have written that too, so `recognise` looks back at the transaction. A ledger that has just started has no history. The [earlier fix](bug-needless-503s.md) then goes by the key's record, which is of no use once that has been overwritten.
- **What a fix needs:** a receipt that says whether a restore wrote it, which changes a format, or a look back at another ledger. To trust the receipt alone could acknowledge a write that lacks a site's fragments. No fix was tried.
- **Test:** `TestACommitWhoseAnswerWasLostIsRecognisedAfterAnOverwriteWithoutHistory` in internal/meta/catalog is marked.
