# A rollback of the map went unnoticed if no gateway had run meanwhile

**Fixed.** With every gateway down, the map was copied, repair was paused, and the copy was put back. Nothing fenced it, the pause was gone, and the status was healthy.

- **Found by:** testing [the healers' new rights](bug-healer-stops-writes.md) on real processes. 0.2.0 does not have it.
- **Cause:** only gateways made tokens, so none was made in that time, and none was lost.
- **Fix:** the map's own members make one if nobody has for 6.5 s (`Group.Backstop`). They are trusted, and run whenever the map does. With a user's own etcd, which holds healers to no rules, the healers do it.
- **Not chosen:** letting a healer add a token whose random part the member chooses. It could then make 1,024 in a few seconds, after which the lost ones count as too old to judge.
- **Also:** a wish counts only if it is for the very next token. A huge one would have kept the gateways making tokens for good.
- **Cost:** each member of the map reads its own copy once a second. Without gateways tokens come every 7 s, so a shorter rollback shows only by volumes and epochs, or to a running healer. Simulated members make none.
- **Test:** `TestAMapThatGoesBackWithinATimeWithoutGatewaysIsFenced` in `test/lab/metadata`.
