# The half round trip of a small PUT

**Problem.** A small PUT took 105 ms at 30 ms a round trip: 3.51 of them, and the goal is 3.5. Three are the protocol's: one to make
every fragment durable, and two to commit through a member that does not lead. The other 15 ms are spent inside sites, and in the emulated links.

We timed each step in the gateways, at 10 writes a second. The lab had six cores on a busy host, where the whole took 145 ms, so
only the proportions count.

| step | median, ms | of which on the links |
|---|---|---|
| admit: a read of this site's catalog member | 2.2 | 0 |
| encode | 0.2 | 0 |
| store on all four sites | 68 | 30 |
| in that: one node's call and sync; the last of a site's twelve | 13; 26 | 0 |
| commit: another local read, and the transaction | 74 | 60 |

Most of the rest is the wait for the slowest of 48 syncs, and etcd's own. Neither may be skipped.

| option | saves | |
|---|---|---|
| **Commit on what the admission saw** | one local read | Taken, for a key that was absent. The transaction checks its guess as before, so a stale one costs a second try and nothing else. A key that exists may be hot, and is read again. |
| Admit while storing, or not at all | one local read | A refused write would cross the links, and leave dead bytes in a pack that lives on. |
| Commit while storing, and confirm afterwards | nothing | The confirmation is a commit too. |
| Have the sites report to a gateway beside etcd's leader, which commits | a round trip | One gateway would commit what another wrote, and the leader moves. Too much for a hundredth of a round trip. |

A test counts the calls. The saving, 1 to 2 ms on those cores, was too small to show there from end to end.
