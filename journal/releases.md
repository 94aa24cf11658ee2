# Releases that work beside each other

**The problem.** Nothing said which build a process ran, mixing builds was untested, and nothing kept a format from changing by accident. Many messages are CBOR arrays, which one more field makes unreadable.

| question | options | chosen |
|---|---|---|
| What holds the stored formats? | A sample of each record, in each package. Or a whole lab's disks. | The disks: 97 MB that pack to 0.5 MB. They also hold what has no type of ours, such as etcd's and Pebble's files and the codes' coefficients. One test of 25 s reads them through S3. |
| What holds the calls? | Captured traffic, which lacks the rare calls and fields. Or every message, filled by reflection. | Reflection, over the list of calls that the test of access already keeps whole. Each value follows from its field's name, so two fields that change places are noticed. |
| Do the recorded disks come with their keys? | Keep them. Or make new ones for each run. | New ones: certificates expire, and no private key belongs in the repository. |
| How is the package built? | A packaging tool. Or `dpkg-deb` and 40 lines of shell. | `dpkg-deb`. It restarts nothing, since a fleet's automatic updates would otherwise restart every rack at once. |

The recorded calls caught their first change within minutes: maintenance added a field to an array that three messages carry. That was before the release, so they were recorded again.

**Measured**, on one machine, with 56 nodes in 28 racks, 8 gateways, 8 healers and 10 members. One rack of each site stayed away for longer than `dead_after`. The clients do not retry.

| from | to | requests | failed | slowest | rebuilt |
|---|---|---|---|---|---|
| this source as 0.1.0 | the same as 99.0.0 | 4,512 | 0 | 535 ms | 0 |
| e9bfac2 | the package of ad392b5 | 4,785 | 0 | 453 ms | 0 |

Rebalancing moved 2.2 MB inside the sites during the second run.

**What this does not show.** Those two commits differ in 65 lines and in no format, so the first upgrade across a real change is still to come. Going back was not tried.
The package was installed, installed again and purged, and `systemd-analyze verify` accepts its units, but no running systemd has started them.
The recording has no unfinished upload, maintenance window, quarantine or log.

## The guide, followed by someone who did not write it

**On what.** One machine, with loopback addresses: 3 sites of 14 nodes, one gateway and one healer in each, and two groups of three members. `dead_after` was 30 s. One disk was ext4 on a loop device, and the rest were
folders in memory. The package of 3d991b0 was installed, and each process was started with its unit's `ExecStart`, as its unit's user. **No systemd ran them**, so the units' sandboxes, mount checks and restarts are still untried, as is the firewall table.

**What was followed.** [deploy/README.md](../deploy/README.md) and [operations.md](../docs/operations.md), without the source: setting up, the aws CLI, adding, draining and removing a node, replacing a disk before and after
`dead_after`, pausing and limiting repair, a rack's maintenance for longer than `dead_after`, an upgrade to the same source as 0.1.1, renewing certificates, a backup, the logs, a quota, a narrow key, a public bucket, and the console's login.
Not followed: the README's lab, a load balancer, Prometheus, and restoring. After the upgrade and the repairs, `regrow check --read` found all 436 objects whole.

| what was wrong | how it showed | the guide now |
|---|---|---|
| "Copy each identity to its machine" | Copied by root, it was unreadable. The process kept its old certificate and logged nothing, and then failed to start. | gives the `install` line, and a way to check |
| "An upgrade fails no request" | Of 437 writes with no retries, 5 got 503, all while a site's only gateway restarted. | says that three sites need two gateways each |
| Nothing on replacing a disk | A larger disk also needed a second restart. | has a section |
| Nothing checks for 12 nodes and a rack | `apply` left a site 14 nodes with a rack of 3. That rack's maintenance was refused, and its drain never ended. | says so in both places |
| Lines that failed as written | `mount` with no folder, `--site a`, and `bucket` commands or a backup before the bucket or the folder existed. | is mended |
| Gaps | The disk was mounted after the unit's start. Only nodes had a command to restart. `status` was said to fail before etcd is up, but it answers, and suggests `reform`. | is mended |

The program was then changed to warn of a certificate that it cannot read, and some of its advice was mended. That was not part of this run.
**Left open:** neither `apply`, `drain` nor `status` warns when a site is left fewer than 12 nodes and its largest rack.
