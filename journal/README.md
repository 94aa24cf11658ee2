# The journal

Each entry records one decision: the problem, the options that were weighed, what was chosen, and which guesses were wrong. Read one before you change the part that it covers.

An entry's figures are those of the commit at which it was written. Today's figures are in [docs/performance.md](../docs/performance.md), and the project's terms are in the [glossary](../docs/glossary.md).

## The codes

| entry | decision |
|---|---|
| [code-construction](code-construction.md) | All profiles are one polynomial written in layers. `local` adds a Clay code inside each site. |
| [choosing-the-default](choosing-the-default.md) | `local` is the default, because it sends the fewest bytes between sites at no more than 1.6× storage. |
| [wider-shapes](wider-shapes.md) | 20+4 and 10+3 are offered as settings. They make a burst of failures cheaper and every day dearer, so 10+2 stays the default. |
| [set-aside](set-aside.md) | Other codes and disk layouts were weighed and left out, each for a stated cost. |
| [code-planner](code-planner.md) | Two small solvers find the plan for any read or repair, and each plan is tried on random bytes before use. |
| [code-kernels](code-kernels.md) | The arithmetic runs on a Reed-Solomon library's kernels, with no SIMD of our own. |
| [checksums](checksums.md) | Checksums are stored inside the data, so that a range is verified however it was decoded. |
| [forecast](forecast.md) | `regrow plan` counts the bytes of real plans, and uses no formula for them. |

## Reading and writing

| entry | decision |
|---|---|
| [s3-front](s3-front.md) | We use versitygw's code for signatures and chunked bodies, behind our own table of operations. |
| [virtual-hosts](virtual-hosts.md) | A bucket may be named in the host. A host that the cluster does not know is refused. |
| [grants](grants.md) | Keys can be limited to a prefix or to adding, and a public bucket is one more key. |
| [usage](usage.md) | A bucket's usage is counted by following etcd's history, so a commit costs no more. |
| [small-objects](small-objects.md) | Small objects are kept as whole copies, because coding them used most of the disks' time. |
| [small-put](small-put.md) | A small PUT takes about 3.5 round trips between sites. Three are the protocol's, and most of the rest is syncs that cannot be skipped. |
| [parts](parts.md) | The parts of an upload that arrive together share one stripe. |
| [ranges](ranges.md) | A range read is rounded out, so that each node gets one call. |
| [cache](cache.md) | A site's gateways share one cache, in which each stripe has one owner. |
| [write-once-reads](write-once-reads.md) | A read in a write-once bucket trusts the site's own replica of the catalog. |
| [gateway-memory](gateway-memory.md) | One setting is divided into fixed shares of a gateway's memory. Stripes grow to 64 MiB. |
| [overload](overload.md) | A gateway refuses excess requests at once, and admits as many as can finish in their usual time. |
| [recoding](recoding.md) | What was written on three sites during an outage is copied to four, one write at a time. |

## Repair

| entry | decision |
|---|---|
| [repair-protocol](repair-protocol.md) | A dead node, a restart, rot, a drain and rebalancing are all one kind of job. |
| [healer-core](healer-core.md) | Every decision about repair is made by a state machine that does no I/O. |
| [placement](placement.md) | One score chooses nodes for new volumes, for repair and for rebalancing. |
| [one-bad-stripe](one-bad-stripe.md) | A stripe that cannot be rebuilt is recorded, and the rest of its volume is repaired. |
| [empty-witnesses](empty-witnesses.md) | A node's list of stripes says which disk it came from, so that a new, empty disk cannot outvote absent ones. |
| [slow-writes-and-bad-entries](slow-writes-and-bad-entries.md) | Repair rebuilds the stripes of uploads that are still running, and survives malformed entries. |
| [needless-traffic](needless-traffic.md) | Four cases in which repair sent too much between sites, or seemed to, and the cure for each. |
| [one-budget](one-budget.md) | One gateway at a time owns a link's repair budget, in place of an equal share for each. |
| [pause-and-limit](pause-and-limit.md) | An operator can pause or limit repair, except for data that is in danger. |
| [time-left](time-left.md) | The time left of a repair is estimated from the work of disks and links, and not from the bytes rebuilt. |

## Slow and failing peers

| entry | decision |
|---|---|
| [peer-health](peer-health.md) | A node's absences add up in one account, which neither a brief return nor a new leader resets. |
| [busy-or-sick](busy-or-sick.md) | A node is judged beside its peers, so that overload is not taken for failure. |
| [late-or-gone](late-or-gone.md) | The more bytes a call would have to send again, the longer it waits for a late peer. |
| [weak-disk](weak-disk.md) | Repair spares a slow disk. It goes round it over the links only at a price that the operator sets. |

## A node's disk

| entry | decision |
|---|---|
| [store](store.md) | Fragments are appended to a log, and the index can be rebuilt from it. |
| [streaming](streaming.md) | Each slot has its own files, and repair reads them in long runs. |
| [time-that-clients-leave](time-that-clients-leave.md) | Longer runs and reused buffers let repair use the disk time that clients leave. |
| [slowest-reads](slowest-reads.md) | What the slowest reads wait for during a heal, and which of those waits were removed. |
| [node-memory](node-memory.md) | One setting is divided into fixed shares of a node's memory, for the index and for repair. |
| [disk-errors](disk-errors.md) | A passing disk error must cost neither data nor the whole index. |

