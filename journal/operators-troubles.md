# Troubles that other stores' operators have reported

We tried public reports about other S3 stores on regrow, with real processes. Fourteen applied. This entry has the choices behind their fixes.

## An address that changed while a process was off

The process listened on its old address, failed, and ended before its healers had answered. With healers 50 ms away, 20 of 20 starts failed.

| option | why not, or why |
|---|---|
| Ask for the topology before every start. | Every start would wait up to 3 s for a silent healer, and a start must need no other process. |
| Try the ports first, and ask if one fails. | It mends only addresses, and a port that opens and closes again misleads whoever waits for it. |
| Begin again inside the process. | Each role would have to give back all that a half-finished start has taken. |
| **Ask just before ending with an error.** | It costs a good start nothing, and covers every setting that needs a restart. The unit's restart does the rest. |

A node on a read-only disk cannot keep what it learns, so it needs a new `pki/trust`.

## A read-only disk

Only the lock stood in the way, since the index already goes on in memory after a failed write. Pebble's lock opens its file for writing.
Going without a lock would let two nodes share the folder once it is mounted for writing again. A read lock alone lets two such nodes in, and `flock` alone does not meet Pebble's lock. So the node takes both.

We guessed that a damaged index would be rebuilt in memory too. It is not: the old one cannot be removed, and a detached index does not compact, so a large disk would leave thousands of tables to search.
The node now says to copy the folder to another disk.

On real processes, all 28 nodes of two sites were started on read-only mounts, and an object that had been unreadable without them came back whole.
A gateway and a healer already started on such a mount. A ledger and an etcd member cannot vote there, and say why.

## Wrong certificates

A file that a start would refuse is now refused by a running process too. The certificates for etcd and S3 may come from the user's own authority, so they are checked only if they name one of ours, and otherwise only for their dates.
The process reports a refusal when it checks in, since its port goes on showing a good certificate.

The guide's renewal overwrote a user's own `s3.pem`. A warning in the guide would have left the trap, so the user's certificate has a name that regrow never writes.

## Pebble's sizes

A ledger fits Pebble's sizes to the free room when it opens, and Pebble cannot change them. With 32 MiB free at the start and 1 TB afterwards, a million rows took 1,001 flushes and 1,312 compactions, against 2 and none.
Sizing by the whole disk would bring back compactions that do not fit on a full one. So the ledger opens again once the sizes would be eight times larger, which happens at most three times. Ledgers take turns, 20 s apart.

## S3

- The decoder of chunked bodies reads only a trailer in canonical form. We had patched one client's stray line feed by its distance from the body's end. A reader that follows the chunks' sizes and rewrites the trailer replaces that patch. It decides nothing: the decoder still checks every byte.
- A plus in a path is now a space. We could have tried both readings, but then one URL would name one key or another, depending on which exists.

## The cluster file

The YAML library names the line on which the enclosing block begins: 6 for a fault on line 36. We search for the shortest beginning of the file that gives the same error, which takes about eight parses.

A link's rate with no unit gets a warning and no refusal, since the manual has allowed it and earlier labs wrote it.
