# A site that was cut off believes a group that has gone back

**Fixed.** If a site was cut off for all the time that a rollback lost, its gateways answered `NoSuchKey` for the lost writes, from when it was joined until another site fenced the group.

- **Found by:** [random history 7416](random-histories.md#after-those-fixes).
- **Cause:** `Watcher.Current` in internal/meta/fence believed a group on either of two grounds, and both held.
  1. The site's own nodes agree with the group, since they were given none of the lost tokens. The logs had suggested this one alone.
  2. Two sites have vouched for a token during the gateway's unbroken watch. The cut does not break the watch, since `watch.look` reads the site's own member, which answers without a leader. So a token from before the cut still counts.

| tried, with three seeds each | false `NoSuchKey` |
|---|---|
| the test as it is | 3, at 2 s after the join |
| the other sites' gateways and healers keep running | 3, at 1.1 to 1.2 s |
| the site is not cut off | 0 |
| the own nodes' agreement does not count | 3 |
| every look asks a quorum | 3 |
| both of those changes | 0 |

The two changes in the table are no fix as they stand. Every look would cross the links, and a gateway could start serving only after a new token, which takes seconds and which a full group refuses.

- **Fix:** a group with no leader in reach counts as a break in the watch. After a break, the own nodes' agreement counts only together with that of a second site.
  The gateway asks the other sites' gateways for the last token of a reading that their nodes bear out, and its own reading must not lack that. This is one round trip and no write.
- **Cost:** after a break, a gateway needs one other site's gateway or healer before it answers from the catalog. A first guess was that any fix must make gateways wait for a token.
  In virtual time, the first GET after a gateway's restart came at 0.17 s instead of 0.14 s, and at 0.99 s instead of 0.24 s with no gateway in another site (one seed).
- **Tried to break it:** a tester who wrote none of it still got `NoSuchKey` with a copy from after the cut. The site's member caught up with tokens that had been confirmed in the copy's time, and those passed for new.
  So the first look after being cut off asks a quorum, and is a break too. Healers' watches now break in the same way, for the map.
- **Tests:** `TestASiteThatWasCutOffDeniesNoWriteThatARollbackLost` and `TestASiteThatWasCutOffBeforeTheCopyDeniesNoWrite` in test/sim/metadata.
