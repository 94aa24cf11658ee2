# A site that was cut off took 5 s to refuse a read, or said `SlowDown`

**Fixed.**

- **How it showed:** with 50 reads a second at a gateway of a site that had been cut off for over 8 s, 341 got `ServiceUnavailable` after 5 s and 1,159 got `SlowDown` (virtual time). The second tells a client to stay and try again.
- **Cause:** each call waits 5 s for the catalog, to outlast an election, however long the outage has lasted. The gate saw requests pile up and end late, which is what overload looks like.
- **Fix:** a gateway refuses at once, before the gate, while it reaches no majority of the sites and no catalog group has had a leader for 4 s. A cut of 2 s still fails no read.

| option (on paper) | |
|---|---|
| End the catalog's retries as soon as etcd's client reports an outage | Commands, healers and a cluster that is starting rely on that wait too. |
| Go by the catalog alone | Requests would fail during a slow election or a restart of its members, which today they may outlast. |
| Go by the other sites' gateways alone | With those down and etcd up, small objects can still be read. |
| **Demand both signs** | Taken. A catalog that loses its quorum while the links work still takes 5 s to refuse. |

- **Test:** `TestASiteThatIsCutOffSoonRefusesAtOnceAndBlamesNoOverload`.
