# The rollbacks and losses that are left

Each of these is past the tolerances, and is known from reading. "No fix" means that two histories leave the same state in everything that can be asked, and that one of them must go on.

## No fix is possible

| story | the history that looks the same |
|---|---|
| Every holder of the log is rolled back, most ledgers are lost, and every gateway has restarted. | The last changes were never made. More copies of the end only raise the number of disks that it takes. While one gateway runs, [this is now caught](evidence-of-the-end.md#the-gateways). |
| Nodes and metadata are put back together, and every process restarts. | A power cut at the moment of the copy. |
| The map goes back while all nodes with its later tokens are down. | The map is sound, and those nodes are down. It is fenced when they return. |
| An old majority of etcd hears from nobody after `reform`. | A sound majority beside a partition. It is told as soon as it hears anyone. |
| Most sites' clocks are ahead together, so uploads expire, and locks and lifecycle rules fall due early. | The time has passed. A lock's end is a date, and there is no other source for one. Two fast sites of four [no longer move it](bug-two-fast-clocks-move-the-time.md) in a process that runs. |
| A process starts, and the first clocks that it hears are two fast ones. | Two right ones, beside a slow one and a silent site. It must then go on without waiting. |
| A loss is accepted for holders that in fact run, cut off together with a replaced ledger and its gateway. | Nothing has happened. [A gateway that the survey reaches](bug-survey-misses-all-holders.md) stops it. |
| An object loses its record and its references, and is erased after the grace period unless someone heeds the warning. | A write that was stored whole and never committed, whose room must come back with no operator. Write-once data without a record already waits for one, as do [objects from before an accepted loss](bug-objects-after-a-loss-expire.md). |
| `--lost-objects` finds no delete marker, open upload, version id or later tags. | They were only ever in the lost rows. For [an old object without its reference](bug-object-without-reference-is-set-aside.md), a test shows the two equal states. |

## A fix is left to try

| story | what might mend it |
|---|---|
| [A virtual machine is restored with its memory.](bug-restored-memory-forgets-votes.md) | A survey of the nodes at each election, for the ledgers alone. |
| [A restore forgets what was set while the ledgers were down.](bug-restore-forgets-late-settings.md) | The restore could ask the gateways that still run. |
