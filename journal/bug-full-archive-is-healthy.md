# A full archive was called healthy, and so was a silent node among late ones

**Fixed.** The status said `healthy` while a full archive refused every write, and for up to 30 s after a node had fallen silent in a site whose nodes were all late.

- **How it showed:** Every PUT got 507, and the status had no problem, though its headline said "Writes are refused". Where all nodes took 5 s to answer, one that was stopped still counted as up 16 s later.
- **Cause:** A full archive was left out on purpose, as being sound. And a slow process counted as present until a poll failed, which takes up to 30 s while most are late.
- **Fix:** A full archive is the error `archive-full`. A node or a gateway that has been silent for 2.5 s more than twice what its last answer took no longer counts in the status. Repair is as patient as before.
- **Test:** `TestAFullArchiveIsNotHealthy` in test/placement_test.go, and `TestAProcessThatFallsSilentAmongLateOnesIsNotCalledHealthy` in test/stalling_test.go.
- **Cost:** Whatever waits for `healthy`, such as the steps of an upgrade, now waits for room too. A node whose answers take 14 s or more can still be silent for 30 s before it shows.
