# The rollbacks and losses that are left

Each of these is past the tolerances, and is known from reading. "No fix" means that two histories leave the same state in everything that can be asked, and that one of them must go on.

## No fix is possible

| story | the history that looks the same |
|---|---|
| Every holder of the log is rolled back, most ledgers are lost, and every gateway has restarted. | The last changes were never made. More copies of the end only raise the number of disks that it takes. While one gateway runs, [this is now caught](evidence-of-the-end.md#the-gateways). |
| Nodes and metadata are put back together, and every process restarts. | A power cut at the moment of the copy. |
| The map goes back while all nodes with its later tokens are down. | The map is sound, and those nodes are down. It is fenced when they return. |
| An old majority of etcd hears from nobody after `reform`. | A sound majority beside a partition. It is told as soon as it hears anyone. |
| Most sites' clocks are ahead together, so uploads expire, and locks and lifecycle rules fall due early. | The time has passed. A lock's end is a date, and there is no other source for one. The median takes the earlier of two middle clocks, so two fast sites of four move it only while a third is silent. |
| An object loses its record and its references, and is erased after the grace period unless someone heeds the warning. | A write that was stored whole and never committed, whose room must come back with no operator. Write-once data without a record already waits for one. |
| `--lost-objects` finds no delete marker, open upload, version id or later tags. | They were only ever in the lost rows. For [an old object without its reference](bug-object-without-reference-is-set-aside.md), a test shows the two equal states. |

## A fix is left to try

None of these was attempted.

| story | what might mend it |
|---|---|
| A virtual machine is restored with its memory. | Its peers have heard later reports under the same boot. A counter in each report would show one that goes back. |
| A loss is accepted for holders that in fact run, and a replaced ledger beside them acknowledges what was stable when it was cut off. | [The fence](bug-backup-passes-firewalled-ledgers.md) stops that ledger once it reaches etcd. Gateways could also refuse a segment of an earlier generation than they remember. |
| A restore forgets a drain, pause, maintenance or budget that was set while the ledgers were down. | A gateway that still runs has the lost map's settings in memory, and could mirror those. |
| Data that `restore --accept-loss` left out turns up later, or data from after a loaded backup is never sought. | The lost period is on record, so its quarantine could wait for an operator. |
| Two fast clocks of four outvote a third while the fourth site is silent. | Only a majority of all sites could move the time forward. |
