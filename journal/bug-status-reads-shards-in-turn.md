# With many gateways the status runs out of time

**Open.** With 96 gateways, `regrow status` was now and then not healthy, and said that the list of unreadable objects could not be had. `regrow jobs pause pack` then answered that there is no such job.

- **Found by:** [the run at full size](defaults-on-machines.md).
- **Cause:** packing and recoding have a shard for each gateway, and `jobs.Runner.Shards` reads their records one after another. The command takes the jobs' names from what the status had read by then.
- **Left to try:** one read of the records' prefix, and names that do not depend on it.
- **Test:** `TestTheStatusDoesNotWaitForEachShardInTurn`.
