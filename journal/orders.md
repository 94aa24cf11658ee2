# A node installs only under an order

**The problem.** `install` took any fragment from any node of the site, tested it against the manifest that came with it, and wrote it over what was there.
In virtual time, one node's certificate replaced all 216 fragments that a site had of 48 objects, half of them whole copies. Each of the 48 was then unreadable through some gateway,
with three sites intact and the status healthy. Reads did without only one helper at a time, and the scrub passed the junk, which matched its own manifest.

**How a holder knows of the order.**

| option | for | against |
|---|---|---|
| the healer signs it | no call | only a clock can end it, and nodes have none that they trust; a second use of the TLS keys |
| the healer tells the holder first | no secret | a round trip before any piece is read; nodes keep orders, lose them in a restart, and must be told of their end |
| **the holder asks the healer about a ticket** | ends exactly with the batch; nodes keep nothing | a round trip inside the site for each batch and holder, unless that is the worker |

If the healer is gone, the install fails. Its batch would have been cancelled anyway, and the next leader lists the slot again.

**What a worker may do with a real order.** The holder could test the bytes against a digest from a third node. That costs a disk read for each fragment, and proves nothing: XXH3
can be forged. So repair no longer replaces a fragment of the ordered length, which costs one lookup in the index. A wrong fragment is discarded by its own node first, as it always was.
Junk can still fill a place that was empty. To close that, manifests need a cryptographic hash and the writer's signature.

**Reads.** Whole sites are left out after single helpers, not before. One bad helper is the likelier case, doing without it is cheaper on the links, and it works while another site is down.
So junk in a whole site costs a read up to one attempt for each helper, and one for each site, until it is mended.

**Mending.** Rebuilding the doubted site from the others on a reader's word would let one hostile node elsewhere spread its junk. A vote on the manifest needs more than half of all positions, which no site
has. Only bytes that fail the winning digest are discarded, so a forged manifest on sound bytes costs no data. The vote uses the calls of `regrow check`, with two more fields.

**What failed.** A node refuses to discard a write-once fragment, so it must know which buckets those are. A test replaced a node's disk and then had such a fragment erased with a gateway's certificate:
the healer remembered that it had told that node already. It now asks again after each restart of a node. The same gap had weakened repair's refusal to write over such a fragment.

**Speed**, measured in virtual time by `TestTheProjectionAgreesWithTheRealRoles/quiet`, which heals a rack of about 2.6 GB. Each run has another placement. One of them had 56 batches, and 37 tickets were redeemed.

| | MB/s in each run |
|---|---|
| before | 296 |
| after | 298, 277 |
