# Forged moves of slots could have other sites erase verdicts

**Fixed.** With one healer's certificate, a thief could have every site drop its verdicts, with no warning. No object was erased, but if the catalog was then lost, a restore could bring back a deleted object or make an older version current.

- **How it showed:** After a forged move of every slot of the volumes of copies, none of 5 stripes of verdicts was left.
- **Found by:** the [security review](security-review.md).
- **Cause:** A former holder [keeps a slot](bug-forged-swap-erases.md) whose stripes the catalog calls alive. The catalog knows nothing of verdicts, and the new holder may rightly lack one that was freed, or whose write was torn. So they were not compared.
- **Fix:** The site's own nodes say whether a verdict counts. If the former holder has one that the new holder lacks, and another node of the site has it too, the new holder copies it before the slot is dropped. If that fails, the slot stays.
- **Test:** `TestAForgedSwapErasesNoVerdicts` in test/stolen_healer_test.go, and `TestAStrayHandsOverTheVerdictsThatAnotherNodeHasToo` in internal/healer/reclaim.
- **Tried to break it:** a tester of the core drained 6 and 8 nodes under deletes, on real processes. Both drains ended, and the 8 were left with no slot. They ran no forgery.
- **Cost:** Only if the new holder lacks a verdict: the volume's other slots in the site are listed, and after a drain under load a few torn verdicts are copied.
- **Designs that were dropped:** To count all verdicts before the site's horizon as alive would let a hostile former holder fill its neighbours' disks with made-up ones. To have repair's salvage copy them would seal the volume twice more after an honest drain.
