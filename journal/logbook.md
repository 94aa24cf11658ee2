# The access log, and the log of commands

**Problem.** A delete left no trace, and neither did `regrow key revoke` or `regrow restore`.

## Where requests are kept

| option | |
|---|---|
| In the catalog, with each commit | Exact, but it adds bytes to every transaction, and has no place for reads. |
| As objects in a bucket, as S3 does | It outlives a gateway's disk, but it stops when the archive is in trouble, and a key can delete it. |
| The process's own log | journald drops what exceeds its rate, and warnings would drown. |
| **Files on each gateway, and one command that asks them all** | No byte crosses a link, and no catalog call is added. They are lost with that disk. |

Anyone who reaches the port can make entries, so one bounded log would let a thief wash out their deletes with refused requests. Changes therefore have space of their own,
and a request counts as one only if it may have taken effect.

A review found two holes in the first version. Refused keys of a batch counted as changes, so a key for one prefix could have washed out a gateway's changes in four minutes (projected).
And a request with the HTTP method `Gap` forged a gap, which then took the place of real entries in every search.

A change waits until its line has been handed to the kernel, so that killing the gateway cannot lose an acknowledged delete. It does not wait for a sync, which would add a disk's latency to every write.

## Where commands are kept

The cluster map was the first idea. But the commands that matter most, `restore` and `reform`, run when it is down, a restore would lose the log, and one command could delete it.
The gateways' files have none of those faults, and were there already. One hook in `main` logs every command that names a cluster, unless it is marked as only looking. So a new command is logged if its author does nothing.

**Cost, measured** with one caller on an overloaded machine: 4 µs to add a read, and 9 µs to add a change and wait for its write.

## Smaller limits

A key that may delete can still push old changes out, by millions of deletes of objects that do not exist. A search that reaches the oldest entries that a gateway has kept says so, and says from what time its log is complete.

Every command that can change a cluster is sent to all its gateways, before it starts and again with its result. So the log outlives a site, and it works while the metadata is down.
If no gateway answers, the command runs all the same, and says that it was not logged.

It is a record for honest operators. The name in it, `user@host`, is only the word of the machine that ran the command. Someone who uses an operator's certificate
with a program of their own leaves no entry, and can add so many that the old ones go.
