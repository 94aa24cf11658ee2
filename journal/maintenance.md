# Maintenance

**The problem.** A rack that was switched off for longer than `dead_after` was rebuilt: 600 TB of work for data that was coming back. The only way round was to
raise `dead_after` on every machine, which also delayed real repairs. And nothing said whether stopping a rack or a site was safe just then.

**What it is.** One record in the map, from a name to an end time, and three inputs to decisions that were there already.

| decision | the input |
|---|---|
| `health`: when is a node dead? | An excused node's account of absence does not grow. It stays plain *absent*, so margins and `healthy` needed no change. |
| `placement`: where do writes go? | Not to those nodes, unless writes would be refused otherwise. |
| `schedule`: what is rebuilt, and where to? | Their slots only if a volume cannot spare them. They are targets only for want of others. |

Letting the nodes die and ignoring their deaths was the other option. Three windows in a row would then have made a node *flapping*, and the site's room would have shrunk meanwhile.

**Writes leave first.** Marking the nodes `Leaving`, as a drain does, would have been less code. But those still get writes when a site has no others, and a write that a stop cuts short can leave a
stripe to be rebuilt. So the command returns only when the healer knows, and volumes are open elsewhere.

**The end** is a time of the cluster's clock, and nobody writes anything when it comes. Counting down a duration, as the grace period does, would need a leader in the site, which may be switched off.
A wrong clock can only move the end. Giving way to danger uses no clock.

**The check** demands the margin at which maintenance would give way, so what it allows starts no rebuild. All windows are in one record, changed by compare-and-swap, so two operators cannot both pass.
There is no `--force`: someone who must stop the machines anyway can, and the cluster then does right to rebuild.

## What failed: giving way by node

At first a node lost its excuse while any of its volumes was in danger, and then died like any other. It passed its tests, which stopped a node or a rack. But a site in maintenance leaves a margin of exactly 2,
and one node elsewhere shares a volume with nearly every node of that site. So one death would have killed them all, and the first to be started again would have been targets for the whole site, over the links.

Now no node dies in maintenance, and `schedule.overrule` picks, for each volume, the fewest slots that restore the margin. It counts only the dead and others in maintenance, so it needs no delay of its own. It also took less code,
since nothing is fed back from the schedule to `health`. With 260 of a site's 300 nodes stopped and one node dead elsewhere, it rebuilds 135 of 12,000 slots, in 40 of 1,000 volumes (the real schedule, on a modelled site).

## Measured

Labs of real processes, profile `local`, `dead_after` 5 s. Six racks in turn were taken out, killed for 8 s and started, while eight boto3 clients with no retries wrote, overwrote, read and deleted objects of 9 kB to 12 MB.

| nodes in a site | requests | failed | bytes rebuilt | |
|---|---|---|---|---|
| 16 | 2,870 | 0 | 0 | rebalancing moved 1.4 MB |
| 12 | 2,968 | 0 | 0 | a site less a rack is too narrow, so writes went to three sites |

When a whole site is taken out, writes wait about 1.3 s once, for the first volumes on three sites.

The simulator has two more last rounds, for a pause and for maintenance. For seeds 1 to 3, the log up to them was the same as before, byte for byte; a run's digest differs because it is longer. Seeds 1 to 28 and 100 to 239 pass, with `--faults 1`.
Each of four planted faults fails seed 2: no excuse, no giving way, a pause that does not hold, and one that holds in danger.

**Not done.** The cluster file gives no rack to members, gateways and healers, so the check knows only those that share a host with a node. It does not judge the user's own etcd.
