# An image in little more than one key

## The problem

`aws s3 cp` sends 60 MB as eight parts. That left the object's record, a reference for each part, one for the trace, and for six hours a receipt:
about 2,000 bytes of database. So 32 groups of 8 GiB were full at 136 million images, where 300 million objects must fit. And a key costs every member
some 230 bytes of heap, whatever its value.

A reference has two jobs. For some hours it is its commit's **receipt**, which stops a late copy of the transaction, and which the gateway makes a condition of
its next calls, to notice a group that has gone back. For the object's whole life it leads from a stripe's id to **its owner**, so that a healer can ask whether the stripe lives.

## The options

Only the last was built. The figures of the others are arithmetic.

| | keys | why not |
|---|---|---|
| Fold the parts' references into one when the upload completes | 3; 6 from `aws s3 sync`; 10 from a client that sends one part at a time | It deletes receipts that gateways still check, and they would fence the group. Each blob still needs its key. |
| Give all blobs of an upload one prefix | 2 | A blob's time drives the floor, the audit's order and restores, and an upload may take days. |
| Keep the time, and put the upload's age in the random bits | 2 | Ids would have 42 random bits or fewer, and two equal ids lose data. It deletes those receipts too. |
| **Move references into bundles once they are behind the floor** | 1.08 for any client | An image has 11 keys for its first six hours. |

Behind the floor no receipt is needed, and no commit can add a reference. So `Prune` moves them, unchanged, into compressed bundles of about 130, in the order of their blobs.
Ids, gateways and what a restore writes are as they were. The record also names a stripe once for all the parts in it.

## What replaces the keys that go

- **Finding the owner.** A blob's bundle is the first one from the blob on. It is read in the same call as the blob's loose references, and one transaction moves them, so no read sees neither.
- **A burial loses to a commit.** It used to check that no reference had appeared. Now one may have appeared and been bundled, so it also checks that no floor has
  been raised since it looked, without which nothing is bundled. Without that condition `TestSettleRacesACommitThatIsBundled` buries a live stripe. It takes
  a member that lags, or a write that is six hours old when it commits. Checking the bundles themselves would have loaded them all while the transaction is applied.
- **A receipt** is not needed behind the floor, as before.
- **A bundle that cannot be read** keeps alive every stripe that it might name.

A reference is dropped only from its bundle. At first it was also to be dropped while loose, but every site prunes the same keys at about the same time, and one could
bundle what another had just dropped.

The models in `model/` take the catalog as one atomic register, and the simulator runs this code, so neither changed.

## Measured

| for each image | keys | bytes of keys and values | bytes of database |
|---|---|---|---|
| the aws CLI on real processes, 5 images: at first | 11.0 | 1,315 | |
| once pruned | 1.4 | 442 | |
| 8,000 images through the catalog's own calls, on one etcd: at first | 11.1 | | 4,779, with the deleted parts' pages |
| pruned and compacted | 1.08 | | **1,043** |
| and defragmented | 1.08 | | 602 |
| 10 million from `regrow bench catalog --fill` | 1.08 | | 576 |

The first two rows are logged by `go test ./test -run FromTheCLI -v`. The next three are one run of the steps of `TestAnImageKeepsLittleMoreThanOneKey`, with keys of 50 bytes.

**A wrong guess.** We expected compaction to give the space back. But etcd stores records in the order of writing, so the one that stays lies among twenty that go, and
their pages end up little over half full. No figure of etcd's shows that. So a member now defragments when its database is past three quarters of the quota and has grown by a 32nd of it.

A restore writes an image's references loose, three keys in all, and the healers bundle them over the following hours. By arithmetic that is about 850 bytes an image
for that time, so a group that is restored from nothing at over 9 million images needs a higher quota meanwhile.
