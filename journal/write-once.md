# Write-once against a stolen certificate

**The problem.** One healer's certificate erased a write-once bucket in all four sites in 15 s. It deleted the references and logged the stripes as released,
and each site's healer believed the catalog. A forged swap does the same through strays, and a gateway could simply write a stripe again.
`test/forgery_test.go` has each attack. The options were weighed on paper, and only the last of each table was built.

## How a site knows that a stripe is write-once

| option | why not |
|---|---|
| Limit who may write which key | Healers must write tombstones and volumes, gateways must write objects, and an external etcd enforces nothing. |
| Ask the bucket's record | A gateway's certificate can change it, and nothing leads from a stripe to its bucket once the reference is gone. |
| A flag in the manifest | A bucket can be made write-once after its objects were written. |
| The bucket's hash in the stripe's id | Free to check, but it leaves too few random bits: 40 would collide about once in 20 years at 2,000 writes a second (arithmetic). |
| **The bucket's hash in the manifest, and a list on the nodes that only grows** | 10 bytes for each fragment, and one read in each site for each stripe that is freed, if any bucket is write-once. |

## Where the period is counted

| option | why not |
|---|---|
| The quarantine's notes in the cluster map | Any site's healer can date them back. |
| Signed notes | The site's healers share no key, and an old note could be played again. |
| On each node | Every node would read every manifest, and keep a durable timer for each. |
| **In the healer's memory** | A restart begins it again, which errs on the safe side. It is bounded, so very much garbage goes slowly. |

## What to warn of

The first design warned of every reprieved stripe. But recoding, lost races and aborted uploads make those all the time, and a standing warning is
ignored. A site cannot tell them from a forgery, so it keeps them all, and the status counts them all. The warning is only for those that the catalog's own objects contradict. That is
exact against a healer, which cannot change an object. A gateway's certificate can evade the warning, though not the wait, by pointing the key at other bytes.

Strays first had timers of their own. Giving reprieves to the stripes that the new holder lacks was less code, and stronger: a live stripe's reprieve never runs out.

The restore had to change too: it left an unchanged object's tombstone in place, and skipped whatever the log had released.

## Epochs

The same certificate could have another site's gateway seal a volume at 2^64-1. The nodes then objected to the map, and no restore could leap past that.
A gateway now seals only at an epoch that the map has. The map's record can be forged too, so nodes have a bound. A fixed one would only move the
problem to that number. This one follows the clock, 136 years ahead, so there is always room above it a second later.

## Left open

See [security.md](../docs/security.md#write-once). Comparing a stray with its holder by manifests, and not by ids, would read every fragment's header on both nodes, which about doubles the
disk time of a move (estimated). It would still fall to a forger who can collide XXH3, so it was not built.
