# Comparing manifests without a seek for each stripe

## The problem

Since 0.2.1 repair takes a manifest only if a second holder has the same, so that one node's junk is not passed on. The [scale test](scale-test.md) showed what that cost on disks that seek.

- A worker should have compared two helpers' manifests for nothing. But that needed two helpers in one source, and inside a site each helper is its own source. So it always asked a witness afterwards.
- Each holder that is not the worker asked a witness again.
- Each question took an access for each stripe, and waited in a busy disk's queue while the batch held its memory.

## Options

| option | result |
|---|---|
| Only have a second helper send its manifests with its pieces | A spike on 16 nodes went from 9.4 to 11.6 MB/s a disk. The holders' questions remained. |
| That, and helpers remember fingerprints for 30 s, by slot and stripe | The spike reached 14.1. But every delete, drop, install and find of rot must then clear an entry, or a node vouches for what it no longer has. |
| **That, but remembered by the serial number of the fragment's write** | The index gives that number at each question, so nothing has to be cleared and no timer is needed. |

A holder's question says that it wants only fingerprints (`Batch.OnlyPrints`), from cluster format 3 on. Until then only the worker's half is gained. It is never sent to another site, whose answers gateways keep.

The price is up to 5 MB on each node. And helpers now read every record's head, so a rotten head makes a fragment lacking for repair, as it already did for the scrub.

## Measured

`TestRepairSeeksForNoManifest` counts the accesses of reads under 100 kB while a rack heals with no clients. For 32 stripes it counted 53 before, and 4 to 6 now on three seeds, beside 63 or 64 for the runs themselves.

The scale test, with 30 nodes a site, a rack lost and the load `tidewater`. Each row is one run, and no request failed.

| | MB/s a disk: whole heal | its middle | in the middle: repair's reads move bytes | they seek | idle | read p99, quiet → healing |
|---|---|---|---|---|---|---|
| before, at an earlier commit | 13.0 | 14.6 | 45% | 14.2% | 6.3% | 73 → 84 ms |
| before, f927a456 | 12.7 | 14.3 | 44% | 14.7% | 7.8% | 76 → 82 ms |
| **after, 9aa5694f** | **16.5** | **17.8** | 54% | 8.0% | 2.2% | 73 → 83 ms |

On real processes the spike had given 11.5, 11.1 and 11.1 MB/s a disk, against 7.2, 9.0 and 9.7.
We timed 62ccc23c and ebf5d2b8 in turn on a quiet machine with 32 cores, by `regrow bench heal --scenario rack --disk hdd --load tidewater --data 64GiB --quiet 3s`, with the seeds 441 to 443. Many other changes lie between those commits. No read was wrong or failed.

| | MB/s a disk | accesses for each MB | read p99, quiet → healing, ms | between sites |
|---|---|---|---|---|
| 62ccc23c | 8.7, 9.6, 10.2 | 5.8, 5.1, 5.1 | 102 → 195, 106 → 145, 99 → 136 | 0.007, 0.005, 0.006 |
| ebf5d2b8 | 11.4, 10.1, 11.4 | 4.1, 4.6, 4.1 | 103 → 146, 103 → 166, 103 → 149 | 0.006, 0.006, 0.007 |

The median rose by 18%, and each pair gained, but the ranges just overlap. That undoes the regression and no more: 0.2.0 had 9.5 to 11.5. The reads' p99 shows no gain. The goal of 14 MB/s is missed.
A first try gave no figure, since its limit of 125 s a run was too short. A run takes about 155 s.
