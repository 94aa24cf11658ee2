# An old copy of pki went on from its own topology

**Fixed.** With the map restored and every healer down, `regrow apply` from an old folder reviewed a change against the folder's topology, and accepted the name of a process that had been removed.

- **Found by:** reading, and then a simulation.
- **Cause:** it asked only the healers and the map, and a restored map has no topology until a healer puts it back.
- **Fix:** unless healers of most sites answer, it asks the nodes too, as a restore does. It refuses if nobody answers and the map lacks the topology.
- **Test:** `TestAnOlderFolderSignsNoTopologyBehindTheHealersBacks` in test/sim/topology.
- **Cost:** one call to each node, in that case only.
