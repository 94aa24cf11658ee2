# Forged moves of slots can have other sites erase verdicts

**Open.** With one healer's certificate, a thief can have every site drop its verdicts, with no warning. No object is erased, but if the catalog is then lost, a restore can bring back a deleted object or make an older version current.

- **How it showed:** After a forged move of every slot of the volumes of copies, none of 5 stripes of verdicts was left.
- **Cause:** A former holder [keeps a slot](bug-forged-swap-erases.md) whose stripes the catalog calls alive. The catalog knows nothing of verdicts, and the new holder may rightly lack one that was freed, or whose write was torn. So they are not compared.
- **Fix:** Not made. Those that the site's horizon has not passed should count as alive, and be copied to the new holder. But an honest drain under load leaves torn ones too, and a slot that is kept is compared again only after `audit_every`. It must be compared again as soon as the copy is made, or drained nodes would keep their space for a day.
- **Test:** `TestAForgedSwapErasesNoVerdicts` in test/bug_forged_swap_erases_verdicts_test.go.
- **Cost:** None so far.
