# Two new sites could confirm a map that had gone back

**Fixed.** Until two older sites objected, healers would give out volume ids again, and erase by the old map.

- **Found by:** reading, and then a unit test on a real etcd.
- **Cause:** a site vouched once the map lacked nothing that its nodes held. That is always true of nodes that hold no token.
- **Fix:** a site that has no token and has never vouched does so only after another has, during its present watch. That does not apply before an era's first token is confirmed.
- **Failed attempt:** to hold back erased sites too. Once all nodes had lost their tokens, nobody vouched again. Two erased sites are beyond the tolerances anyway.
- **Tests:** `TestNewSitesConfirmNoMapByThemselves` and `TestANewSiteSecondsAnOldOne` in internal/meta/fence.
- **Cost:** a new site waits for one more token. While only new sites run, nothing is repaired or erased.
- **What remains:** a map that went back while all nodes with the lost tokens are down, and an old majority that hears from nobody after `reform`. Nothing in reach [tells those from a sound map](suspicions-metadata.md#left-as-they-are).
  By reading, a read by such a map can fail but not be wrong: the ledgers name its stripe, and each block's checksum covers that name.
