# One runner for background jobs

**Decision.** The gateways' background work runs on package `jobs`, which gives each job an owner, a cursor, a rate, a pause and a line in the status.

## The problem

Recoding, the check, pruning, backups, restating and the watch on certificates each had a loop. Five ran in the gateway that the healer called first, and recoding in those that answered probes.
Two kept cursors, each in its own way. None could be paused, the status showed no failure but a backup's, and restating dropped its errors. Packing, lifecycle rules and moving a site would have been three more.

## What was weighed

| question | chosen | not chosen |
|---|---|---|
| Who owns a shard? | The first of its candidates that answers probes. It needs no healer, and no byte crosses a link for it. | A lease in etcd gives one owner at most, but its renewals cross links, and every step is safe to repeat already. The healer's word works only inside a site, and stopped the backups while no healer led. |
| When is a cursor saved? | Once a minute, and when a shard begins or ceases to fail. | After each step: the check of a small catalog ends a pass every second. |
| What does a change of owner do to a step? | Nothing. Only a pause, or the end of recoding's calm, cancels one. | To cancel it would let a gateway that comes and goes end an hour's backup each time. |

Restating used to run in every site, staggered by five seconds so that one usually came first. It now has one owner.

The healer's word had done a second job unnoticed. Without it, restating began a second after a start, took every node to be up, and tore its stripes. Repair then completed them across the links after a full stop.
The jobs now begin once the gateway knows which nodes are up.

The counting of usage takes only its owner from the runner. It follows etcd's history without end, and commits its place together with its totals, so it has neither steps nor a cursor to hand over.
The healers' audit stays with the healers, since its place must be saved under their election.

This was a change of structure, and no speed was measured.
