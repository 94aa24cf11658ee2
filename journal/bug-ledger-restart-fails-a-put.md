# A ledger's restart can fail a PUT of a busy key

**Fixed.** It got 503, which truly said that it may have taken effect. Nothing was lost, but an upgrade is promised to fail no request.

- **How it showed:** 32 clients overwrote six keys while the ledgers were restarted in turn. At the ninth restart, 1 of 910 PUTs got 503, with "required revision has been compacted".
- **Found by:** a script on real processes.
- **Cause:** A commit whose answer was lost finds its receipt. A restore could have written that too, so `recognise` looks back at the transaction. A ledger that has just started has no history. The [earlier fix](bug-needless-503s.md) then goes by the key's record, which is of no use once that has been overwritten.
- **Fix:** From format 3 on, a commit's reference says that the commit wrote it. No restore writes that, so the commit needs no history to recognise it.
- **Not chosen:** To trust any receipt could acknowledge a write that lacks a site's fragments. To have restores mark theirs would cost no bytes, but would rest on every way of restoring doing so. Another ledger may have restarted too.
- **Before format 3** such a PUT could still get 503. From 0.3.1 on [no cluster serves there](one-format.md).
- **Test:** `TestACommitWhoseAnswerWasLostIsRecognisedAfterAnOverwriteWithoutHistory` in internal/catalog.
- **Cost:** two bytes in each reference.
