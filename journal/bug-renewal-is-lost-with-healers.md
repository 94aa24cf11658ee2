# A renewed certificate was lost when the healers restarted

**Fixed.** A process that was down during `certs renew` kept its old certificate if its site's healers restarted before it did, though the command had promised otherwise.

- **Found by:** a tester (a model).
- **Cause:** The healers kept renewals only in memory.
- **Fix:** A healer writes them to the file `renewals` in its folder before it answers, and reads that when it starts. They hold no secret. Healers that are down during the command never hear of them, so the command says to run it again then.
- **Cost:** A file of a few certificates for each process of the site. A healer whose disk hangs makes the command take its full 10 s.
- **Test:** `TestRenewalsOutlastTheirHealersRestart` in internal/control/edition.
