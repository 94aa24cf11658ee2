# A change that was read, but never acknowledged, can be undone

**Open.** A client can read a change whose writer is still waiting for its answer. If every ledger loses its disk just then, the change is gone, and later reads show what the key had before. No acknowledged change is lost.

- **Found by:** the [outside check](promise-checks.md), in `again` with seed 86004 and in `packed` with 86003, at `35a0910e`. It breaks P11 and P87.
- **Evidence:** in the first, three gateways were killed, and no change was acknowledged for the next 1.2 s. In that time reads showed a delete, a PUT and a completed upload. Then all five ledgers and both etcd groups were put back to old copies. After the restore all three keys were as before.
  In the second, no gateway had died yet. A HEAD found a key deleted while the ledgers were being killed, and the object came back.
- **Cause:** a change is visible once the ledgers have applied it, and safe from their loss only once its segment is on the nodes. Writers wait for both. `prepareLog` in `gateway/s3` has GET, HEAD and listings wait only for the first, [on purpose](ledger-archive.md).
- **Who is harmed:** a client whose PUT gets no answer, that then finds the object with a HEAD, and deletes its own copy. Sending the PUT again is safe.
- **Fix to try:** to have every read wait would add a segment's time to each under load, and stop them all while the log cannot be stored. A lookup need wait only if its key's record, or the cell that dates its deletes, is newer than the archive. Listings need more thought, since they do not see what was deleted.
- **Test:** `TestAChangeThatWasReadOutlastsTheLedgers`, in `test/sim/ledger`.
