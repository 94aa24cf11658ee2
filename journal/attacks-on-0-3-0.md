# An outside check of 0.3.0's new parts

A model that wrote none of the code read the new parts for ways to lose data or give a wrong answer, and then tried the likeliest. That took 85 minutes, while the parts were being merged.
The machine was starved, with a load of 300 to 500 on 32 cores, so no timing counts. Nothing here ran on a commit after 06c706d7. The changes from there to cdfbfb06 were only read.

## What broke

| what | how it was found | now |
|---|---|---|
| All gateways lost their folders, and the copy of the key ring lacked the newest key. Objects of that key got 503, but the status was healthy, and `regrow check --read` said that all 51 were readable. Nothing was erased. | By reading, and then on real processes | Fixed. The same script now gets `key-lost`, and exit code 1. |
| A client took a tag off an object, whose record was then lost. `restore --lost-objects` brought it back with the old tag, and a lifecycle rule erased it for good. | By reading, and then in a simulation | Fixed: such an object is set aside. The fix was only read here. |
| One key that was lost for good would have blocked the load of any earlier backup, and every search for lost objects. | By reading | `--lost-key` was added. It was not tried here. |
| `regrow apply` would have shortened `lifecycle_day` in a running cluster, which expires objects early. | By reading | The day is now fixed for a cluster. That was not tried here. |

Each of the first two lay between features that were sound alone: the status knew nothing of keys, and a label's tags had been harmless until rules went by them.

## A repair that waits for the log

Eleven of a log volume's twelve copies were erased, in sites of seven nodes, so that no site took writes. Repair copied the fragments, but its swap waited for the ledgers, and the margin stayed at 0. When the twelfth holder was erased too, reads got 503, where 0.2.1 had swapped and went on serving.
With all twelve started empty, the cluster healed by itself, and all 40 objects were read. That held in both runs. In the second, the healers and gateways restarted meanwhile, and the grace period passed. So this costs service, past the tolerances, and lost no data.

## What held

| what | runs | requests | faults |
|---|---|---|---|
| The outside check's `upgrade` from 0.2.1 to 94dd63a5, seed 90101 | 1, stopped before its last stage | 41,619 | Every process restarted in turn, and scattered faults. Its one breach is the known rebuild during an upgrade, of 135 kB. It does not run `upgrade finish`. |
| An upgrade from 0.2.1 that is finished under load, on real processes | 4 | 13,700 | A new ring key, all gateways' and ledgers' disks erased, and then a site and two nodes. In two runs `regrow encrypt` converted 120 old objects, with versions, parts and write-once, while a gateway was killed. Their bytes, ETags and dates stayed. No request failed during `upgrade finish`. |
| `regrow bench faults --seed 90307 --profile local --copies`, at 06c706d7 | 1 round | 13,611 | 16 faults. No answer was wrong, but see below. |
| Simulated lives of 320 to 400 keys, each with one client, so that its state is known | 14 | 79,600 | See below. |

The simulated lives pack, free and audit within seconds, which the random histories do not. They have plain, write-once and versioned buckets, copies and uploads. The last nine runs also have locks, tags and lifecycle rules.
Their rounds were drawn from these: the random histories' faults, all metadata lost or rolled back, a backup loaded after further packing, and four disks of one site emptied or rolled back.
Two runs with spare parities instead took out a site's nodes and three or four of another site, for longer than the grace period. Locks refused 954 changes, 353 deletes raced an extension of their retention, and rules expired 750 objects. No lock was shortened, and no object went early.

After 50 encrypted PUTs, no disk had their bytes, and no node had their names or headers. An S3 secret from before the upgrade stayed in plain text in the files of the etcd members and, until they were reloaded, the ledgers. The manual says so.

## What proves nothing

- The fault run **broke "heals"**: three minutes after its round, 774 stripes still lacked a fragment, and a status call timed out. It shared four cores with two simulations and more. Repairs were running, and 11 nodes counted as slow. Starvation is the likely cause, but the seed was not run again on a quiet machine.
- About a dozen more simulated runs ended on mistakes of the new test, which was corrected. It awaited a healthy status after a backup had brought back deleted objects, and used a command that simulations lack. In two runs it demanded objects that a rule had expired after the backup. Those seeds were not run again.
- Six new seeds of the random histories were stopped for lack of processor time, before any had ended.

## Wrong guesses

These were suspected, and reading showed each to be guarded: a nonce used twice when a stripe is written again, a block decrypted in place that a cache still holds, a forged key id that stops a restore, a hot key's write that passes over a lock, a survey that misses a segment without changing a token, and a spare's junk being installed.

## Not tried

Events and the handling of late sites were only read in part. Nothing tried real power cuts, full or read-only disks, junk spares, forged fragments, sites that join or drain, catalogs large enough for pruning's pages, slow PUTs against pruning, the soak, the package, or the outside check's other scenarios.
The key ring, backups and repair's comparison of manifests at 94dd63a5 were read, and met only the runs above.
