# A list that never ends held up repair and the audit

**Fixed.** A node that had been taken over could answer each request for its list with a full page of made-up stripes. The repair of its volumes then never ended, in any site. Nor did its site's audit, and its site dropped no former slot.

- **Found by:** The author of [an earlier fix](bug-made-up-stripes-fill-catalog.md), by reading. Then shown in virtual time, for all three.
- **Cause:** A page ends where the shortest full list ends, so one node chose how far everybody got.
- **Fix:** A page now names the node that ended it, if most of that node's list is on no neighbour. Each reader bounds such pages.
  - A repair stops asking that node after 32, as long as the other witnesses suffice for the swap. Pages of its own site do not count if they are mostly in use. A node that the job is to fill is given up, as one that gives no list is.
  - An audit takes those pages without the node, once it has added 131,072 stripes that the catalog does not know. Stripes on a minority of nodes no longer count toward the audit's pace.
  - The comparison of a former slot lets the others finish after 8, and goes on from there in the next round.
- **Test:** The three tests `TestAListThatNeverEnds...` in test/endless_test.go. `TestANodeThatFillsPagesByItselfIsLeftOutOnlyWhileOthersSuffice` and `TestTheLastHolderOfStripesInUseIsNotGivenUpForFillingPages` in internal/healer/core show that the last witness is still heard.
- **Tried to break it:** A second tester, with honest nodes on real processes, and pages of 3 stripes. Three holders returned after about 300 deletes in their volume, and one was then the last in its site. Nothing was lost and all garbage went,
  also with a site on 0.1.0. No repair logged that it went on without a node, so the three bounds were only read, and no lying node was run.
- **Cost:** An honest node that has missed over 100,000 deletes in one volume looks the same. Its slot is rebuilt elsewhere if listing it takes `dead_after`, or at once if the volume is in danger, and its garbage may take several audits to go.
  An answer to `compare` has a byte more for such a page, which 0.1.0 ignores. A gateway of 0.1.0 does not send it, so the fix holds for another site's node once that site is upgraded.
- **What remains:** A node may take 15 s over each page, so it can still delay a repair by 8 minutes, or by `dead_after` more if it is to be filled. A repair that cannot do without the node waits, as it would if the node were silent.
  A salvage from such a node never ends, but nothing waits for it.
