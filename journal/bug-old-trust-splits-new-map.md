# Members on old topologies founded one group with different members

**Fixed.** Members of the map's group had been replaced, one at a time. Later all five lost their disks, and started with the `pki/trust` of their installations. Some panicked, and the group never formed, so `restore` failed. The group that orders the ledgers' log failed in the same way.

- **Found by:** testing a cluster that was installed by the guide, with a `pki` for each process.
- **Cause:** a member asked the peers of its latest topology whether to found, but wrote the first entries from the topology that it had started with. The same history then began with different logs.
- **Fix:** it founds with the members of its latest topology, and only if every peer names the same ones: those that it has founded with, or would.
- **Cost:** founding waits until all five have heard of the same members. A member of 0.2.0 names none, and is taken to agree.
- **Tests:** `TestMembersThatStartOnAnOldTopologyFoundTheLatestGroup` in `meta`, and `TestOnlyMembersThatNameTheSameFoundersFound` in `meta/guard`.
