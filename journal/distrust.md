# How a distrust reaches everybody

## The problem

The [key ring](key-ring.md) spreads by merging copies, which is right for keys: whoever lacks one notices, and asks. Nobody notices that they lack a distrust.
[Three bugs](bug-distrust-does-not-hold.md) came from that, in a gateway that had been cut off, an operator's old folder, and a gateway that restarted from its disk.

## The options

| where a writer learns of it | why not, or why |
|---|---|
| From the other gateways, when its site comes back | A gateway that missed one call was never away. It does nothing for operators' folders, or for a power cut of all gateways. |
| From a majority of gateways, every few seconds | A second kind of lease, with traffic between sites for ever. |
| From the cluster map | A follower of the map may be behind, and not know it. |
| From a condition in each commit, as for a revoked S3 key | Exact, but too late: the ciphertext is on the nodes by then. |
| **From the catalog, with the confirmation that a gateway asks for anyway** | Chosen, and the only one that was built. |

Every 2 s a gateway makes a linearizable read of the catalog, which for 5 s lets it trust its own site's ledger about revoked S3 keys. That read now fetches one row with the ids of the distrusted keys.
A write begins only under such a confirmation, and otherwise makes the read itself. So a healthy cluster makes no further call.

## The rules

- `keyring distrust` succeeds only once the catalog has the row. If a gateway was silent, it then waits the 5 s for which that one's confirmation could last.
- `key create` reads the row before it seals. A condition in its commit would not do, since a command that fails is in the ledgers' logs too.
- A write that is under way stores no more stripes once its gateway knows. It does not wait for a confirmation, or an outage of the catalog would fail long uploads that now outlast it.
- The row and the rings mend each other. A gateway writes to the row any distrust that only its ring has, as after a backup was loaded, or a distrust by 0.3.0.
- A key that is in use is on disk in three sites. So `--all` fails if gateways in three sites are silent, since it may not have seen them all.

The row needs no new format. Gateways of 0.3.0 ignore it, and learn of a distrust as they did.
