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