## The metadata

| entry | decision |
|---|---|
| [catalog-transactions](catalog-transactions.md) | A commit is one etcd transaction, which applies at most once. |
| [catalog-at-size](catalog-at-size.md) | The catalog stays a fixed number of etcd groups, of 10 million objects each. |
| [small-records](small-records.md) | Old references are compressed into bundles, so that an object takes little more than one key. |
| [etcd-latency](etcd-latency.md) | Reads go to the site's own etcd member, and take two round trips between sites. |
| [etcd-patience](etcd-patience.md) | A group is declared down on evidence, and not merely because its answers are late. |
| [etcd-guard](etcd-guard.md) | A member whose disk is old or damaged may not vote until it has rejoined. |
| [comparing-members](comparing-members.md) | Members compare their databases a little at a time, because etcd's own check stops the group. |
| [metadata-health](metadata-health.md) | The status sends a trial write to every group. |
| [clocks](clocks.md) | The cluster goes by the median of the sites' clocks. |
| [stamp](stamp.md) | Settings that may never change are recorded on the disks and in the cluster map. |

## Losing nothing

| entry | decision |
|---|---|
| [recovery](recovery.md) | A restore merges a backup of the records with what the fragments say about themselves. |
| [rollback](rollback.md) | Nodes remember tokens from each etcd group, so a group that goes back in time is noticed and closed. |
| [out-of-trouble](out-of-trouble.md) | A restore works one group at a time and resumes, and a group can be re-formed from one member. |
| [grace-period](grace-period.md) | Data that nothing refers to is quarantined before it is erased, and an unusual amount stops the erasing. |
| [audit-in-bulk](audit-in-bulk.md) | The audit compares sorted ranges of stripes with the catalog, and asks about few on their own. |
| [catalog-to-disks](catalog-to-disks.md) | A background check starts from the catalog, to find what all of a stripe's nodes have lost. |

## Security and the network

| entry | decision |
|---|---|
| [certificates](certificates.md) | Nodes obey only their own site's healer, and the console's certificate can only read the status. |
| [orders](orders.md) | A node stores fragments on another only under the healer's order, and a read can do without a whole site. |
| [write-once](write-once.md) | A site waits out the grace period before it erases write-once data, whatever the metadata says. |
| [transport](transport.md) | Data moves over plain TLS connections with one call at a time, in place of HTTP/1.1. |
| [tls-handshakes](tls-handshakes.md) | Servers keep TLS sessions themselves, because stateless tickets cost more bytes than they saved. |

## Operating

| entry | decision |
|---|---|
| [topology](topology.md) | The cluster's description is signed, kept in the metadata, and reviewed before each change. |
| [maintenance](maintenance.md) | Nodes in maintenance do not count as dead, and only slots that a volume cannot spare are rebuilt. |
| [logbook](logbook.md) | Each gateway keeps the access log in its own files, and one command searches them all. |
| [releases](releases.md) | Tests keep the data and the calls of each release, so that later ones stay compatible. |
| [console](console.md) | The server renders the console, from the same code as `regrow status`. |

## How it is tested

| entry | decision |
|---|---|
| [promise-checks](promise-checks.md) | Someone who did not write the code checks what clients saw against the promises. Every run is listed. |
| [changed-tests](changed-tests.md) | Every change to what a test demands, with a second person's verdict on it. |
| [model](model.md) | A model checker tries every order of writes, repair and erasing on a small volume. |
| [races](races.md) | A proxy holds single calls, to force races without hooks in the product. |
| [simulator](simulator.md) | The healer's real core runs in a simulated cluster, and a seed replays a run exactly. |
| [virtual-time](virtual-time.md) | Tests of order, rate and timeouts run whole clusters on a virtual clock. |
| [whole-cluster-tests](whole-cluster-tests.md) | What the tests on whole clusters found, and which of them were wrong. |
| [mutation](mutation.md) | Conditions are forced false one by one, to find what the tests would not notice. |
| [suite-time](suite-time.md) | The longest tests run only with `--all`, so that the rest fit on two cores. |
| [random-failures](random-failures.md) | Each test that failed now and then had its cause mended, and labs no longer run beside real etcd members. |
| [reading-each-role](reading-each-role.md) | Readers deleted whatever they could not justify, which was little. |

## How it is measured

| entry | decision |
|---|---|
| [lab-processes](lab-processes.md) | A lab has no supervisor, and finds its processes in `/proc`. |
| [lab-links](lab-links.md) | A proxy for each site delays, caps and meters all traffic between a lab's sites. |
| [measuring-repair](measuring-repair.md) | Repair's traffic is what the link meter shows, less what the clients sent. |
| [modelled-disk](modelled-disk.md) | The model of a spinning disk sits under the store, so that it can judge a layout. |
| [projection](projection.md) | Full-size heals are projected by running the real core on a model, which is checked against labs. |
| [real-machines](real-machines.md) | Runs on separate virtual machines: power cuts, scaling, capped disks and overload. |

## Superseded figures

| entry | what it holds |
|---|---|
| [baseline](baseline.md) | The first heals that ran from start to finish, at 1ae35cf. |
| [healing-speed](healing-speed.md) | How the first store and healer were tuned, up to c237af1. |
| [earlier-figures](earlier-figures.md) | Figures that once stood in the documents, with their commits. |
