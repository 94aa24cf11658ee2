# Does 0.2.0 install, and open what the earlier releases stored?

The tests migrate recorded disks, and run the program from the checkout. A user does neither. So we followed the guides and the changelog by hand, on one machine whose load average was between 200 and 700. No time below is a measurement.

## Installing

Both programs were built from a fresh clone, which was then deleted. Each ran in an empty folder, with nothing else on its `PATH`.

| built by | `regrow demo` |
|---|---|
| `deploy/debian/build`, unpacked with `dpkg-deb -x` | passed in 58 s, and left no file |
| `go install ./cmd/regrow` | passed in 58 s, and left no file |

For docs/install.md, 79 processes ran on loopback addresses with no lab. Each had its unit's command line, a user for its role, and only the keys that the guide gives that user. Each host had two nodes, and one node had an ext4 file system of its own.
The cluster was healthy after 25 s, and served HTTPS. A renewed certificate was served with no restart, and the node's disk was formatted again and refilled.
**systemd itself did not run,** so neither did the units' sandboxes, `apt install` or the line for `/etc/fstab`.

## Labs of 0.1.0 and 0.1.1

Each old program filled a lab of three catalog groups: 155 objects from 0 B to 70 MB, some in parts; a public bucket with a quota; a write-once bucket; a read-only key; a deleted object; and an open upload.
Each lab was opened twice: by `regrow lab up`, and by the changelog's steps.

In all four runs the listing was the same to the date and the ETag, every byte was equal, and `regrow check --read` found nothing. The key and the buckets' settings held, and the upload could be completed.
All four runs were repeated at 1d9413f9, after versions had come into the catalog, with the same result. There an old object that was deleted under versioning could still be read as the version `null`.

### The spare groups could not be stopped for good

The changelog said that the members of all catalog groups but the first could be stopped. Clients, the status, a backup and a restore's dry run did not miss them. But the topology still counted those groups, and the status no longer reported them:

- `regrow maintenance` was refused for every node, since "catalog2 would have no quorum". So no rack could ever have been upgraded again. The example file of 0.1 has 32 groups.
- `regrow reform --all` failed.
- By reading, `regrow apply` could neither replace nor remove the members. So no site could be retired, and the next `regrow upgrade finish` would wait for them.

| option | verdict |
|---|---|
| Ignore those members as soon as the file has ledgers. | No. `migrate` applies that file before it reads their rows, so they would end while they had the only copy. |
| Have `migrate` remove them when it ends. | No. It would have to rewrite the operator's file, with its ranges, before any ledger had started. |
| Count only the groups in use, and let `apply` take all members from a spare group once the ledgers take writes. | Chosen. It costs the upgrade one more step. |

With that, the spare members ended by themselves, and maintenance was allowed. A spare group keeps its name, because keys are hashed over the list of groups.

## The guides

| guide | tried | result |
|---|---|---|
| lab | the quick start | as written |
| operations | maintenance, a drain, the controls of repair and jobs, a ledger and an etcd member replaced under new names | as written |
| recovery | all ledgers lost; their group lost; three members of each group lost; everything lost; everything put back to old copies; all five members of the map replaced with `apply --offline` | all 154 objects equal after each |
| sites | a fifth site added, and the first retired | all objects equal |
| moving in | rclone 1.60 between two buckets, over HTTPS | equal by `check --download`. In the machine's worst minutes, many PUTs timed out and rclone sent them again. |
| cache, bill, logs | `cache fetch` and `status`, `bill`, `log access` and `commands` | as written. `cache status` showed 0 B used straight after a fetch, since that figure is sampled now and then. |

`restore --lost-objects` ran only with nothing to find.

What a new user would have tripped over:

- The old guide set `REGROW_CLUSTER` and then ran `regrow plan`. That command ignores the variable, so it planned the built-in example, which has the same name. The guides now give it the file.
- rclone 1.60 fails if `AWS_CA_BUNDLE` is set, as the installation guide leaves it.
- The help's example rack `a/rack3` looked like a lab's, and exists in none.
- Several help texts spoke of scheduled backups and of the old restore. `migrate FILE` advised a restore from the file, which only 0.1 can do.
- The runbook lacked the problem `site-draining`.

## The cluster file as people save it

`regrow plan` read 31 variants of the example file. Fifteen gave the expected plan, 16 were refused, and none was misread.
The refusals were for names outside `a-z0-9-`, a misspelt profile, a missing name, an empty file and broken YAML. All name the line, except that for a Markdown fence round the file.

## The README's two commands on two cores

In a fresh clone of 678bf892, held to two cores, the demo passed, and so did the simulations and unit tests, in 20 minutes. **Then `TestPromisesHoldUnderFaultsAndALightLoad` failed:** its cluster was still healing after three minutes. Nothing was lost or wrong.
Other labs shared those cores for a part of that time, so we do not know whether two are too few. The remaining labs were not waited for.

## Again for 0.3.0

Each of the four published programs filled a lab with 82 to 88 objects and versions of up to 66 MiB, some in parts, copied or deleted, beside a write-once bucket, a limited key and an open upload.
The build after 656f8f6f opened each lab. Every byte, a range, the headers and the listings were the same after the restart, after `regrow upgrade finish`, and without a site and two more nodes. No read needed a second try, `regrow check --read` found nothing, and the restart rebuilt nothing.

The package was installed with `apt install`, in private namespaces. The guide's commands then made a cluster of 91 processes on loopback, from the example file. Each ran its unit's command line as its user, and could write only where its unit allows.
It was healthy in 5 s, and served HTTPS and the console. An ext4 disk was swapped under `regrow-nodes` by the guide, with its line in `/etc/fstab`, and was filled again. Another node died and was rebuilt elsewhere. Neither sent a byte between sites.
The guide needed no change. **systemd itself still did not run,** so its filter of system calls is untried.
