# A healer's certificate could lift a fence

**Fixed.** The embedded etcd let any healer delete a group's fence. A restore that was under way then failed, and a group that had gone back could give outdated answers until the other sites had fenced it again.

- **Found by:** a reader of the members' rules. The delete was then shown on real processes.
- **Cause:** the members listed what was forbidden, and had been given each entry after an attack. The list also lacked objections, vouches, the groups' stamps, the count of volumes, other sites' slots and standings, and all leases. To revoke a lease ended a restore's pause, or deposed another site's leader.
- **Fix:** `fence`, `clustermap` and `catalog` each list what a healer may do to their keys, and package `access` refuses everything else. A rule can demand a comparison, judge a value, or judge it against the one that it replaces.
  - A fence is put only where there is none, or only a pause. Nothing deletes it.
  - etcd keeps no owner with a lease, so the member chooses a healer's lease ids, and puts a hash of its name in them. A table of owners would have had to be replicated.
  - A volume's new record must be the old one, apart from the healer's own site.
- **Failed attempt:** an earlier rule forbade the delete, and no new cluster came up, because healers founded the groups, and founding clears the fence.
- **Second attempt:** to allow it in a transaction that finds neither an era nor a stamp. That passed every test. But an erased group has neither, so by reading a thief could have founded one, and had it answer `NoSuchKey`. Gateways now found a cluster, and healers only open its first volumes.
- **The risk of such a list** is to refuse an honest healer, which would stop repair. So the simulated etcd now applies the same rules, and every simulation tests them. Those that forge records turn them off, to meet the defences that a user's own etcd relies on.
  That was not enough. When the fence's record got a new format, the rule still read the old one, and refused every healer's fence. The random histories passed all the same, because gateways fence too. A log of all refusals showed it, and `TestHealersAloneFenceAGroupThatHasGoneBack` now does.
- **Tried to break it:** a second reader had one site write its former holders out of order. Another site's swap tidied them, and was refused for touching what was not its own. A site's entries must now be tidy and bounded.
- **What remains:** a healer could still stop service, which was [mended later](bug-healer-stops-writes.md).
- **Test:** `TestAHealerLiftsNoFence` and `TestAHealerChangesOnlyWhatConcernsItsSite` in test/lab/security, and the unit tests of `access` and `volume`.
- **Cost:** a new cluster needs one running gateway before it has volumes. A member reads the old record for each change of a volume.
