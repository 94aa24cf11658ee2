# A site's writes can stall while its etcd member is not heard, or hangs

**Open.** The other sites go on, and no acknowledged write is lost.

- **How it showed:** In a lab of real processes, what site d sent to site a was dropped. A client of d had no PUT acknowledged for 13.9 s, and one failed. The other sites paused for 2.7 s at most. Its other two links gave 5 s.
- **Found by:** the tests of two earlier fixes, for [an unheard member](bug-unheard-member-passes-for-healthy.md) and [a hung disk](bug-hung-member-disk.md), which left this as their cost.
- **Cause:** A site uses its own member until that gives up, after 6 s or more. Until then it can open no volume that avoids the lost link. That run was not traced further.
- **Test:** `TestASiteWhoseMemberIsNotHeardIsServedAgainWithinSeconds` in internal/meta.
- **What a fix needs:** A call that is late at one member must also go to another. No fix was tried.
