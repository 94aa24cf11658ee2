# A site's writes stalled while its etcd member was not heard, or hung

**Fixed.** The other sites went on, and no acknowledged write was lost.

- **How it showed:** In a lab of real processes, what site d sent to site a was dropped. A client of d had no PUT acknowledged for 13.9 s, and one failed. The other sites paused for 2.7 s at most. Its other two links gave 5 s.
- **Found by:** the tests of two earlier fixes, for [an unheard member](bug-unheard-member-passes-for-healthy.md) and [a hung disk](bug-hung-member-disk.md), which left this as their cost.
- **Cause:** A site used its own member until that gave up, after 6 s or more. Until then it could open no volume that avoids the lost link.
- **Fix:** A member that has finished no round with its leader for a second says so with its answers to probes (meta/lag.go). Clients then prefer any member that does not, and stay if there is none. So a false alarm fails no call. 0.2.0 ignores the header.
- **Not chosen:** To send a late call to another member too. A write may not be sent twice, so clients must hear before they send it.
- **Tests:** `TestASiteWhoseMemberIsNotHeardIsServedAgainWithinSeconds` and `TestAnIdleMemberSoonSaysThatItLagsAndSoonTakesThatBack` in internal/meta.
- **How it was attacked:** On real processes, once each, a site's link to each group's leader was cut one way, and a member's disk of each group was hung. With the map's link cut, a PUT had got 503 after 12.2 s.
  Now none failed, and the slowest took 3.9 s. Any one-way cut still holds a write for up to about 5 s, whoever leads.
- **Cost:** An idle member asks its leader twice a second, beside ten heartbeats. A stall of a second moves its site's calls and watches to another site, and back.
- **Not covered:** A member of your own etcd is taken at its word.
