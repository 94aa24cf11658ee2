# The key ring

## The problem

The MACs' key followed from the first S3 key. Replacing that credential, as a yearly rotation or a departing operator demands, left gateways unable to verify anything that was stored.
They then read each range again from other sites: 3.12 bytes between sites for each byte read, where it had been 0.76, and 54 with a site out. Encryption needs a key of the data's own too, and one that is never lost.

## The options

| where the ring lives | why not, or why |
|---|---|
| In the catalog or the cluster map | A restore needs it before either exists, and every ledger's disk would show it. |
| In `pki/keyring` alone, copied by hand | This was the first sketch. A key could be used only once every gateway had been given it, or the fourth site would fail its reads. An install script that follows the old guide copies no such file. |
| One signed document with a version, like the topology | Two operators' folders can each make the next version. The loser's key may be in use by then, and would be dropped. |
| **Copies that merge, on each gateway's disk** | Chosen. Keys and their two flags only grow, so the order of meetings does not matter, and an old copy takes nothing back. |

Only the last was built. Its price is that a stolen gateway can add keys, or distrust them. It knows all the keys anyway, so distrusting them is what the operator must do next.

## The rules

- A key is **ready** once gateways in three sites have said that it is on their disks. Any gateway or command that sees this sets the flag, and the flag is stored, so a restart during an outage does not fall back.
- New data gets the newest key that is ready and trusted. Until `upgrade finish` it gets the key that follows from the first S3 key, which [never encrypts](encryption.md#keys).
- Each gateway adds that derived key to the ring as it starts. So it is remembered even if the S3 key is replaced before the upgrade is finished.
- Gateways trade rings when they start and when theirs changes, and try again only with those that have not answered. We first meant to put a digest in the probes. That would have cost bytes between sites for ever, to notice what a start already tells.

## What changes for a theft

Replacing the first S3 key used to distrust all stored MACs, whether it had been stolen or not. Now data written at format 3 has a key that the S3 key says nothing about. For older data, distrust is a command of its own.

## Measured

`TestNewKeysOfEitherKindMakeNoReadDearer` adds a key, erases a gateway and replaces the first S3 key, in virtual time. On three seeds, ranges of 1 MB sent 0.52, 1.03 and 1.03 bytes between sites for each byte read before, and 0.51, 1.03 and 1.02 after. With the keys distrusted, which is what a new S3 key used to mean, they sent 2.04.
On real processes, with 36 ranges of six images, it was 0.85 before a new first S3 key and 0.71 after, in one run. With a site out, first ranges then sent 0.63.
