# Measuring a full site

## The problem

Two figures for a rack's heal disagreed: 34 hours by the [projection](projection.md), and 56 to 67 by scaling up a lab of 16 nodes a site. The projection runs no node and no store, so it cannot see a regression in those.
The lab runs them, but its writes share few syncs, and its heal is mostly start and tail. Neither says where a disk's time goes.

## Options

| option | why not, or why |
|---|---|
| Real processes in slowed time | Repair needs its true memory, which is 1 GB for each disk. |
| Virtual time at true sizes | Each disk's heal takes about 25 s of a processor for each GB, and as much memory as above. |
| Separate machines | They have no spinning disks either. They can only answer for processors and networks. |
| **Virtual time, with bytes shrunk 64 times** | Images, ranges, slices, runs, repair's memory and the disk's rate all shrink. Calls, seeks, syncs and times do not. In a spike on 16 nodes it gave 14.1 MB/s a disk, where true sizes had given 13.5. |

About 45 sizes in 15 packages must shrink together.

| how | why not, or why |
|---|---|
| A build tag, and `/ shrink.By` after each size | The spike did that. It edits 30 files of the product, and puts a test's switches into placement and the store. Code under a tag is not vetted. |
| Parameters | Each size would be passed down through its role's configuration, for one test. Some, such as the size of a checksummed block, are stored formats, and must never be settings. |
| **A compiler overlay** | The test finds each size by its package and name, writes changed copies of those files, and runs itself with `go test -overlay`. The product is untouched. A size that is renamed fails a tiny case in the suite. |

The price is a second compilation of most packages. A new size that nobody adds to the list stays large, which shows only in the figures.

## What it leaves out

- Processors and the network inside a site cost nothing, and the links have no cap.
- Small PUTs are thinned to 110 a second for each volume that takes them, which still fills its rounds.
- Blocks shrink only 4 times, so ranges are drawn as whole blocks with the true mean. A fragment's record is then 3.7% too long, which the disks' rate makes up for.
- In the rack's scenario, reads are offloaded from the start, as in a long heal. That spends more than promise 5 leaves for them, so the report gives it apart.
- Images are mostly zeros, so a range checks few bytes. Repair checks all its digests.
- Nodes cannot restart, since their fragments are in the memory of one run.
- Causes are told from the names of the functions on the stack. The test fails if repair's writes no longer add up to what was rebuilt, but other causes could slip into the clients' rows unnoticed.

A heal of this model lasts under a minute, so its start and tail weigh far more than in a real one. The report therefore also gives its middle, in which repair moves the second and third quarters of its bytes.

## Measured

A rack lost under `tidewater`, one run each, before repair [stopped seeking for manifests](manifests-without-seeks.md). That entry has the later figures for 30 nodes. 300 has not been run since.

| nodes a site | MB/s a disk: whole heal | its middle | clients' writes in the middle | read p99, quiet → middle | processor |
|---|---|---|---|---|---|
| 30 | 13.0 | 14.6 | 14% of a disk | 73 → 84 ms | 10 min |
| 300 | 10.7 | 14.3 | 7% | 71 → 80 ms | 46 min |

No request failed. The heal at 300 lasted only 23 s, with shorter slots, and its disks were idle for 10% even of its middle.

## What failed

- 300 nodes with 36,000 images had not finished filling after 14 minutes, at 19 GB. 20,400 fit.
- With files for their fragments, 1,200 nodes in one process ran out of descriptors.
- In the spike the ledgers' checkpoints failed at 300 nodes, since their pieces had not shrunk and no longer fitted in a run. They shrink now, but the ledgers' logs of the later run were not read.
