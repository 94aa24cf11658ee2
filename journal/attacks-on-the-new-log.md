# Attacks on the log's new design

A model that wrote none of the code read it, and then attacked it on real processes for 50 minutes, as its parts were merged. Six clients wrote under faults, and GETs and listings were checked against their record: about 6,900 acknowledged changes in seven labs. The machine was starved, so no timing counts.

| sites | faults | minutes |
|---|---|---|
| 3 | sites, holders and ledgers that were old, empty, rotten or paused | 8 |
| 3 | the same with a coded log | 6 |
| 3 | 0.2.1 upgraded, taken back and upgraded, with the ledgers lost around `upgrade finish` | 10 |
| 4 | the upgrade, lost or old metadata, overlapping restores | 9 |
| 3 | backups, and old disks that return | 5 |
| 4 | accepted losses and second backups | 13 |

Only the coded lab and the last ran the final code, ebf5d2b8. Four labs ended early, at a closed catalog or for time.

## Found

Nothing was lost or answered wrongly within the tolerances. Past them, two stories undid acknowledged changes under a healthy status. Both are fixed, and their scripts hold.

- A superseded history beat five sound ledgers, when the newer generation's holders came back on old disks. See [generations](generations.md).
- Ledgers on old disks opened past a rotten end of the log, where 0.2.1 had stayed closed. See [absence-is-no-proof](absence-is-no-proof.md).

These are open, and are in the README. None lost anything that we saw.

- A holder's flag of damage stayed for five minutes, because its site's repairs stopped with "cannot ask the catalog", which waited for that flag. The status said to start a node that ran. A plain `restore` opened the catalog.
- After an accepted loss, ten holders and the ledgers came back on their earlier disks, and the catalog closed again, in two runs. In the second, another `--accept-loss` opened it with the later changes intact.
- A backup takes three commands to load if the map is lost too, and two loads in one folder share their scratch space.

## Leads

- By reading: if the nodes have no trace of a log and the other ledgers are stopped, a backup may load over one lagging ledger that kept its disk. One try had damaged nodes, and was rightly refused.
- `regrow bench faults --seed 41057` broke "service goes on" once, at f79618c7, on the starved machine. One gateway had no successful PUT for 60 s while a ledger was slowed.
- `restore --lost-objects` gave up on nodes that were only late, in the fault run with seed 1523649991, on the same machine.
- Not tried: real power cuts, full disks, wrong clocks, versions, multipart uploads, and sites that join or drain.
