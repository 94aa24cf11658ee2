# The journal

Each entry records one decision: the problem, the options that were weighed, what was chosen, and which guesses were wrong. Read one before you change the part that it covers.

An entry's figures are those of the commit at which it was written. Today's figures are in [docs/performance.md](../docs/performance.md), and the project's terms are in the [glossary](../docs/glossary.md).

## Where to begin

These twelve decisions shape the rest. In this order they take about two hours.

1. [Why `local` is the default code](choosing-the-default.md): a disk or a rack is rebuilt inside its own site, at 1.6 times the data's size.
2. [How the codes are built](code-construction.md), so that every profile runs through one path.
3. [One protocol for all repair](repair-protocol.md): seal, list, rebuild, swap.
4. [How repair reads a spinning disk](streaming.md), which decides how long a rack takes to heal.
5. [Spare parities](spares-code.md) in the room that is kept free anyway, and [how repair uses them](spares-repair.md).
6. [Why the catalog left etcd](ledger.md) for a full copy in each site.
7. [One history of the catalog's log](generations.md), and why [absence is no proof](absence-is-no-proof.md). The worst losses came from getting these wrong.
8. [Small objects begin as copies, and are packed later](packing.md).
9. [Nothing is erased without a grace period](grace-period.md), unless the catalog has recorded it as dead.
10. [Encryption comes before coding](encryption.md), so that nodes and repair need no key.
11. [One estimate of each peer's delay](slow-peers.md) sends work round slow parts.
12. [Whole clusters are tested in virtual time](virtual-time.md), and [a seed replays a run](seeds.md).

[Where the time goes](where-the-time-goes.md) shows how far a heal is from the hardware's limit. The tables below list every entry, and the [bugs](#bugs) come last.

## The codes

| entry | decision |
|---|---|
| [code-construction](code-construction.md) | All profiles are one polynomial written in layers. `local` adds a Clay code inside each site. |
| [choosing-the-default](choosing-the-default.md) | `local` is the default, because it sends the fewest bytes between sites at no more than 1.6× storage. |
| [wider-shapes](wider-shapes.md) | 20+4 and 10+3 are offered as settings. They make a burst of failures cheaper and every day dearer, so 10+2 stays the default. |
| [set-aside](set-aside.md) | Other codes and disk layouts were weighed and left out, each for a stated cost. |
| [code-planner](code-planner.md) | Two small solvers find the plan for any read or repair, and each plan is tried on random bytes before use. |
| [joint-solve](joint-solve.md) | As a last resort, the planner solves all sites' equations together. Whatever has full rank is decoded. |
| [words](words.md) | The code across sites can be cut into shorter words, so that a range of a lost site reads fewer disks. The default stays whole, and survives any 10. |
| [code-kernels](code-kernels.md) | The arithmetic runs on a Reed-Solomon library's kernels, with no SIMD of our own. |
| [spares-code](spares-code.md) | Two spare parities extend a site's fragments without changing them, and any ten of the fourteen give the rest. |
| [spares-keeping](spares-keeping.md) | Spare parities are a cache that polls describe. A write that needs their room evicts them itself, and making them takes about 6% of the disks. |
| [spares-repair](spares-repair.md) | The planner decodes with spare parities, and takes only the rest from other sites. A volume that only they can bring back may be listed. |
| [checksums](checksums.md) | Checksums are stored inside the data, so that a range is verified however it was decoded. |
| [block-framing](block-framing.md) | Each block's MAC is stored after its checksum, so a range takes no access of its own for MACs. |
| [chance-of-loss](chance-of-loss.md) | `regrow plan` counts the damaged volumes that meet a lost site, and states what a heal needs of the machines. |
| [forecast](forecast.md) | `regrow plan` counts the bytes of real plans, and uses no formula for them. |

## Reading and writing

| entry | decision |
|---|---|
| [s3-front](s3-front.md) | We use versitygw's code for signatures and chunked bodies, behind our own table of operations. |
| [virtual-hosts](virtual-hosts.md) | A bucket may be named in the host. A host that the cluster does not know is refused. |
| [catalog-ceilings](catalog-ceilings.md) | Packing, freeing and pruning follow what changed, and send their writes side by side, so that thousands of writes and deletes a second leave no queue growing. |
| [unerased-fragments](unerased-fragments.md) | One node kept ten fragments after an outside run, because a restore had left their volume out of the map. |
| [attacks-on-the-new-log](attacks-on-the-new-log.md) | What an outside tester found in the log's new design, and what was not tried. |
| [attacks-on-0-3-0](attacks-on-0-3-0.md) | What an outside tester found in encryption, locks, lifecycle rules and spare parities, and what was not tried. |
| [outside-check-of-0.3.0](outside-check-of-0.3.0.md) | What an outside tester ran and read before 0.3.0, each check that failed, and what was not tried. |
| [attacks-on-access-and-hot-keys](attacks-on-access-and-hot-keys.md) | What an outside tester found in events, hot keys, temporary keys and imports, and three upgrades that did not hold. |
| [folders-of-the-metadata](folders-of-the-metadata.md) | The catalog, the map and etcd's client are packages apart from the servers, and commands fetch the topology once. |
| [encryption](encryption.md) | Blocks and labels are sealed before they are coded, with a salt beside each block. A missing key is no damage. |
| [key-ring](key-ring.md) | Data has keys of its own, in copies that merge on the gateways' disks. A new S3 key makes no read dearer. |
| [distrust](distrust.md) | The catalog names the distrusted keys, and a write begins only if its gateway has read that in the last 5 s. |
| [grants](grants.md) | Keys can be limited to a prefix or to adding, and a public bucket is one more key. |
| [giving-access](giving-access.md) | A policy can only take away from a key, and temporary credentials are not stored. |
| [import](import.md) | An imported version carries its old date and names its original, and goes only on top of the one before it. |
| [dense-machines](dense-machines.md) | One command runs a process for each disk, and processes fetch certificates for the keys that they have. |
| [usage](usage.md) | A bucket's usage is counted by following etcd's history, so a commit costs no more. |
| [versions](versions.md) | A key has all its versions in one range, and a copy of the newest serves plain reads and listings. |
| [two-doors](two-doors.md) | One function removes a version, and one amends its record in place. |
| [lifecycle](lifecycle.md) | A daily pass suggests what the rules have made due, and each delete checks that nothing has changed since. |
| [object-lock](object-lock.md) | A lock is in its version's record and in its labels. A restore that may have lost one holds the bucket. |
| [tags](tags.md) | Tags are amended in place, except in write-once buckets. A copy that changes only headers keeps its stripes. |
| [events](events.md) | An event is a row in its change's own transaction. A job posts it, and a gap replaces what is dropped. |
| [versions-in-s3](versions-in-s3.md) | Only a bucket's owner erases a version. `undelete` removes markers where that is enough, and otherwise copies through S3. |
| [versions-checked](versions-checked.md) | The outside check judges each key as a stack of versions. Its runs are listed. |
| [s3-tests](s3-tests.md) | Which of Ceph's s3-tests pass, and why the others are left to fail. |
| [site-out](site-out.md) | With a site out, a serpentine code, short turns and a scrub that gives way let the disks carry more of the peak. |
| [heal-on-machines](heal-on-machines.md) | Separate machines carried four fifths of the simulated rate of a rack's heal, and refused no request meanwhile. |
| [defaults-on-machines](defaults-on-machines.md) | Heals with spares and encryption on separate machines, and what broke when they were pushed. |
| [shared-syncs](shared-syncs.md) | Writes go to a few volumes at a time, and are committed in rounds. |
| [small-objects](small-objects.md) | Small objects are kept as whole copies, because coding them used most of the disks' time. |
| [crowds](crowds.md) | In a busy bucket, chunks wait for a crowd and are coded at once, which saves a third of their bytes between sites. |
| [packing](packing.md) | Small objects begin as copies, and are packed into large stripes, which are freed only when each of them is on record as gone. |
| [small-put](small-put.md) | A small PUT takes about 3.5 round trips between sites. Three are the protocol's, and most of the rest is syncs that cannot be skipped. |
| [parts](parts.md) | The parts of an upload that arrive together share one stripe. |
| [offloaded-reads](offloaded-reads.md) | Other sites decode reads of a healing site's lost fragments, out of an allowance that repair has already earned. |
| [ranges](ranges.md) | A range read is rounded out, so that each node gets one call. |
| [open-ranges](open-ranges.md) | A range up to an object's end is fetched in steps, since its client may hang up early. |
| [long-reads](long-reads.md) | A long read sends its first bytes early, and is held against a CRC where its blocks have MACs. |
| [long-answers](long-answers.md) | A long copy's answer is kept alive with spaces, but only for clients that then look for a failure in its body. |
| [cache](cache.md) | A site's gateways share one cache, in which each stripe has one owner. |
| [disk-cache](disk-cache.md) | The cache on a gateway's SSD is set-associative, keeps its index on the disk, and trusts nothing there. |
| [bill](bill.md) | The end that dials counts each connection between sites, and its site's gateways keep the counts. |
| [write-once-reads](write-once-reads.md) | A read in a write-once bucket trusts the site's own replica of the catalog. |
| [gateway-memory](gateway-memory.md) | One setting is divided into fixed shares of a gateway's memory. Stripes grow to 64 MiB. |
| [overload](overload.md) | A gateway refuses excess requests at once, and admits as many as can finish in their usual time. |
| [late-by-real-calls](late-by-real-calls.md) | Real calls less their wait for a disk, and trials, find starved nodes, gateways and links. Access times find a site of slow disks. Lookups and reads are hedged. |
| [saturated-processors](saturated-processors.md) | While most peers are late now and then, rates, blames and trials do not count, since acting on them adds to the load. |
| [bounded-verdicts](bounded-verdicts.md) | At most a sixth of a site is slow, and a weak disk is emptied only after an hour. |
| [budget-for-going-round](budget-for-going-round.md) | Going round a part that answers is paid from one budget, and a process that stood still blames nobody. |
| [deposing-a-late-leader](deposing-a-late-leader.md) | Followers whose commits are late time trials of every member, and elect a prompter one without the leader's help. |
| [slow-peers](slow-peers.md) | One estimate of each peer's delay, from probes that need no disk, sends reads, writes and the log round late sites, gateways and ledgers. |
| [recoding](recoding.md) | What was written on three sites during an outage is copied to four, one write at a time. |
| [hot-keys](hot-keys.md) | A PUT that loses a race to another plain PUT counts as made just before it, if that was still wanted. So none needs a third try. |

## Repair

| entry | decision |
|---|---|
| [repair-protocol](repair-protocol.md) | A dead node, a restart, rot, a drain and rebalancing are all one kind of job. |
| [healer-core](healer-core.md) | Every decision about repair is made by a state machine that does no I/O. |
| [placement](placement.md) | One score chooses nodes for new volumes, for repair and for rebalancing. |
| [pairs](pairs.md) | Two fragments in each of six racks is a setting, and spread the default. |
| [machines](machines.md) | Within a rack, a volume is spread over the machines. |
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
| [blackouts](blackouts.md) | Once a dead node is back, those that died with it have another `dead_after` before the links are used for them. |
| [peer-health](peer-health.md) | A node's absences add up in one account, which neither a brief return nor a new leader resets. |
| [node-state](node-state.md) | One struct holds the facts about a node, from its disk to the status. Its one word is only for display. |
| [busy-or-sick](busy-or-sick.md) | A node is judged beside its peers, so that overload is not taken for failure. |
| [late-or-gone](late-or-gone.md) | The more bytes a call would have to send again, the longer it waits for a late peer. |
| [order-of-jobs](order-of-jobs.md) | Jobs begin so that disks end together, and repair uses all of its memory. |
| [starved-nodes](starved-nodes.md) | Beside starved nodes, a rack heals half as fast again if batches go by backlogs and not by verdicts. |
| [helpers-backlogs](helpers-backlogs.md) | A batch leaves out the helpers that have most left to send, by their own polls. |
| [weak-disk](weak-disk.md) | A slow disk is drained when it is found, and repair spares it meanwhile. It goes round it over the links only at a price that the operator sets. |

## A node's disk

| entry | decision |
|---|---|
| [store](store.md) | Fragments are appended to a log, and the index can be rebuilt from it. |
| [rack-verdict](rack-verdict.md) | With all of 0.2.0's changes, the projected heals meet their goals, and the lab's rate and read p99 do not. |
| [last-figures](last-figures.md) | On ledgers a rack heals 23% faster than in 0.1.1, and a short heal sends slightly more between sites. |
| [figures-of-0.3.0](figures-of-0.3.0.md) | With spares a rack heals 41% faster than in 0.2.1, and misses its goal. One overloaded run of `local` gave 0.99 between sites. |
| [repair-processor](repair-processor.md) | Half of repair's processor time is TLS and sockets, and no small change made it less. |
| [late-site-rebuild](late-site-rebuild.md) | Beside a late site, steps, calls for budget and batches overlap by its delay. A message queues for the budget once. |
| [relays](relays.md) | The survivors take turns to add up a lost site's shares, so that nine links carry them and not three. |
| [streaming](streaming.md) | Each slot has its own files, and repair reads them in long runs. |
| [time-that-clients-leave](time-that-clients-leave.md) | Longer runs and reused buffers let repair use the disk time that clients leave. |
| [slowest-reads](slowest-reads.md) | What the slowest reads wait for during a heal, and which of those waits were removed. |
| [node-memory](node-memory.md) | One setting is divided into fixed shares of a node's memory, for the index and for repair. |
| [disk-errors](disk-errors.md) | A passing disk error must cost neither data nor the whole index. |

## The metadata

| entry | decision |
|---|---|
| [catalog-transactions](catalog-transactions.md) | A commit is one etcd transaction, which applies at most once. |
| [absence-is-no-proof](absence-is-no-proof.md) | Empty ledgers open by themselves only if every holder of the log answers from its own disk, undamaged. Otherwise they wait for `regrow restore`. |
| [evidence-of-the-end](evidence-of-the-end.md) | A swap needs a verified witness or marks its volume, and gateways remember how far the log went. |
| [rollbacks-left](rollbacks-left.md) | Which rollbacks and losses nothing can notice, and for which a fix is left to try. |
| [catalog-at-size](catalog-at-size.md) | The catalog stays a fixed number of etcd groups, of 10 million objects each. |
| [small-records](small-records.md) | Old references are compressed into bundles, so that an object takes little more than one key. |
| [etcd-latency](etcd-latency.md) | Reads go to the site's own etcd member, and take two round trips between sites. |
| [etcd-patience](etcd-patience.md) | A group is declared down on evidence, and not merely because its answers are late. |
| [etcd-guard](etcd-guard.md) | A member whose disk is old or damaged may not vote until it has rejoined. |
| [comparing-members](comparing-members.md) | Members compare their databases a little at a time, because etcd's own check stops the group. |
| [metadata-health](metadata-health.md) | The status sends a trial write to every group. |
| [clocks](clocks.md) | The cluster goes by the median of the sites' clocks. |
| [stamp](stamp.md) | Settings that may never change are recorded on the disks and in the cluster map. |
| [ledger](ledger.md) | The catalog is to move to a full copy in each site, fed by a log that etcd only orders. It is a setting so far. |
| [ledger-consensus](ledger-consensus.md) | A majority of the ledgers makes an entry stable, because etcd can go back without breaking a watch. |
| [ledger-role](ledger-role.md) | Clients choose among the ledgers as among etcd's members, and ask for listings and totals by extra fields of etcd's requests. |
| [ledgers-only](ledgers-only.md) | The catalog in etcd is deleted. Only the migration still reads its rows. |
| [ledger-store](ledger-store.md) | A ledger keeps only each key's current value on its disk, and bounds what one transaction may visit. |

## Losing nothing

| entry | decision |
|---|---|
| [recovery](recovery.md) | A restore merges a backup of the records with what the fragments say about themselves. |
| [rollback](rollback.md) | Nodes remember tokens from each etcd group, so a group that goes back in time is noticed and closed. |
| [log-volumes-and-hedges](log-volumes-and-hedges.md) | A segment goes whole to one volume: of two sites while a third is out, and to another if it is late. |
| [ledger-archive](ledger-archive.md) | Ledgers answer a change once their log is on the nodes, so a restore only replays it. |
| [generations](generations.md) | The log on the nodes has one kind of durable, and its histories are ordered by claimed epochs, not by length. |
| [log-tokens](log-tokens.md) | A segment of the log counts at once if its holders return tokens that a barrier has followed. That saves each change a round trip. |
| [ledger-reads](ledger-reads.md) | A read asks a majority of the ledgers, in one round trip and with no sync. |
| [erased-in-mid-repair](erased-in-mid-repair.md) | Repair forgets the stripes that are erased after it has listed them. |
| [verdicts](verdicts.md) | No client hears of a decision until it is on the nodes, so that a restore gives back what clients were told. |
| [backup-is-a-copy](backup-is-a-copy.md) | A backup is a copy of the last checkpoint and the later segments, and is loaded as empty ledgers load those. |
| [backups-cover-verdicts](backups-cover-verdicts.md) | Backups are always on, no verdict is freed until they cover it, and a restore fetches one if it must. |
| [out-of-trouble](out-of-trouble.md) | A restore works one group at a time and resumes, and a group can be re-formed from one member. |
| [grace-period](grace-period.md) | Data that nothing refers to is quarantined before it is erased, and an unusual amount stops the erasing. |
| [audit-in-bulk](audit-in-bulk.md) | The audit compares sorted ranges of stripes with the catalog, and asks about few on their own. |
| [catalog-to-disks](catalog-to-disks.md) | A background check starts from the catalog, to find what all of a stripe's nodes have lost. |

## Security and the network

| entry | decision |
|---|---|
| [certificates](certificates.md) | Nodes obey only their own site's healer, and the console's certificate can only read the status. |
| [orders](orders.md) | A node stores fragments on another only under the healer's order, and a read can do without a whole site. |
| [reprieves-at-scale](reprieves-at-scale.md) | Reprieves are kept on the healers' disks, copied between them, and examined a pack at a time. |
| [write-once](write-once.md) | A site waits out the grace period before it erases write-once data, whatever the metadata says. |
| [cost-of-a-byte](cost-of-a-byte.md) | Inside a site, ciphertext skips a second cipher, and is received where it belongs. Ranges stay off lines, and a read of 2 MB waits for packing. |
| [ranges-beside-0.2.1](ranges-beside-0.2.1.md) | Ranges are no slower than in 0.2.1. The 15% was probably a starved host. |
| [transport](transport.md) | Data moves over plain TLS connections with one call at a time, in place of HTTP/1.1. |
| [tls-handshakes](tls-handshakes.md) | Servers keep TLS sessions themselves, because stateless tickets cost more bytes than they saved. |

## Operating

| entry | decision |
|---|---|
| [console-figures](console-figures.md) | The status gives the room in bytes of objects, and warns at nine tenths. The console has a password of its own. |
| [operators-troubles](operators-troubles.md) | A process fetches the topology before it ends with an error, a node starts on a read-only disk, and a wrong certificate is refused. |
| [topology](topology.md) | The cluster's description is signed, kept in the metadata, and reviewed before each change. |
| [takeovers](takeovers.md) | A site takes over another's share of a volume as an ordinary repair job, which copies ten fragments of twelve. |
| [sites](sites.md) | The list of sites only grows, each has a state, and clients of the metadata follow its members with no restart. |
| [maintenance](maintenance.md) | Nodes in maintenance do not count as dead, and only slots that a volume cannot spare are rebuilt. |
| [logbook](logbook.md) | Each gateway keeps the access log in its own files, and one command searches them all. |
| [background-jobs](background-jobs.md) | The gateways' background work shares one runner, which chooses owners by who answers. |
| [releases](releases.md) | Tests keep the data and the calls of each release, so that later ones stay compatible. |
| [one-format](one-format.md) | The program runs at one format, and a stopped cluster of an earlier one is migrated. |
| [freed-segments-come-back](freed-segments-come-back.md) | An upgrade rebuilt segments that a restarting rack had failed to free. The healer now remembers those, but that of 0.2.1 does not. |
| [release-check](release-check.md) | The package, the guides and the upgrade from 0.1 were tried by hand. A migrated cluster may now drop its spare etcd members. |
| [formats-that-grow](formats-that-grow.md) | Records and messages have keyed fields, old layouts are migrated as they are read, and a cluster has one format version. |
| [console](console.md) | The server renders the console, from the same code as `regrow status`. |

## How it is tested

| entry | decision |
|---|---|
| [promise-checks](promise-checks.md) | Someone who did not write the code checks what clients saw against the promises. Every run is listed. |
| [cloning-a-store](cloning-a-store.md) | Why a replaced ledger copies a peer's tables in rounds, and what that gains under load. |
| [steady-hour](steady-hour.md) | The target's writes, deletes and reads for an hour on a billion records, and the ceilings that this showed. |
| [apply-loop](apply-loop.md) | A ledger reads ahead for later entries while it runs the earlier ones. |
| [ledger-cpu](ledger-cpu.md) | Where a ledger's processor time goes, and why its tables are packed with MinLZ. |
| [pruning-by-the-clock](pruning-by-the-clock.md) | Pruning's rate no longer follows a write's latency. |
| [steady-load](steady-load.md) | What levels off in half an hour of overwrites and deletes, and the worst day on 1,200 nodes. |
| [changed-tests](changed-tests.md) | Every change to what a test demands, with a second person's verdict on it. |
| [tests-put-back](tests-put-back.md) | Tests that had been loosened have their limits and their faults again. Three limits on speed stay loose. |
| [dropped-tests](dropped-tests.md) | What became of the tests of verdicts and of the old restore. |
| [model](model.md) | A model checker tries every order of writes, repair and erasing on a small volume. |
| [races](races.md) | A proxy holds single calls, to force races without hooks in the product. |
| [simulator](simulator.md) | The healer's real core runs in a simulated cluster, and a seed replays a run exactly. |
| [virtual-time](virtual-time.md) | Tests of order, rate and timeouts run whole clusters on a virtual clock. |
| [whole-cluster-tests](whole-cluster-tests.md) | What the tests on whole clusters found, and which of them were wrong. |
| [mutation](mutation.md) | Conditions are forced false one by one, to find what the tests would not notice. |
| [suite-time](suite-time.md) | The longest tests run only with `--all`, so that the rest fit on two cores. |
| [seeds](seeds.md) | Every simulated process draws from a seed that follows from the test's name, and a seeded scheduler replays every message. New seeds are tried in a soak, outside the gate. |
| [margins](margins.md) | Simulations that fail now and then are found by repeats, and by how near they come to their limits. |
| [occasional-failures](occasional-failures.md) | New tests are repeated on their own seeds, on a starved machine. |
| [races-in-virtual-time](races-in-virtual-time.md) | The forced races have no real timers. Other sites vote when two nodes disagree on a length. |
| [steady-tests](steady-tests.md) | The race detector gets a lock around virtual timers. Unit tests and labs build their premises. |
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
| [where-the-time-goes](where-the-time-goes.md) | The table of a rack's heal at full size. In virtual time the disks are busy; on 253 starved machines they waited for the slowest. |
| [scale-test](scale-test.md) | The real roles heal a full site in virtual time, with bytes shrunk by a compiler overlay. |
| [manifests-without-seeks](manifests-without-seeks.md) | Helpers remember the fingerprints that repair has read, so that comparing them takes no access. |
| [real-machines](real-machines.md) | Runs on separate virtual machines: power cuts, scaling, capped disks and overload. |

## Superseded figures

| entry | what it holds |
|---|---|
| [baseline](baseline.md) | The first heals that ran from start to finish, at 1ae35cf. |
| [healing-speed](healing-speed.md) | How the first store and healer were tuned, up to c237af1. |
| [earlier-figures](earlier-figures.md) | Figures that once stood in the documents, with their commits. |

# Bugs

Each entry says how one bug showed, what caused it, how it was fixed, at what cost, and which test shows it. The open ones are also in the [known issues](../README.md#known-issues).

## Reviews

| entry | what was looked at |
|---|---|
| [attacks-on-0-2-1](attacks-on-0-2-1.md) | What was tried against 0.2.0 and against its fixes, what held, and the leads that are left. |
| [cost-of-0-2-1](cost-of-0-2-1.md) | Small PUTs take one more round trip, and a short heal was about a fifth slower. |
| [suspicions-settled](suspicions-settled.md) | Each suspicion, with the run that tried it or the code that rules it out. |
| [what-erases](what-erases.md) | Every place that erases, releases or overwrites, and the evidence that it acts on. |
| [restore-suspicions](restore-suspicions.md) | Faults of the restore that were suspected from reading, and what became of each. |
| [suspicions-metadata](suspicions-metadata.md) | The same for the metadata and `apply`. |
| [suspicions-repair](suspicions-repair.md) | The same for repair and the status. |
| [random-histories](random-histories.md) | Racing clients, faults, power cuts and repeated restores, held against what the clients were told. |
| [security-review](security-review.md) | Each "cannot" of the security page, tried again with stolen certificates. |
| [security-limits](security-limits.md) | Each limit that the security page admitted, held against the fault model, and its fate. |

## Lost data and wrong answers

| entry | state | what went wrong |
|---|---|---|
| [lost-revisions-are-reused](bug-lost-revisions-are-reused.md) | fixed | After the loss of every ledger, a conditional delete erased an acknowledged version that had a lost one's revision. |
| [a-read-change-is-undone](bug-a-read-change-is-undone.md) | fixed | A change that a client had read, but that was never acknowledged, was undone if every ledger was lost just then. |
| [repair-trusts-unarchived-delete](bug-repair-trusts-unarchived-delete.md) | fixed | Repair skipped a stripe on the word of a delete that the loss of the ledgers could still undo. |
| [late-suspend](bug-late-suspend.md) | fixed | A change of a bucket's settings that its client had given up could land after a later one that found nothing to change. |
| [listed-dates-tie](bug-listed-dates-tie.md) | fixed | Versions were listed with one date at the end of a second. |
| [batch-is-refused-after-deleting](bug-batch-is-refused-after-deleting.md) | fixed | A batch of deletes got 404 after it had deleted some keys. |
| [late-change-outlasts-a-no-op](bug-late-change-outlasts-a-no-op.md) | fixed | A late change outlasted a request that found its work done. |
| [private-lands-twice](bug-private-lands-twice.md) | fixed | One `regrow bucket private` could take effect twice, and so undo a later `regrow bucket public`. |
| [late-put-after-erase](bug-late-put-after-erase.md) | fixed | In a bucket with versioning, a PUT whose client had gone could land after a later write and its erasure. |
| [late-command-undoes-a-later-one](bug-late-command-undoes-a-later-one.md) | fixed | A pause, a limit, a budget, a drain, a window or a topology that had timed out could take effect after a later command that took it back. |
| [undelete-erases-null-version](bug-undelete-erases-null-version.md) | fixed | If versioning was suspended while `regrow undelete` ran, its copies erased their keys' null versions for good. |
| [undelete-undoes-client-changes](bug-undelete-undoes-client-changes.md) | fixed | `regrow undelete` put old versions over acknowledged writes and deletes, and exited with 0. |
| [undelete-overrides-client](bug-undelete-overrides-client.md) | fixed | `regrow undelete` copied an old version over a client's second delete of a key, or over its new headers. |
| [get-mixes-two-versions](bug-get-mixes-two-versions.md) | fixed | A GET or a copy could give the null version's id and ETag with the bytes of a version that had just been erased. |
| [version-at-leaves-out-rewritten](bug-version-at-leaves-out-rewritten.md) | fixed | `rclone copy --s3-version-at` left out files that had been deleted and written again within a second, and exited with 0. |
| [version-page-starts-again](bug-version-page-starts-again.md) | fixed | After a `version-id-marker` that had been erased, a listing repeated the key's newer versions. |
| [batch-empty-id-erases-null](bug-batch-empty-id-erases-null.md) | fixed | In DeleteObjects an empty `VersionId` became a plain delete. |
| [stopped-cleanup-undeletes](bug-stopped-cleanup-undeletes.md) | fixed | If `rclone backend cleanup-hidden`, which the manual advised, was interrupted, deleted objects became current again for good. |
| [erased-version-gives-false-304](bug-erased-version-gives-false-304.md) | fixed | When a key's `Last-Modified` went back, `If-Modified-Since` got 304 for changed bytes. |
| [shared-second-gives-false-304](bug-shared-second-gives-false-304.md) | fixed | Two versions in one second gave a false 304. |
| [bucket-slash-erases-versions](bug-bucket-slash-erases-versions.md) | fixed | A key for `BUCKET/` had the rights of the bucket's owner. |
| [attributes-checksum-suffix](bug-attributes-checksum-suffix.md) | fixed | GetObjectAttributes gave a composite checksum with `-PARTS` after it, so a client's comparison failed on a sound object. |
| [write-outlasts-its-key](bug-write-outlasts-its-key.md) | fixed | A PUT, copy or batch that had begun before `regrow key revoke` could commit at any time after it. |
| [late-failure-logged-as-success](bug-late-failure-logged-as-success.md) | fixed | A copy or completion whose early answer named the wrong version told its client 503, and the access log 200. |
| [late-try-on-a-hot-key](bug-late-try-on-a-hot-key.md) | fixed | On a key with several writers, a change whose client had gone could land on a later one of the same second. |
| [hot-key-conditions-starve](bug-hot-key-conditions-starve.md) | fixed | With `If-Match: *`, writers of one key starved each other, and got 503 "the catalog cannot be reached" from a sound cluster. |
| [markers-count-as-kept-versions](bug-markers-count-as-kept-versions.md) | fixed | A repeated delete let a rule erase the version that it was to keep. |
| [tls-close-is-not-heard](bug-tls-close-is-not-heard.md) | fixed | Over HTTPS, a write that was given up undid a later one. |
| [batch-drops-conditions](bug-batch-drops-conditions.md) | fixed | A batch delete dropped a misspelt condition or id, and deleted without it. |
| [amendments-bypass-rounds](bug-amendments-bypass-rounds.md) | fixed | A write that was given up undid later tags, and one client's tags starved others. |
| [limited-key-remakes-bucket](bug-limited-key-remakes-bucket.md) | fixed | A key with `--write b --read b/raw/` could delete the empty bucket and make it again, which ended uploads in `raw/` and its versioning. |
| [limited-key-sets-cors](bug-limited-key-sets-cors.md) | fixed | A limited key could change a bucket's CORS rules. |
| [pause-misses-new-site](bug-pause-misses-new-site.md) | fixed | `regrow repair pause` and `repair limit`, given for everywhere, did not hold in a site that was added later. |
| [budget-misses-new-site](bug-budget-misses-new-site.md) | fixed | `regrow repair limit RATE --links` did not hold on the links of a site that was added later. |
| [restore-forgets-pauses-and-maintenance](bug-restore-forgets-pauses-and-maintenance.md) | fixed | A restore of the map silently ended `repair pause`, `jobs pause` and all maintenance, so a stopped rack was rebuilt. |
| [thin-pack-is-never-repacked](bug-thin-pack-is-never-repacked.md) | fixed | With one delete in each `pack_after`, a pack took 18 times its live data, where 2.14 is promised. |
| [open-uploads-stop-a-bucket](bug-open-uploads-stop-a-bucket.md) | fixed | Any key that may write could open so many uploads that no gateway could add them up in time, and the bucket's writes failed. |
| [unused-parts-keep-their-room](bug-unused-parts-keep-their-room.md) | fixed | A replaced part kept its room while another part of its stripe was in use. |
| [self-copy-undoes-writes](bug-self-copy-undoes-writes.md) | fixed | A copy of an object onto itself, which is how tools change metadata, could undo an overwrite or a delete that was acknowledged while it ran. |
| [restore-stale-topology](bug-restore-stale-topology.md) | fixed | A restore run from a `pki` folder that predated some nodes never asked them, deleted the records of their objects, and exited 0. |
| [restore-no-guard-for-merges](bug-restore-no-guard-for-merges.md) | fixed | With two sites' nodes on empty folders, a merge deleted the record of every object and exited 0. |
| [merge-adopts-failed-attempt](bug-merge-adopts-failed-attempt.md) | fixed | A PUT that was under way during `restore --group` could be acknowledged with a quarter of its fragments missing, and was then lost with one more site. |
| [restore-released-pack](bug-restore-released-pack.md) | fixed | After a rollback, a restore with a newer backup dropped a multipart object of which one part had been sent twice, and released its stripe. |
| [restore-former-holder](bug-restore-former-holder.md) | fixed | Nodes whose slots had been rebuilt elsewhere came back for a restore, which then dropped 17 of 20 acknowledged objects. |
| [restore-few-copies](bug-restore-few-copies.md) | fixed | After seven disks were replaced, a restore set a small object aside, and turned a multipart one into an upload that would expire. |
| [restore-one-site-volume](bug-restore-one-site-volume.md) | fixed | After nine disks and the map were lost, a restore dropped a volume of copies as forged, and its objects gave 503 for good. |
| [recode-copies-forged-bytes](bug-recode-copies-forged-bytes.md) | fixed | One hostile node could have its forged bytes recoded onto all four sites, after which the good copies were erased, in a write-once bucket too. |
| [full-disk-erases-sound-log](bug-full-disk-erases-sound-log.md) | fixed | An etcd member took a full disk for damage and deleted its log and database, so disks that filled one after another left a group with no majority. |
| [init-replaces-authority](bug-init-replaces-authority.md) | fixed | With `pki/trust` missing, `regrow init` replaced the keys of all three authorities, after which no topology could be signed and no certificate renewed. |
| [folder-away](bug-folder-away.md) | fixed | Fragments that were read while a node's folder was moved or unmounted were taken for lost, and erased once it was back. |
| [unmounted-disk-is-replaced](bug-unmounted-disk-is-replaced.md) | fixed | A node whose disk was unmounted built a new store on the system's disk and acknowledged writes there, while the status said healthy. |
| [put-of-unstated-length](bug-put-of-unstated-length.md) | fixed | A hand-made PUT with no length, or with framing or a hash that did not fit its body, got 200 and replaced the object with an empty or garbled one. |
| [quoted-star-overwrites](bug-quoted-star-overwrites.md) | fixed | A PUT with `If-None-Match: "*"`, or with that header on a second line, overwrote the object that it was meant to protect. |
| [listing-mangles-keys](bug-listing-mangles-keys.md) | fixed | A listing without `encoding-type=url` gave a wrong name for a key with a control character, and could then skip many ordinary keys with no error. |
| [merge-refused-put-lands](bug-merge-refused-put-lands.md) | fixed | A PUT, part or completion that was under way during `restore --group` got 400 `InvalidRequest`, which no client retries, and was current all the same. |
| [rotten-revision](bug-rotten-revision.md) | fixed | A bit that flipped in a revision number in one running etcd member let that member alone apply a write and acknowledge it, after which the whole group was fenced. Also known as `flipped_revision`. |
| [part-numbers-disagree](bug-part-numbers-disagree.md) | fixed | For an upload with gaps in its part numbers, a client that followed GetObjectAttributes read another part's bytes. |
| [complete-blames-repeated-part](bug-complete-blames-repeated-part.md) | fixed | If a second copy of a part arrived while its upload was being completed, the completion got 400 `InvalidPart`, and clients then gave up the whole upload. |
| [not-modified-says-xml](bug-not-modified-says-xml.md) | fixed | A 304 carried `Content-Type: application/xml`, which a cache in front of the archive may copy onto the image that it keeps. |
| [restore-empties-unstamped-group](bug-restore-empties-unstamped-group.md) | fixed | If one key of a catalog group, its stamp, had been deleted, a restore took the group for empty and erased all its records, with the S3 keys. |
| [foreign-disk](bug-foreign-disk.md) | fixed | A node started on a disk from another cluster with the same cluster and node names. It took that cluster's fragments for garbage, and mixed its own in. |
| [restore-half-written-copy](bug-restore-half-written-copy.md) | fixed | If a recoder had died in the middle of a copy, a restore pointed the record at that copy, and the whole original was then erased. |
| [member-ahead-is-erased](bug-member-ahead-is-erased.md) | fixed | When three members of a group were started on old copies, the other two erased their newer databases and kept no copy. |
| [closed-request-lands](bug-closed-request-lands.md) | fixed | A gateway that woke from a stall ran the writes and deletes whose clients had hung up long before, and so undid later writes. |
| [remade-bucket-is-public](bug-remade-bucket-is-public.md) | fixed | If a public bucket was deleted and made again, other gateways gave the new bucket's objects to anyone for up to a second. |
| [stale-quota-refuses](bug-stale-quota-refuses.md) | fixed | Writes that reached a gateway together got 403 `QuotaExceeded` from a bucket that had been full once, and was long since empty. |
| [last-modified-goes-back](bug-last-modified-goes-back.md) | fixed | A write whose commit was held up replaced a later one under an earlier `Last-Modified`, so `If-Modified-Since` got 304 for replaced bytes, for good. |
| [small-false-refusals](bug-small-false-refusals.md) | fixed | A batch delete ignored `If-Match` and could delete the wrong key, a copy ignored a date as Java writes it, and four kinds of correct request got a 4xx. |
| [fault-is-blamed-on-client](bug-fault-is-blamed-on-client.md) | fixed | A cut link, a lost verdict or a gateway's own stall could give a correct client a 4xx, which clients do not try again. |
| [late-part-replaces-a-later-one](bug-late-part-replaces-a-later-one.md) | fixed | An UploadPart whose client had hung up could replace a later part of its number, so that the completion got `InvalidPart`. |
| [date-before-deleted-version](bug-date-before-deleted-version.md) | fixed | If a key was written and deleted while another PUT of it was committing, that PUT could be dated before the deleted version, or land although its client had hung up. |
| [remade-bucket-keeps-cors](bug-remade-bucket-keeps-cors.md) | fixed | For about a second after a bucket was deleted and made again, other gateways still applied the old one's CORS rules. |
| [unsent-header-holds-downloads](bug-unsent-header-holds-downloads.md) | fixed | A GET whose header waited for its client held shared download memory without a slow client's seat. |
| [sdk-false-refusals](bug-sdk-false-refusals.md) | fixed | A copy took a `+` in its source for a plus, and three kinds of correct request from Go SDKs failed. |
| [answers-exceed-gateway-memory](bug-answers-exceed-gateway-memory.md) | fixed | Idle or slow connections kept large XML answers, so a narrow key could take a gateway past its memory. |
| [repeated-completion-gets-503](bug-repeated-completion-gets-503.md) | fixed | A repeated completion got a false 503 if its key was changed at that moment. |
| [listing-prefix-is-not-encoded](bug-listing-prefix-is-not-encoded.md) | fixed | ListObjects left its `Prefix` unencoded, so a client that decodes it could skip all pages but the first. |
| [remade-buckets-fill-the-disks](bug-remade-buckets-fill-the-disks.md) | fixed | A key could fill the disks with verdicts by deleting its bucket and making it again, whatever its quota. |
| [repeats-pass-head-limit](bug-repeats-pass-head-limit.md) | fixed | Repeats of `Content-Length` did not count towards the 16 KiB of a request's head. |
| [upload-ignores-checksum](bug-upload-ignores-checksum.md) | fixed | CreateMultipartUpload took a checksum's value, and never verified it. |
| [empty-header-is-ignored](bug-empty-header-is-ignored.md) | fixed | A copy from an empty source got 200, and emptied its destination. |
| [import-infers-progress](bug-import-infers-progress.md) | fixed | A later import undid deletes, and missed later locks, tags and versions, all with exit 0. |
| [import-loses-dates](bug-import-loses-dates.md) | fixed | An import took its own aborted uploads for deletes, and gave objects a recent date in silence. |
| [import-guesses-at-answers](bug-import-guesses-at-answers.md) | fixed | An import took odd answers for "no locks", skipped keys of an older Ceph, and refused sound sources. |
| [import-drops-clients-tags](bug-import-drops-clients-tags.md) | fixed | Without versioning, a later import erased a client's tags with the object that it replaced. |
| [import-puts-back-what-both-sides-had](bug-import-puts-back-what-both-sides-had.md) | fixed | A later import put back a tag or hold that both stores had, and a client took off. |
| [narrow-node-delays-a-later-write](bug-narrow-node-delays-a-later-write.md) | open | A node with a narrow port can hold up a PUT well after the fault began. |
| [import-hangs](bug-import-hangs.md) | fixed | An import waited for an hour if its gateway froze in the middle of an object. |
| [absent-spare-called-lost](bug-absent-spare-called-lost.md) | fixed | Objects were called unreadable while the nodes with their spares were only absent. |
| [spares-in-one-rack](bug-spares-in-one-rack.md) | fixed | Spares that shared a rack counted as ready, although a rack and a node beside a lost site took every object. |
| [spares-fall-behind](bug-spares-fall-behind.md) | fixed | Spares were made more slowly than clients wrote, since a batch that waited also rested longer. |

## After a restore of the metadata

| entry | state | what went wrong |
|---|---|---|
| [restore-group-conditional](bug-restore-group-conditional.md) | fixed | `restore --group` on a sound group replaced an acknowledged object by a write whose condition had failed. |
| [restore-write-once-version](bug-restore-write-once-version.md) | fixed | After the loss of a group, a write-once key had a refused or an older version, for good. |
| [restore-picks-wrong-write](bug-restore-picks-wrong-write.md) | fixed | After a restore, a refused or overwritten write was current, and the acknowledged one was set aside. |
| [restore-earlier-bucket](bug-restore-earlier-bucket.md) | fixed | After a restore, anyone could read the deleted objects of a private bucket whose name had gone to a public one. |
| [restore-clock-order](bug-restore-clock-order.md) | fixed | With one gateway 3 s ahead, a restore made the earlier of two acknowledged writes current. |
| [restore-group-ended-uploads](bug-restore-group-ended-uploads.md) | fixed | `restore --group` on a sound group brought back deleted buckets and aborted uploads, and made a refused completion an object that nobody could delete. |
| [restore-deleted-key-returns](bug-restore-deleted-key-returns.md) | fixed | A write whose gateway had died before its commit became current in a restore, although the key had since been written again and deleted. |
| [restore-freed-from-backup](bug-restore-freed-from-backup.md) | fixed | A small object that was in the backup, and had been deleted and freed while one of its nodes was off, was current again after a restore. |
| [deletes-return](bug-deletes-return.md) | fixed | After a restore, objects and buckets that had been deleted since the backup or the copy were back, and aborted uploads were open again. |
| [unnoticed-rollback](bug-unnoticed-rollback.md) | fixed | If a catalog group went back by a second or two and the gateways were restarted, acknowledged objects gave 404 and the status stayed healthy. |
| [unremembered-write](bug-unremembered-write.md) | fixed | A rollback of a second or two went unnoticed, even by the gateway that had acknowledged the lost change, if that was to a bucket or its first answer had been lost. |
| [restore-passes-quota](bug-restore-passes-quota.md) | fixed | An erased catalog group that had been over about 77% of its quota could not be restored. |
| [dead-nodes-stop-a-restore](bug-dead-nodes-stop-a-restore.md) | fixed | With three nodes down and one deleted object half freed, a restore went on only with `--accept-loss`. |
| [first-write-stops-a-restore](bug-first-write-stops-a-restore.md) | fixed | If a volume's first write was cut short and a site was out, a restore or a re-forming went on only with `--accept-loss`. |
| [restore-names-deleted-object](bug-restore-names-deleted-object.md) | fixed | After a restore, `unreferenced-objects` named a deleted multipart object, and advised another restore. |
| [restore-foreign-backup](bug-restore-foreign-backup.md) | fixed | A restore took the volumes and the S3 keys of a backup that an earlier cluster of the same name had made. |
| [set-aside-of-erased-stripes](bug-set-aside-of-erased-stripes.md) | fixed | `restore --group` could put garbage of a write-once bucket into `regrow-set-aside` while the healers were erasing it, and the status then called those objects unreadable until they were deleted. |
| [set-aside-version-returns](bug-set-aside-version-returns.md) | fixed | If a catalog group was lost twice, and the second restore had no backup from after the first, a deleted or refused version that the first had put in `regrow-set-aside` could become current under its old key. |
| [delete-outlasts-a-later-put](bug-delete-outlasts-a-later-put.md) | fixed | If a key was deleted while a PUT of it was under way, and the catalog was lost with no recent backup just when only the delete's verdict was left, a restore put the acknowledged object in `regrow-set-aside`. |
| [one-site-keeps-a-deleted-object](bug-one-site-keeps-a-deleted-object.md) | fixed | With three sites, of which one had freed nothing for days and another was silent, a restore brought a deleted small object back. |
| [verdict-outlasts-the-next](bug-verdict-outlasts-the-next.md) | fixed | If two PUTs of a key had overlapped, and only the earlier one's verdict was left, a restore with no recent backup set the later one aside. |
| [restore-forgets-empty-bucket](bug-restore-forgets-empty-bucket.md) | fixed | A restore did not bring back a bucket or a multipart upload that was made in the lost time and held nothing yet. No object was lost, and clients got `NoSuchBucket` or `NoSuchUpload` until they made it again. |
| [backup-straddles-bucket](bug-backup-straddles-bucket.md) | fixed | If a bucket was deleted and made again while a backup ran, a restore from that backup put the new bucket's objects in `regrow-set-aside`. |
| [restore-reopens-completed-upload](bug-restore-reopens-completed-upload.md) | fixed | An upload that was open in the backup, and whose object had since been completed, deleted and freed, was open again after a restore, and could be completed a second time. |
| [restore-spoils-open-upload](bug-restore-spoils-open-upload.md) | fixed | After a restore, a key that may only add got 403 for an upload that it had begun in the lost time, and a completion that named a part of no bytes got `InvalidPart`. |
| [stale-bucket-copy-opens-write-once](bug-stale-bucket-copy-opens-write-once.md) | fixed | If a group was started on copies from before an earlier restore, and restored, it could keep its old record of a bucket, so that write-once objects could be overwritten and deleted. |
| [restore-keeps-old-bucket-life](bug-restore-keeps-old-bucket-life.md) | fixed | If the first catalog group went back to before a bucket was deleted and made again, a restore with a later backup kept the deleted bucket's record, and the next restore set aside what had been written since. |
| [deleted-buckets-upload-returns](bug-deleted-buckets-upload-returns.md) | fixed | After two restores with a backup between them, an upload that was open when its bucket was deleted could be listed and completed in a later bucket of that name, whose owner then read its bytes. |
| [cut-completion-spoils-upload](bug-cut-completion-spoils-upload.md) | fixed | If a gateway died while completing an upload that was begun in the lost time, a restore could leave that upload without its owner, or drop it with its parts. |
| [deletes-stop-a-restore](bug-deletes-stop-a-restore.md) | fixed | If over half of a backup's objects had been deleted or replaced since, the restore opened nothing without `--accept-loss`. |
| [audit-misses-verdict](bug-audit-misses-verdict.md) | fixed | If a node lacked a verdict without knowing it, nothing gave it one, and later repairs in that site skipped the verdict. |
| [full-archive-takes-uploads](bug-full-archive-takes-uploads.md) | fixed | A full archive still took new uploads, empty parts and buckets, whose verdicts went into the room that is kept for those of deletes. |
| [restore-drops-part-checksums](bug-restore-drops-part-checksums.md) | fixed | A part, or an object with no verdict, came back from a restore without its checksum. A completion that named the part's got `InvalidPart`. |
| [repeat-in-crowded-group](bug-repeat-in-crowded-group.md) | fixed | In a catalog group that is over 90% full, a repeated delete was acknowledged with no verdict, so a restore could undo it if the first one's gateway had died. |
| [crowded-delete-loses-to-lost-put](bug-crowded-delete-loses-to-lost-put.md) | fixed | A restore could undo a delete of an absent key in a catalog group that is over 90% full, above all after a rollback that nobody had noticed. |
| [backup-of-lost-history](bug-backup-of-lost-history.md) | fixed | If a catalog group went back to before its backup, took changes and was then erased, a restore from that backup undid those changes. |
| [refused-put-returns](bug-refused-put-returns.md) | fixed | A PUT that got `SlowDown` or 499 while it was at the disks could become current in a restore, also over an acknowledged object. |
| [restore-believes-forged-volume](bug-restore-believes-forged-volume.md) | fixed | With a healer's certificate, a thief could forge where a volume lies, so that the next restore dropped its objects. |
| [refused-delete-told-to-delete](bug-refused-delete-told-to-delete.md) | fixed | The 503 of a delete whose verdict found no room advised deleting objects. |
| [restore-moves-dates](bug-restore-moves-dates.md) | fixed | An object that neither a backup nor a verdict has comes back from a restore dated when its write began. |
| [restore-drops-old-checksums](bug-restore-drops-old-checksums.md) | fixed | An object that 0.1.0 wrote after the last backup comes back from a restore without its checksum. |
| [writers-pass-a-tiny-quota](bug-writers-pass-a-tiny-quota.md) | fixed | With an etcd quota of a few MiB, fast writers filled a catalog group, and deletes then got 503. |
| [refused-part-of-dead-owner](bug-refused-part-of-dead-owner.md) | fixed | A refused part could still return in a restore if the gateway that packed it died. |
| [second-rack-crosses](bug-second-rack-crosses.md) | fixed | A second rack that died before rebalancing sent repair between sites. |
| [misdated-backup](bug-misdated-backup.md) | fixed | A backup from a machine whose clock was over an hour ahead, with no gateway to tell the time, made a restore undo later deletes. |
| [forged-volume-hides-lost-time](bug-forged-volume-hides-lost-time.md) | fixed | If a catalog group had lost changes, a stolen healer's certificate could hide them from its restore by forging where volumes lie. |
| [forged-volume-that-is-written-to](bug-forged-volume-that-is-written-to.md) | fixed | A thief that forged a volume's nodes, and let clients write to them, had a restore drop the volume's earlier objects. |
| [backups-copy-set-aside](bug-backups-copy-set-aside.md) | fixed | A merge with a backup set a recoded object aside, if an earlier merge had done so with its old copy. |
| [slow-clock-behind-a-backup](bug-slow-clock-behind-a-backup.md) | fixed | If a group went back within seconds of a backup, a restore from that could undo a change that a slow clock had dated before it. |
| [second-restore-drops-keys](bug-second-restore-drops-keys.md) | fixed | A restore that was run again dropped keys whose last PUT had got no answer, with their acknowledged versions. |
| [ended-upload-returns](bug-ended-upload-returns.md) | fixed | An upload whose completion had got no verdict, and whose object had been deleted, came back open and empty from a restore. |
| [torn-write-displaces](bug-torn-write-displaces.md) | fixed | A restore let a PUT that had not reached all its nodes replace an acknowledged one. The loss of one site then gave 503. |
| [old-nodes-outlast-deletes](bug-old-nodes-outlast-deletes.md) | fixed | If most of an emptied volume's former holders are started for a restore, it stops, or with a lost map brings deleted objects back. |
| [unstarted-nodes-stop-service](bug-unstarted-nodes-stop-service.md) | fixed | If over half of the nodes in the topology were yet to be installed, or long dead, a restarted gateway gave 503, nothing was freed, and a new healer repaired nothing. |
| [drain-on-unequal-disks](bug-drain-on-unequal-disks.md) | fixed | With a few large disks among barely enough nodes, `drain` and `apply` accepted a change that filled the small ones, so that every write got 507. |
| [apply-accepts-outage](bug-apply-accepts-outage.md) | fixed | `apply` accepted a wider code together with its nodes, a quota below what a group holds, and wrong proxies for one site after another. Each stopped writes. |
| [apply-removes-new-holder](bug-apply-removes-new-holder.md) | fixed | A node that got its first slot between `apply`'s last review and its change was removed with it. |
| [removed-name-returns](bug-removed-name-returns.md) | fixed | From a copy of `pki` that never had its certificate, `apply` accepted a name that had been removed, so that a revoked certificate worked again. |
| [key-commands-miss-new-members](bug-key-commands-miss-new-members.md) | fixed | If a catalog group's members had all been replaced since `pki/trust` was copied, `regrow key revoke` and its like failed. |
| [check-without-map](bug-check-without-map.md) | fixed | With the map erased, `regrow check` called every object unreadable. |
| [restore-takes-unmapped-write](bug-restore-takes-unmapped-write.md) | fixed | After a restore of the map, a later restore could give a key a PUT that had got 503, in a volume that the map lacks, and set its acknowledged version aside. |
| [old-apply-drops-removed-names](bug-old-apply-drops-removed-names.md) | fixed | If 0.1.0's `regrow apply` is used after 0.1.1's has removed a process, it drops the list of removed names. A copy of `pki` that never had that certificate then accepts the name again, and a stolen certificate would work. |
| [restore-disowns-absent-site](bug-restore-disowns-absent-site.md) | fixed | If the cluster map was restored while a site's nodes were off, and no backup had their volumes, the site's fragments were rebuilt over the links when it returned, although it still had them. |
| [partial-stripe-stops-a-restore](bug-partial-stripe-stops-a-restore.md) | fixed | After the loss of the map, a restore asked for `--accept-loss` if the first stripe of a volume was half freed or half written, although nothing was lost. |
| [restore-takes-foreign-disks](bug-restore-takes-foreign-disks.md) | fixed | If disks of a pilot with the same cluster file and `pki` were running during a restore of all the metadata, its small objects became current, and one such disk could spoil the layout of a volume. |
| [unread-write-once-stripe](bug-unread-write-once-stripe.md) | fixed | If the label of a write-once stripe that was about to be erased could not be read, the status counted the stripe and raised no warning. |
| [restore-wrong-third-site](bug-restore-wrong-third-site.md) | fixed | If the map was restored while a site was silent, a volume of three sites that no backup knew could be given to the fourth, which then rebuilt a third of it over the links. |
| [earlier-part-returns](bug-earlier-part-returns.md) | fixed | If a part was sent again through a gateway whose clock was a little behind, a restore gave the open upload the earlier one, and its completion got `InvalidPart`. |
| [twins-are-called-lost](bug-twins-are-called-lost.md) | fixed | After an accepted loss, the status called live write-once objects lost. |
| [two-histories](bug-two-histories.md) | fixed | If a group went back and took changes before that was noticed, a restore could undo those in favour of earlier ones that had been lost. |
| [one-token-revives-a-key](bug-one-token-revives-a-key.md) | fixed | A node or a healer that had been taken over could make an S3 key that was revoked since the backup work again after a restore. |
| [forged-token-revives-a-key](bug-forged-token-revives-a-key.md) | fixed | A thief with a healer's certificate who kept forging tokens could make a revoked S3 key work again after a restore. |
| [slow-put-set-aside](bug-slow-put-set-aside.md) | fixed | A PUT that took over five hours, and was acknowledged in the time that a rollback lost, gave 404 after the restore. |
| [restore-believes-one-node](bug-restore-believes-one-node.md) | fixed | A node that had been taken over could have a restore release acknowledged objects, or record other bytes as theirs. |
| [cut-off-site-believes-rollback](bug-cut-off-site-believes-rollback.md) | fixed | A site that was cut off for all the time that a rollback lost answered `NoSuchKey` for the lost writes. |
| [merge-sets-aside-freed-object](bug-merge-sets-aside-freed-object.md) | fixed | After a rollback that nobody noticed, `regrow restore --group` can set aside a deleted object, which the status then reports as unreadable. Nothing is lost. |
| [gap-outlasts-restore](bug-gap-outlasts-restore.md) | fixed | After a rollback and its restore, the status can report a deleted object's stripe as lost, until `dead_after` has passed or the healers restart. Nothing is lost. |
| [slow-site-fails-writes](bug-slow-site-fails-writes.md) | fixed | On ledgers, writes failed with 503 while all of one site's nodes answered 5 s late. |
| [wrong-archive-key](bug-wrong-archive-key.md) | fixed | One ledger with a wrong archive key could make the whole log on the nodes unreadable. |
| [healer-fences-ledgers](bug-healer-fences-ledgers.md) | fixed | A healer's certificate could close the ledgers' catalog for good. |
| [dying-gateways-raise-the-bill](bug-dying-gateways-raise-the-bill.md) | fixed | Gateways that kept dying made a site's rebuild dearer than promise 5 allows. |
| [status-omits-repairs-calls](bug-status-omits-repairs-calls.md) | open | The status counts repair's pieces, but not its questions. |
| [bad-stripe-stops-a-move](bug-bad-stripe-stops-a-move.md) | fixed | One stripe that could not be rebuilt kept its volume from moving to another site. |
| [donors-objects-called-unreadable](bug-donors-objects-called-unreadable.md) | fixed | The status advised deleting objects whose last fragments were on a drained site. |
| [donor-among-four-sites-is-removed](bug-donor-among-four-sites-is-removed.md) | fixed | With four sites, a node that had last fragments could be removed. |
| [deletes-move-shares](bug-deletes-move-shares.md) | fixed | After many deletes, sites kept asking for each other's shares. |
| [woken-gateway-passes-budget](bug-woken-gateway-passes-budget.md) | fixed | A gateway that woke from a pause passed its links' budget. |
| [gateway-refuses-then-hangs](bug-gateway-refuses-then-hangs.md) | fixed | Repair waited for a gateway that refused a poll and then hung. |
| [restarting-targets-raise-the-bill](bug-restarting-targets-raise-the-bill.md) | fixed | Nodes that restarted in a site that was rebuilt had some stripes cross twice. |
| [restore-drops-end-of-log](bug-restore-drops-end-of-log.md) | fixed | With twelve disks not mounted, a restore left out the log's end, and undid acknowledged changes. |
| [restore-stops-for-dead-data](bug-restore-stops-for-dead-data.md) | fixed | A restore demanded `--accept-loss` within the tolerances, for a dead stripe or for nodes that held nothing. |
| [search-undoes-old-deletes](bug-search-undoes-old-deletes.md) | fixed | After a migration, the search for lost objects undid deletes that 0.1.0 had acknowledged. |
| [search-undoes-deletes-after-backup](bug-search-undoes-deletes-after-backup.md) | fixed | After `migrate FILE`, the search undid deletes from before the backup. |
| [search-undoes-packed-deletes](bug-search-undoes-packed-deletes.md) | fixed | After `migrate FILE`, the search brought back deleted objects that had shared a stripe. |
| [search-sets-aside-packed](bug-search-sets-aside-packed.md) | fixed | In a sound cluster, the search set aside every packed write-once object. |
| [search-gives-key-to-replaced-bytes](bug-search-gives-key-to-replaced-bytes.md) | fixed | The search gave a key to replaced bytes while the later write was out of reach. |
| [killed-search-leaves-object-without-parts](bug-killed-search-leaves-object-without-parts.md) | fixed | Pruning and a kill could leave a large object that was found without its references. |
| [neighbours-delete-sets-object-aside](bug-neighbours-delete-sets-object-aside.md) | fixed | In a cluster that deleted steadily, most lost objects came back under other names. |
| [object-without-reference-is-set-aside](bug-object-without-reference-is-set-aside.md) | fixed | An old object that has lost its reference too may come back under another name. |
| [long-stall-looks-like-loss](bug-long-stall-looks-like-loss.md) | fixed | The status called objects unreadable whose nodes were only frozen. |
| [long-absence-looks-like-loss](bug-long-absence-looks-like-loss.md) | fixed | A site that was away for over a day called deleted objects lost. |
| [lost-site-has-no-problem](bug-lost-site-has-no-problem.md) | fixed | A lost site had no problem of its own in the status's JSON. |
| [cached-reads-hide-a-hung-disk](bug-cached-reads-hide-a-hung-disk.md) | fixed | Reads from the page cache can hide a hung disk for a minute. |
| [other-calls-hide-a-hung-one](bug-other-calls-hide-a-hung-one.md) | fixed | A disk that still read could hide a hung write for a minute. |
| [writes-hide-a-hung-read](bug-writes-hide-a-hung-read.md) | fixed | A disk that still writes and reads hides one hung read for a minute. |
| [first-read-waits-for-late-nodes](bug-first-read-waits-for-late-nodes.md) | open | The first read waits for a site whose nodes have just turned late. |
| [new-leader-pays-twice](bug-new-leader-pays-twice.md) | fixed | A restart of the leading healer makes a site's rebuild send more than its plan. |
| [site-is-rebuilt-piecemeal](bug-site-is-rebuilt-piecemeal.md) | fixed | A site whose empty nodes started one by one cost more than its plan. |
| [removed-gateway-leaves-no-gap](bug-removed-gateway-leaves-no-gap.md) | fixed | A search of the access log did not say that a removed gateway's entries are missing. |
| [lost-object-in-a-pack-is-unnamed](bug-lost-object-in-a-pack-is-unnamed.md) | fixed | The status named a lost object only once no other was left in its stripe. |
| [unpacked-lost-object-is-unnamed](bug-unpacked-lost-object-is-unnamed.md) | fixed | The status does not name an unpacked object that lost its record and its reference. |
| [loss-after-a-backup-is-unnamed](bug-loss-after-a-backup-is-unnamed.md) | fixed | The status may not name a lost small object from before a backup. |
| [backup-loses-packed-objects](bug-backup-loses-packed-objects.md) | fixed | After `migrate FILE`, objects that were packed since the backup could not be read. |
| [migrate-takes-foreign-backup](bug-migrate-takes-foreign-backup.md) | fixed | `migrate FILE` loaded the backup of an earlier cluster of the same name. |
| [backup-is-not-loaded-over-a-broken-log](bug-backup-is-not-loaded-over-a-broken-log.md) | fixed | If the nodes had only the end of the log, `migrate FILE` loaded nothing, and the catalog stayed closed. |
| [quarantine-outlives-a-move](bug-quarantine-outlives-a-move.md) | fixed | A site that gave up its share of a volume kept that volume's stripes in its quarantine for good. |
| [backup-reopens-completed-upload](bug-backup-reopens-completed-upload.md) | fixed | An upload that was completed during a backup was loaded both as an object and as open. |
| [search-takes-a-live-reference](bug-search-takes-a-live-reference.md) | fixed | `restore --lost-objects` could have a live object erased. |
| [lost-records-stay-lost](bug-lost-records-stay-lost.md) | fixed | On ledgers, an object whose record was lost or forged is named, but nothing brings it back. |
| [sequencer-goes-back](bug-sequencer-goes-back.md) | fixed | When one backup was loaded twice, later events of a key got lower sequencers than earlier ones. |
| [refused-events-delay-others](bug-refused-events-delay-others.md) | fixed | Events that a receiver always refuses delayed all later ones. |

## With a stolen key or certificate

| entry | state | what went wrong |
|---|---|---|
| [healer-erases-other-sites](bug-healer-erases-other-sites.md) | fixed | Whoever had one healer's certificate could have every site erase the stored objects of ordinary buckets in seconds, with no warning. |
| [healer-rewrites-parts](bug-healer-rewrites-parts.md) | fixed | With the embedded etcd, one healer's certificate could point a multipart object's parts at other bytes, or delete them, in a write-once bucket too. |
| [healer-hides-write-once-warning](bug-healer-hides-write-once-warning.md) | fixed | Someone who had taken over one healer could have every site erase write-once objects after the grace period, with no warning in the status. |
| [restore-paged-parts](bug-restore-paged-parts.md) | fixed | If the part records of an object of over 256 parts had been deleted, `restore --group` counted it as kept and left it unreadable. |
| [removed-certificate](bug-removed-certificate.md) | fixed | A gateway that had been taken out of the topology could read every S3 secret and change all metadata until its certificate ran out. |
| [healer-pauses-for-good](bug-healer-pauses-for-good.md) | fixed | A healer could pause another site's repair under a misspelt key, which `repair resume` did not delete. |
| [removed-member-still-votes](bug-removed-member-still-votes.md) | fixed | An etcd member that `apply` had removed could read new S3 secrets and delete objects until its successor was started. |
| [write-once-undone](bug-write-once-undone.md) | fixed | A key could delete an empty write-once bucket and make it again as an ordinary one, with no warning. |
| [deletes-fill-group](bug-deletes-fill-group.md) | fixed | A key could fill the last tenth of a crowded catalog group by deleting objects that never existed, after which it could not be revoked and nothing could be deleted. |
| [verdicts-fill-the-disks](bug-verdicts-fill-the-disks.md) | fixed | A key whose bucket has a quota could still fill the disks, with deletes of absent keys or with overwrites. |
| [slow-uploads-starve-others](bug-slow-uploads-starve-others.md) | fixed | A hundred slow uploads by one key blocked all other uploads at that gateway, with no error, for as long as they lasted. |
| [several-slow-keys](bug-several-slow-keys.md) | fixed | Four keys that all uploaded slowly, or two at the least `gateway_memory`, held all of a gateway's memory for uploads, and every other key got `SlowDown` for as long as that lasted. |
| [xml-bodies-exceed-gateway-memory](bug-xml-bodies-exceed-gateway-memory.md) | fixed | A key that may only add could run a gateway out of memory with a few hundred requests of XML. |
| [unsent-questions-stop-writes](bug-unsent-questions-stop-writes.md) | fixed | Whoever had a node's or the console's certificate could stop all large writes, under a healthy status, by announcing questions and never sending them. |
| [stolen-node-vetoes-removal](bug-stolen-node-vetoes-removal.md) | fixed | A thief with a node's certificate could have `regrow apply --abandon` refused, by claiming to run an earlier release. |
| [node-blinds-status](bug-node-blinds-status.md) | fixed | A node that had been taken over could make `regrow status`, the console and the alerts fail for the whole cluster. |
| [hostile-node-wrong-bytes](bug-hostile-node-wrong-bytes.md) | fixed | A node that had been taken over could change its own fragment so that the checksums still matched, and a GET of a range then returned other bytes as a success. |
| [new-key-shares-band](bug-new-key-shares-band.md) | fixed | One time in 59, after the first S3 key was replaced, what had been stored before could not be read while a site was out. |
| [old-stripes-exceed-promise-5](bug-old-stripes-exceed-promise-5.md) | fixed | The repair of stripes that 0.1.0 wrote, if they were under about 1 MB and needed another site's help, sent more between sites than promise 5 allows. |
| [old-stripes-have-no-proofs](bug-old-stripes-have-no-proofs.md) | fixed | In stripes that 0.1.0 wrote, a hostile node could make junk with a fragment's true digest, and repair then carried it into another site, after which a range could be read wrong. |
| [junk-matches-digest](bug-junk-matches-digest.md) | fixed | One hostile node could make junk with a fragment's true digest, and repair then carried it into another site. |
| [made-up-stripes-fill-catalog](bug-made-up-stripes-fill-catalog.md) | fixed | A node that had been taken over could have repair write any number of tombstones, by listing stripes that nobody wrote. |
| [only-witness-is-believed](bug-only-witness-is-believed.md) | fixed | If one hostile node was a stripe's only holder outside one honest site, it could have that site left out of a repair, and its own junk copied. |
| [node-falsifies-totals](bug-node-falsifies-totals.md) | fixed | A node that had been taken over could raise or lower every total of repair, the bytes between sites and their bill included, and the cluster map kept that for good. |
| [repair-exports-forged-bytes](bug-repair-exports-forged-bytes.md) | fixed | When a site had lost all its copies of a small object, repair could fill it with one hostile node's junk, which then outlived that node. |
| [malformed-manifest-stops-repair](bug-malformed-manifest-stops-repair.md) | fixed | A node that had been taken over could stop a volume's repair for ever with a wrong part size in its own manifest. |
| [healer-lifts-tombstone](bug-healer-lifts-tombstone.md) | fixed | Whoever had one healer's certificate could have the stripes of a write that was under way freed in every site, and then let the write commit, so that the object could not be read. |
| [healer-writes-others-records](bug-healer-writes-others-records.md) | fixed | With one healer's certificate, a thief could end every site's quarantine at once, or have a later restore set current objects aside. |
| [forged-swap-erases](bug-forged-swap-erases.md) | fixed | With one healer's certificate, a thief could have every site drop the fragments of a write that was then acknowledged, or both copies of a stored slot, by saying in the cluster map that slots had moved. |
| [forged-swap-erases-verdicts](bug-forged-swap-erases-verdicts.md) | fixed | With one healer's certificate, a thief could have every site drop its verdicts, with no warning, so that a later restore could bring back a deleted object. |
| [endless-list-holds-up-repair](bug-endless-list-holds-up-repair.md) | fixed | A node that had been taken over could stop the repair of its volumes in every site, and its site's audit, with a list that never ends. |
| [forged-moves-hide-lost-objects](bug-forged-moves-hide-lost-objects.md) | fixed | A healer's certificate could keep the warning about an object that the catalog had lost from being raised, by forging moves of its slots. |
| [forged-date-undoes-deletes](bug-forged-date-undoes-deletes.md) | fixed | After a healer's certificate had dated one token ahead, the restore of a group that had gone back brought deleted objects back. |
| [returning-node-stops-erasing](bug-returning-node-stops-erasing.md) | fixed | After many moves in one volume, a former holder's copy raised a false `unreferenced-data`, and the erasing stopped. |
| [long-outage-calls-locked-deletes-lost](bug-long-outage-calls-locked-deletes-lost.md) | fixed | A site that was out for over a day called a locked bucket's lawful deletes lost. |
| [removed-healer-leads](bug-removed-healer-leads.md) | fixed | A stolen healer could leave its site without a leader for good, even after it had been removed. |
| [log-hides-lost-pack](bug-log-hides-lost-pack.md) | fixed | The release of one part could pass for the delete of a stripe that it shared, if the catalog then lost the object. |
| [backdated-tokens](bug-backdated-tokens.md) | fixed | A stolen healer that turned verdicts off and backdated a group's tokens had a restore repeat an old delete. |
| [healer-lifts-fence](bug-healer-lifts-fence.md) | fixed | A healer's certificate could delete a group's fence, revoke any lease, and rewrite other sites' parts of the map. |
| [write-once-pieces-unwarned](bug-write-once-pieces-unwarned.md) | fixed | A gateway's certificate could take a write-once object's key away, and have all its stripes but the last erased with no warning. |
| [junk-passes-the-check](bug-junk-passes-the-check.md) | fixed | Junk that a hostile node had stored with a manifest to match passed `regrow check --read`. |
| [write-once-replaced-unwarned](bug-write-once-replaced-unwarned.md) | fixed | A gateway's certificate could point a write-once key at other bytes. The true ones went after the grace period, with no warning. |
| [healer-stops-writes](bug-healer-stops-writes.md) | fixed | A healer's certificate could stop any site's writes, by the fence, by tombstones or by spoiling volumes. |
| [healer-calls-its-site-full](bug-healer-calls-its-site-full.md) | fixed | A healer that called its site full had every site refuse writes. |
| [healer-calls-a-nearly-full-site-full](bug-healer-calls-a-nearly-full-site-full.md) | fixed | A healer that called a nearly full site full stopped all writes. |
| [worker-passes-on-old-junk](bug-worker-passes-on-old-junk.md) | fixed | In a repair over the links, a worker could pass on junk for a stripe of 0.1.0. |
| [old-junk-is-rebuilt-within-a-site](bug-old-junk-is-rebuilt-within-a-site.md) | fixed | Within a site, repair took junk that had the true digest of a stripe of 0.1.0. |
| [worker-is-believed](bug-worker-is-believed.md) | fixed | A node could call a repair done that was not. |
| [healer-voids-other-sites-repairs](bug-healer-voids-other-sites-repairs.md) | fixed | A healer that kept moving its own slots held up other sites' repairs. |
| [healer-stops-packing](bug-healer-stops-packing.md) | fixed | A healer that closed every volume stopped all packing. |
| [healer-stops-recoding](bug-healer-stops-recoding.md) | open | A healer that closes every volume stops recoding, and can hold up moves. |
| [forgotten-move-raises-the-alarm](bug-forgotten-move-raises-the-alarm.md) | fixed | A restore during a move raised `unreferenced-data`, though nothing was lost. |
| [drain-asks-to-start-running-nodes](bug-drain-asks-to-start-running-nodes.md) | fixed | A site's move logged that stripes might be left only on its old nodes. |
| [draining-site-in-maintenance-is-rebuilt](bug-draining-site-in-maintenance-is-rebuilt.md) | fixed | A draining site that was stopped for maintenance was rebuilt over the links. |
| [packing-undoes-cache-fetch](bug-packing-undoes-cache-fetch.md) | open | Objects that are packed after `cache fetch` are read over the links again. |
| [old-resume-leaves-repair-paused](bug-old-resume-leaves-repair-paused.md) | fixed | 0.2.0 cannot lift a pause for everywhere that 0.2.1 set. |
| [outgrown-tally-is-dropped](bug-outgrown-tally-is-dropped.md) | fixed | The bill lost a process's old counts if its new ones had outgrown them. |
| [empty-gateway-lowers-the-bill](bug-empty-gateway-lowers-the-bill.md) | fixed | A gateway that was down, or is on an empty disk, gives too low a bill while its peers are down. |
| [healer-buries-copies](bug-healer-buries-copies.md) | fixed | A healer could fail long copies, packing and recoding. |
| [healer-fills-the-map](bug-healer-fills-the-map.md) | fixed | A healer's certificate could fill the map's etcd. |
| [detours-after-a-restore](bug-detours-after-a-restore.md) | fixed | After a restore with a rack dead, writes left out a sound site. |
| [spared-stripe-stops-erasing](bug-spared-stripe-stops-erasing.md) | fixed | One stripe that could not be buried stopped a site's erasing. |
| [new-sites-confirm-old-map](bug-new-sites-confirm-old-map.md) | fixed | Two new sites could confirm a cluster map that had gone back. |
| [restore-keeps-forged-shape](bug-restore-keeps-forged-shape.md) | fixed | A restore of the map kept a volume's forged code. |
| [old-folder-signs-old-topology](bug-old-folder-signs-old-topology.md) | fixed | With no healer and a restored map, an old copy of `pki` went on from its own topology. |
| [bug-relays-slow-reads](bug-relays-slow-reads.md) | Relays on nearly full links slowed the median read by up to a half. |
| [bug-full-log-group-stops-reads](bug-full-log-group-stops-reads.md) | Reads failed too while the etcd group that orders the log was full. |
| [missed-deletes-look-lost](bug-missed-deletes-look-lost.md) | fixed | If most holders were replaced in three sites while objects were deleted, a new leader named those as lost, and the erasing stopped. |
| [forged-move-erases-thinned-object](bug-forged-move-erases-thinned-object.md) | fixed | A forged move had a site erase an object that the catalog had lost, if the site lacked a quarter of its fragments. |
| [all-holders-missed-deletes](bug-all-holders-missed-deletes.md) | fixed | Deletes that nearly all holders had missed in three sites looked like lost objects when those returned. |
| [long-missed-deletes](bug-long-missed-deletes.md) | fixed | Deletes that most holders missed in three sites look like lost objects if those return over a day later. |
| [forged-code-erases-lost-object](bug-forged-code-erases-lost-object.md) | fixed | A forged code in the cluster map made an object that the catalog had lost look like a leftover. |
| [tombstone-skips-quarantine](bug-tombstone-skips-quarantine.md) | fixed | If the catalog had lost some objects' records, one healer's certificate could have every site erase them at once, or keep the warning from being raised. |
| [drain-makes-deletes-look-lost](bug-drain-makes-deletes-look-lost.md) | fixed | The fix above made objects that were deleted during a drain of several nodes look lost, with a warning and a stop of the erasing. |
| [forged-volume-doubles-a-node](bug-forged-volume-doubles-a-node.md) | fixed | With one healer's certificate, a thief could have every site move all its fragments of a volume to one node. |
| [returning-node-is-not-asked](bug-returning-node-is-not-asked.md) | fixed | If only absent nodes knew that a bucket had been write-once, forged records could have its fragments erased from them in the second after they came back, with no grace period. |
| [stolen-server-vetoes-removal](bug-stolen-server-vetoes-removal.md) | fixed | A thief who ran a stolen healer or gateway could have the `regrow apply` that removes it refused, so that its certificate could be revoked only by replacing the authorities, which is an outage. |
| [only-server-vetoes-removal](bug-only-server-vetoes-removal.md) | fixed | A thief who had a site's only healer or gateway could keep it from being removed, by forging the map's stamp. |
| [trailer-drops-presigned-pins](bug-trailer-drops-presigned-pins.md) | fixed | An unsigned header turned off the checksum and metadata that a presigned URL had pinned. |
| [comma-widens-a-key](bug-comma-widens-a-key.md) | fixed | A comma in a grant's prefix silently made a second grant. |
| [old-secret-stays-in-ledgers](bug-old-secret-stays-in-ledgers.md) | fixed | S3 secrets from before an upgrade stayed in the ledgers' files. |
| [old-secret-stays-in-etcd](bug-old-secret-stays-in-etcd.md) | open | S3 secrets from before an upgrade stay in an idle etcd member's log. |
| [distrust-does-not-hold](bug-distrust-does-not-hold.md) | fixed | A distrusted key went on writing and sealing, or was trusted again. |
| [ring-set-aside-is-overwritten](bug-ring-set-aside-is-overwritten.md) | fixed | An error in reading the key ring could overwrite the last copy with some key. |
| [log-gap-is-missing](bug-log-gap-is-missing.md) | fixed | The access log lost changes and showed no gap. |
| [public-row-signs](bug-public-row-signs.md) | fixed | A ledger's disk opened a whole bucket that had one public prefix. |
| [policy-burns-processor](bug-policy-burns-processor.md) | fixed | One batch delete took a gateway's core for 25 s. |
| [narrow-key-learns-too-much](bug-narrow-key-learns-too-much.md) | fixed | A narrow key or session learned of things outside its grant. |
| [upload-outlasts-session](bug-upload-outlasts-session.md) | fixed | An upload outlasted its temporary credentials. |
| [stored-value-breaks-clients](bug-stored-value-breaks-clients.md) | fixed | A stored date or header made an object unreadable to clients. |
| [policy-writes-to-terminal](bug-policy-writes-to-terminal.md) | fixed | A bucket's policy could erase and forge rows of `regrow key list`. |
| [redirected-form-is-no-change](bug-redirected-form-is-no-change.md) | fixed | An upload by a form that redirects was logged as a read. |
| [one-failed-call-breaks-a-read](bug-one-failed-call-breaks-a-read.md) | fixed | With no margin left, one failed call to a live node broke a read off. |
| [one-key-fills-the-catalog](bug-one-key-fills-the-catalog.md) | fixed | One S3 key could fill the catalog for everybody. |
| [continue-before-the-signature](bug-continue-before-the-signature.md) | fixed | A gateway asked for a body before it checked the signature. |
| [strangers-use-up-connections](bug-strangers-use-up-connections.md) | fixed | Anyone could use up a gateway's connections. |
| [healer-takes-a-share](bug-healer-takes-a-share.md) | fixed | A stolen healer's certificate could erase a share of other sites' volumes. |
| [write-once-is-only-sampled](bug-write-once-is-only-sampled.md) | fixed | Write-once data could be erased with no warning among much garbage. |
| [last-copy-in-a-site-is-believed](bug-last-copy-in-a-site-is-believed.md) | fixed | Repair believed the last whole copy in a site, even if it was a hostile node's junk. |
| [junk-beside-a-gap-is-believed](bug-junk-beside-a-gap-is-believed.md) | fixed | A drain believed a holder whose neighbours lacked the stripe. |
| [blackout-checks-last-copies](bug-blackout-checks-last-copies.md) | fixed | After a blackout, checks of a site's last copies crossed the links. |
| [drain-keeps-junk](bug-drain-keeps-junk.md) | fixed | A drain kept a hostile node's junk in the place of a true fragment. |
| [new-root-key-drops-macs](bug-new-root-key-drops-macs.md) | fixed | Data without usable MACs could be read wrong beside a hostile node. |

## Serving, healing and the status

| entry | state | what went wrong |
|---|---|---|
| [cut-site-strands-reads](bug-cut-site-strands-reads.md) | fixed | A silent site held reads up for half a minute. |
| [change-after-restart-is-never-shown](bug-change-after-restart-is-never-shown.md) | fixed | A change in a later epoch could never be shown. |
| [read-only-site-stops-listings](bug-read-only-site-stops-listings.md) | fixed | Read-only disks in one of three sites stopped listings everywhere. |
| [site-and-node-strand-reads](bug-site-and-node-strand-reads.md) | fixed | One more dead node kept a deposit from being made. |
| [new-gateways-old-ledgers-stop-reads](bug-new-gateways-old-ledgers-stop-reads.md) | fixed | In mid-upgrade, the loss of one of three sites stopped every read. |
| [audit-misses-a-segment-in-flight](bug-audit-misses-a-segment-in-flight.md) | fixed | The audit took a segment of the log that was still being written for missing. |
| [search-for-a-forger-outlasts-the-read](bug-search-for-a-forger-outlasts-the-read.md) | fixed | At the tolerance, a read that looked forged waited for a silent site once for each helper. |
| [map-goes-back-while-no-gateway-runs](bug-map-goes-back-while-no-gateway-runs.md) | fixed | A rollback of the map went unnoticed if no gateway had run meanwhile. |
| [site-out-stops-commands](bug-site-out-stops-commands.md) | fixed | With one of three sites out, `check`, `backup` and the lists of keys and buckets failed. |
| [tiny-stripes-never-heal](bug-tiny-stripes-never-heal.md) | fixed | A site on new disks never got back a coded stripe with parts of one byte. |
| [tiny-pack-never-heals](bug-tiny-pack-never-heals.md) | fixed | The same, for a pack with one tiny object left. |
| [one-window-excuses-a-lost-site](bug-one-window-excuses-a-lost-site.md) | fixed | One node's maintenance kept a lost site from being rebuilt. |
| [healerless-site-stops-writes](bug-healerless-site-stops-writes.md) | fixed | When one site lost its healers and two or more nodes while a gateway of it still answered, writes failed in every site. |
| [requests-that-ask-for-nothing](bug-requests-that-ask-for-nothing.md) | fixed | The current aws CLI could not copy a small object, and other valid requests failed at the edge of S3's limits. |
| [cut-off-site-is-slow-to-refuse](bug-cut-off-site-is-slow-to-refuse.md) | fixed | A site that was cut off took 5 s to refuse a read, or said `SlowDown`. |
| [dead-rack-fails-puts](bug-dead-rack-fails-puts.md) | fixed | When a large rack died, a write could use up its attempts before the healer had said so. |
| [idle-connections-starve-gateways](bug-idle-connections-starve-gateways.md) | fixed | With a low limit of open files, idle connections could leave a gateway none for a node that had restarted. |
| [starved-gateways-stop-all-writes](bug-starved-gateways-stop-all-writes.md) | fixed | If one site's gateways still answered, but could not reach that site's nodes, all writes and deletes failed in every site, under a healthy status. |
| [slow-nodes-put-sound-sites-out](bug-slow-nodes-put-sound-sites-out.md) | fixed | The fix above had gateways stand aside when their nodes were merely slow, so that two slow sites stopped all writes. |
| [read-only-unnoticed](bug-read-only-unnoticed.md) | fixed | A disk that went read-only before its first write to a new volume stayed in use, so every write to that volume failed under a healthy status. |
| [read-only-disks-stop-all-writes](bug-read-only-disks-stop-all-writes.md) | fixed | When read-only disks left one site fewer writable nodes than a volume is wide, every coded PUT in every site got 507, and the status called the archive full. |
| [hung-member-disk](bug-hung-member-disk.md) | fixed | When the disk of one etcd member hung, every request in that member's site failed for as long as it hung, and the status said healthy. |
| [unseated-member-panics](bug-unseated-member-panics.md) | fixed | An etcd member that had just lost its seat panicked if it was asked for its status. |
| [unheard-member-passes-for-healthy](bug-unheard-member-passes-for-healthy.md) | fixed | If a link dropped only what a site sent to its catalog's leader, that site's gateways answered 503 while their `/healthz` said 200. |
| [copies-deadlock](bug-copies-deadlock.md) | fixed | About 180 server-side copies at once hung a default gateway for all its clients, while its health checks passed. |
| [site-without-gateway-is-healthy](bug-site-without-gateway-is-healthy.md) | fixed | With every gateway of one or two sites down, the status said healthy, with full margins, although reads failed. |
| [maintenance-stale-topology](bug-maintenance-stale-topology.md) | fixed | After an `apply` on another machine, `regrow maintenance` checked nothing, and called a margin of -1 safe. |
| [drain-blocks-repair](bug-drain-blocks-repair.md) | fixed | With a site out, a drain or a rebalancing move kept a dead node's slots from being rebuilt, at a margin of 1. |
| [margin-ignores-empty-disks-elsewhere](bug-margin-ignores-empty-disks-elsewhere.md) | fixed | A pause or a limit held repair back at a true margin of 0, and jobs went in the wrong order, if the missing fragments were on empty, old or rotten disks of another site. |
| [firewall-of-the-guide](bug-firewall-of-the-guide.md) | fixed | With the ports opened as deploy/README.md says, every process ran and the cluster was never founded. |
| [unplaced-slot-holds-up-others](bug-unplaced-slot-holds-up-others.md) | fixed | While one slot had no node to move to, new disks of the same volume stayed empty, and a restarted node that could not be drained never counted again. |
| [flapping-site-repairs-nothing](bug-flapping-site-repairs-nothing.md) | fixed | After an outage and two short blinks every node of a site counted as flapping, so none could be a target, and a dead node was not rebuilt for 24 times `dead_after`. |
| [full-target-is-kept](bug-full-target-is-kept.md) | fixed | When a lost site's new nodes came in two deliveries, the first filled up, and their jobs failed for ever and fetched their pieces again each minute. |
| [failing-target-is-kept](bug-failing-target-is-kept.md) | fixed | A target that answered its polls and failed every list or batch kept its volume from healing, and a helper of that kind did too while any node of the volume was absent. |
| [member-gives-up-on-full-disk](bug-member-gives-up-on-full-disk.md) | fixed | Members that had started on full disks called their folders damaged, and went on waiting for a leader after the operator had made room. |
| [maintenance-check-trusts-labels](bug-maintenance-check-trusts-labels.md) | fixed | `regrow maintenance` called it safe to stop machines while `draining` hid an empty disk, or `drained` a node that was off. Also known as `maintenance_draining_empty`. |
| [maintenance-refuses-writes](bug-maintenance-refuses-writes.md) | fixed | `regrow maintenance` let one of a site's last nodes with room be stopped, and `regrow apply` let the code be widened beside a stopped node. |
| [maintenance-dead-standby](bug-maintenance-dead-standby.md) | fixed | `regrow maintenance` let the rack with a site's only running healer stop, if the site had another healer that was dead. |
| [unreadable-stays-listed](bug-unreadable-stays-listed.md) | fixed | Some fragments that could never be read stayed listed, so they were not repaired and the status said healthy. |
| [probe-reads-its-own-cache](bug-probe-reads-its-own-cache.md) | fixed | A disk that took writes but failed every read was never called failed, and each fragment asked of it was erased as rot. |
| [contested-burial](bug-contested-burial.md) | fixed | After a power cut, `status` could report `lost-stripes` for a quarter of an hour although nothing was lost. |
| [absent-holder-keeps-site-full](bug-absent-holder-keeps-site-full.md) | fixed | After a full archive was emptied while some nodes were stopped, every write still got 507. |
| [full-for-ever](bug-full-for-ever.md) | fixed | One write that met a full file system left a node `full` until it was restarted, if it was over half used. |
| [drain-too-few-nodes](bug-drain-too-few-nodes.md) | fixed | `regrow drain` accepted a drain that left a site too few nodes for a stripe, and it never ended. Also known as `endless_drain` and `endless_drain_accepted`. |
| [apply-members-twice](bug-apply-members-twice.md) | fixed | `regrow apply` let a third member of a group be replaced while two new ones had yet to start, and the group stopped. |
| [apply-strands-healers](bug-apply-strands-healers.md) | fixed | `apply` removed the last etcd member that gateways and healers knew, if only some had been restarted. |
| [apply-takes-another-etcd](bug-apply-takes-another-etcd.md) | fixed | `apply` took the endpoints of an etcd that lacked the map. |
| [apply-addresses-twice](bug-apply-addresses-twice.md) | fixed | `regrow apply` accepted wrong addresses for one site's nodes after another, and the data became unreadable when the gateways next restarted. |
| [apply-stored-width](bug-apply-stored-width.md) | fixed | After the code had been narrowed, `regrow apply` let a site shrink below the width of its stored volumes, which could then never be made whole. |
| [room-for-a-rack](bug-room-for-a-rack.md) | fixed | `regrow apply` said nothing when a change left a site too few nodes to rebuild a lost rack on. |
| [maintenance-is-sound](bug-maintenance-is-sound.md) | fixed | `regrow apply` let any number of nodes in maintenance get new addresses, though a mistake would have left a margin under 2. |
| [apply-rack-in-maintenance](bug-apply-rack-in-maintenance.md) | fixed | Renaming a rack that was in maintenance ended its window without a word, and its stopped nodes were rebuilt. |
| [member-rereads-certificate](bug-member-rereads-certificate.md) | fixed | If the members' renewed certificates could not be read, they opened no new Raft connection, so a peer that restarted never served. |
| [too-few-rounds](bug-too-few-rounds.md) | fixed | With a site and two nodes back on empty disks, GETs of the widest shapes got 503 although the data could be decoded. |
| [gap-retry-is-paused](bug-gap-retry-is-paused.md) | fixed | A stripe that had had too few fragments, and could be rebuilt again, went after all other repair, and a pause held it for ever. |
| [timeouts-count-as-presence](bug-timeouts-count-as-presence.md) | fixed | A node that was frozen for 10 s of every 11 never came to count as dead. |
| [rebuild-loses-manifest](bug-rebuild-loses-manifest.md) | fixed | A repair could end with all its pieces and no manifest. It then logged a sound node as a forger, and searched for a liar one stripe at a time. |
| [packs-outgrow-a-new-code](bug-packs-outgrow-a-new-code.md) | fixed | After `regrow apply` narrowed the code to three fragments a site, uploads in parts got 503 until the gateways were restarted. |
| [idle-connection-closed](bug-idle-connection-closed.md) | fixed | A request could fail with no answer, because the gateway closed a connection that had carried no request after only 20 s. |
| [flood-starts-slowly](bug-flood-starts-slowly.md) | fixed | The PUTs of a sudden flood's first seconds took 8 to 10 s on slow disks, and the flood then stored only about 17 a second, where it had stored 56 to 80 before there were verdicts. |
| [half-open-stream](bug-half-open-stream.md) | fixed | After a power cut, a member that already served could get a new leader that still listened to its dead stream, and about half of that site's writes failed for up to 30 s. |
| [apply-is-not-resumed](bug-apply-is-not-resumed.md) | fixed | If `regrow apply` was cut short after the map had the new version, running it again did nothing, and new processes had no certificates. |
| [reform-vouches-for-own-etcd](bug-reform-vouches-for-own-etcd.md) | fixed | `reform` said that a user's own etcd had a majority, without looking. |
| [fixed-build-passes-for-old](bug-fixed-build-passes-for-old.md) | fixed | During an upgrade from 0.1.0, `regrow apply` did not refuse changes as it should, since old and new processes gave the same version. |
| [operators-race](bug-operators-race.md) | fixed | Two `regrow drain` commands at the same moment, or a drain or a maintenance beside an `apply`, were each found safe alone and all took effect, although together they left too little. |
| [hung-node-counts-as-back](bug-hung-node-counts-as-back.md) | fixed | On a starved machine a node with a hung disk could count as up again for some seconds, so repair waited for it. |
| [full-site-fails-deletes](bug-full-site-fails-deletes.md) | fixed | When other files had taken the last byte of one site's disks, every delete in every site got 503 after 9 s, and was made all the same. |
| [crowded-disks-refuse-deletes](bug-crowded-disks-refuse-deletes.md) | fixed | If other files took the last byte of nearly all disks in two or more sites, deletes got 503, and were not made, until some room was cleared. |
| [rebuilt-rack-fills-nodes](bug-rebuilt-rack-fills-nodes.md) | fixed | After a rack was rebuilt in a nearly full site, a few nodes could be so much fuller than the rest that writes got 507 while the site had room. |
| [full-archive-is-healthy](bug-full-archive-is-healthy.md) | fixed | The status said `healthy` while a full archive refused every write, and for up to 30 s after a node had fallen silent in a site whose nodes were all late. |
| [steady-download-is-cut](bug-steady-download-is-cut.md) | fixed | A download that was read steadily at up to 50 kB/s, 15 times the least pace, was cut after its first 4 MB. |
| [check-misses-split](bug-check-misses-split.md) | fixed | With the sites split two and two, `regrow check` found nothing wrong while nobody could read. |
| [little-used-gateway-fails-unseen](bug-little-used-gateway-fails-unseen.md) | fixed | Under a light load the status was healthy while gateways that reached no etcd member failed every request. |
| [move-waits-for-an-absent-site](bug-move-waits-for-an-absent-site.md) | fixed | The move of a site stood still while another site was out. |
| [new-leader-forgets-waits](bug-new-leader-forgets-waits.md) | fixed | A new leader forgot how long a site had been out, and that racks were returning. |
| [shutdown-counts-as-site-out](bug-shutdown-counts-as-site-out.md) | fixed | A shutdown of the whole cluster counted towards the wait for a site that was out. |
| [confirming-waits-for-silent-site](bug-confirming-waits-for-silent-site.md) | fixed | Reads of data without usable MACs stood still for 14 s when another site was cut off. |
| [one-segment-stops-compaction](bug-one-segment-stops-compaction.md) | fixed | One file that could not be opened stopped a node's compaction. |
| [writes-fail-until-a-fault-is-noticed](bug-writes-fail-until-a-fault-is-noticed.md) | fixed | Writes stopped for many seconds when one site's gateways lost their nodes. |
| [late-etcd-leader-stays](bug-late-etcd-leader-stays.md) | fixed | A late etcd leader failed every site's writes, or stopped all repair. |
| [late-commits-fail-reads](bug-late-commits-fail-reads.md) | fixed | Reads failed while only commits were late. |
| [hung-healer-keeps-the-lead](bug-hung-healer-keeps-the-lead.md) | fixed | A leading healer whose disk hung kept the lead, and its site stopped freeing or repairing. |
| [site-stalls-with-its-member](bug-site-stalls-with-its-member.md) | fixed | A site's writes stalled while its etcd member was not heard, or hung. |
| [conditional-upload-is-refused](bug-conditional-upload-is-refused.md) | fixed | minio-go's conditional upload and the JavaScript SDK's presigned PUT were refused. |
| [long-copy-never-ends](bug-long-copy-never-ends.md) | fixed | A long copy never ended for a client that gets no early 200. |
| [early-answer-lacks-headers](bug-early-answer-lacks-headers.md) | fixed | An early answer lacked the headers for expiry and encryption. |
| [parts-starve-an-abort](bug-parts-starve-an-abort.md) | fixed | Parts that kept arriving starved an abort or a completion. |
| [ledger-restart-fails-a-put](bug-ledger-restart-fails-a-put.md) | fixed | A ledger's restart could fail a PUT of a key that others were overwriting. |
| [one-part-sent-by-many-starves](bug-one-part-sent-by-many-starves.md) | fixed | Clients that kept sending the same part could get 503 from a sound cluster. |
| [old-gateways-parts-starve-an-abort](bug-old-gateways-parts-starve-an-abort.md) | fixed | During an upgrade, parts through an old gateway can starve an abort. |
| [parts-starve-a-bucket-delete](bug-parts-starve-a-bucket-delete.md) | fixed | Parts and deletes of absent keys starved the delete of an empty bucket. |
| [settings-starve-changes](bug-settings-starve-changes.md) | fixed | Settings that kept arriving starved a bucket's other changes. |
| [far-settings-starve-a-hot-key](bug-far-settings-starve-a-hot-key.md) | open | Between far sites, settings that differ still can. |
| [s3cmd-echoes-answer-headers](bug-s3cmd-echoes-answer-headers.md) | fixed | s3cmd could not modify an object with a tag or a lifecycle rule. |
| [clients-that-failed](bug-clients-that-failed.md) | fixed | Event filters, forms, mc, GDAL, OpenTofu and `undelete` did not work as on S3. |
| [pruning-forgets-unread-deletes](bug-pruning-forgets-unread-deletes.md) | fixed | After a day switched off, deleted objects were called lost. |
| [two-quickest-sites-lack-the-stripe](bug-two-quickest-sites-lack-the-stripe.md) | fixed | With two sites a day behind, deleted objects were called lost. |
| [full-fifth-site-stops-writes](bug-full-fifth-site-stops-writes.md) | fixed | A full fifth site made any other site's outage stop all writes. |
| [slow-clock-raises-theft-alarm](bug-slow-clock-raises-theft-alarm.md) | fixed | One site's slow clock raised the alarm for a theft after a lawful delete. |
| [repair-throws-a-targets-work-away](bug-repair-throws-a-targets-work-away.md) | fixed | A late or rebooted target lost its work, which crossed the links again. |
| [new-healer-moves-data-between-sites](bug-new-healer-moves-data-between-sites.md) | fixed | With five sites, a healer's restart moved data over the links. |
| [narrow-gateway-stops-repair](bug-narrow-gateway-stops-repair.md) | fixed | One narrow gateway stopped its site's repair. |
| [lifecycle-removals-go-unlogged](bug-lifecycle-removals-go-unlogged.md) | fixed | What a rule removed during a pause was missing from the access log. |
| [full-catalog-stops-lifecycle](bug-full-catalog-stops-lifecycle.md) | fixed | A full catalog stopped the rule that would have emptied it. |
| [repeated-completion-exceeds-quota](bug-repeated-completion-exceeds-quota.md) | fixed | A repeated completion was refused for the room of its own object. |
| [failed-batch-says-200](bug-failed-batch-says-200.md) | fixed | A batch of deletes that had failed in full got 200. |
| [settings-take-turns](bug-settings-take-turns.md) | fixed | Many changes of one bucket's setting got 503 from a sound cluster. |
| [deletes-of-a-bucket-starve](bug-deletes-of-a-bucket-starve.md) | fixed | Deletes of one bucket starved each other. |
| [slow-site-delays-reads-without-macs](bug-slow-site-delays-reads-without-macs.md) | fixed | A slow site delayed reads of data without usable MACs several times over. |
| [later-lock-is-not-in-the-label](bug-later-lock-is-not-in-the-label.md) | fixed | A forged delete of a version that was locked later raises no warning. |
| [new-leader-doubts-expired-locks](bug-new-leader-doubts-expired-locks.md) | fixed | A new leading healer warns of versions that were lawfully deleted. |
| [copy-outlasts-all-tries](bug-copy-outlasts-all-tries.md) | open | A copy that outlasts all of a client's tries never ends. |
| [needless-503s](bug-needless-503s.md) | fixed | A PUT or a retried copy got 503 for no good reason. |
| [cache-fetch-needs-macs](bug-cache-fetch-needs-macs.md) | fixed | With a site out, data without usable MACs could not be fetched into the cache. |
| [slow-clock-starves-a-writer](bug-slow-clock-starves-a-writer.md) | fixed | A gateway whose clock was a little behind could not write a hot key. |

## Traffic, space, quotas, logs and warnings

| entry | state | what went wrong |
|---|---|---|
| [power-cut-pays-for-links](bug-power-cut-pays-for-links.md) | fixed | After every process was killed and restarted, repair sent about four times its plan between sites, all of it for writes that had been cut short. |
| [paid-pieces-are-fetched-again](bug-paid-pieces-are-fetched-again.md) | fixed | If a helper was away for over a minute, or one link was throttled, repair sent up to twice the bytes that promise 5 allows. |
| [small-stripes-exceed-promise-5](bug-small-stripes-exceed-promise-5.md) | fixed | With `copies_up_to` lowered, the repair of coded objects of under about 100 kB sent more between sites than promise 5 allows: 1.4 for each byte at 10 kB, against 1.07. |
| [detour-on-free-links](bug-detour-on-free-links.md) | fixed | With `price_per_gb: 0`, repair read from other sites to spare a weak disk although `hour_worth` was 0, which broke promise 5. |
| [tags-never-come-in-overload](bug-tags-never-come-in-overload.md) | fixed | In about one surge of reads in twenty, a gateway served half as many as usual, some of them after 1.5 s. |
| [split-gateways-pass-budget](bug-split-gateways-pass-budget.md) | fixed | If a site's gateways could not reach each other, and the fault went one way only or the site had no healer, repair sent up to a budget for each side. |
| [unled-helper-is-dead-at-once](bug-unled-helper-is-dead-at-once.md) | fixed | Once a site had had no healer for `dead_after`, the other sites' repairs did without any node of it that was away for a moment, and paid for that on the links. |
| [bad-inode-stops-erasing](bug-bad-inode-stops-erasing.md) | fixed | After one segment's inode had rotted, its node gave no space back, and could not be restarted. |
| [dead-majority-stops-freeing](bug-dead-majority-stops-freeing.md) | fixed | If over half of a site's nodes in the cluster file were dead, the next leader freed nothing and audited nothing, under a healthy status. |
| [write-once-garbage-stays](bug-write-once-garbage-stays.md) | fixed | If a site's healers restarted more often than `grace_period`, the garbage of write-once buckets was never freed there. |
| [slow-put-stops-pruning](bug-slow-put-stops-pruning.md) | fixed | While one PUT trickled in, for up to a week, its catalog group kept the records of everyone's deletes for as long, and not for six hours. |
| [own-etcd-passes-its-quota](bug-own-etcd-passes-its-quota.md) | fixed | With your own etcd of a version before 3.6, a full catalog went on taking objects, and its database grew without bound. |
| [quota-and-parts](bug-quota-and-parts.md) | fixed | Unfinished uploads did not count towards a bucket's quota, so a client could store any amount, and complete it all at once. |
| [unwatched-certificates](bug-unwatched-certificates.md) | fixed | A gateway's or healer's certificate for etcd, and an etcd member's for the cluster, could run out with no warning in the status. |
| [backups-dir-is-read-only](bug-backups-dir-is-read-only.md) | fixed | With `backups: {dir: /mnt/backups}`, as the starter file offers, every backup failed under the packaged systemd unit. |
| [one-sites-backups-stop](bug-one-sites-backups-stop.md) | fixed | A site whose backup folder hung missed every backup, and the status listed nothing. |
| [overwritten-never-released](bug-overwritten-never-released.md) | fixed | If the answer to an overwrite was lost while another client wrote the same key, the replaced version kept its space and `status` warned of a lost object. |
| [abandoned-pack-is-not-released](bug-abandoned-pack-is-not-released.md) | fixed | If a client hung up while another gateway stored its part, the space came back only after the grace period, and counted as unreferenced data. |
| [part-keys-leak](bug-part-keys-leak.md) | fixed | If a gateway died just after replacing a large object that it had not expected, that object's part keys stayed in the catalog for ever. |
| [unsaved-removal](bug-unsaved-removal.md) | fixed | After a passing error of a node's index, a deleted fragment could be back. After two such errors a sound one could be dropped. |
| [unsent-bytes-are-counted](bug-unsent-bytes-are-counted.md) | fixed | When a write failed in one site, the links' counters charged clients for the other sites' shares, although those had not been sent. |
| [apply-is-not-logged](bug-apply-is-not-logged.md) | fixed | Given only its file, `regrow apply` changed the topology and left no entry in the log of commands. |
| [renew-from-older-folder](bug-renew-from-older-folder.md) | fixed | `certs renew` from an older `pki` folder left out the processes that had been added since. |
| [renewal-is-lost-with-healers](bug-renewal-is-lost-with-healers.md) | fixed | A renewed certificate was lost when the healers restarted. |
| [log-search-stops-at-wrong-clock](bug-log-search-stops-at-wrong-clock.md) | fixed | One request under a wrong clock hid all earlier ones from a search of the log with `--since`. |
| [search-hides-gap](bug-search-hides-gap.md) | fixed | A search of a time in which the access log had lost entries could show neither entries nor a gap, as if nothing had happened. |
| [search-misses-copies](bug-search-misses-copies.md) | fixed | A search of the access log for an object did not show who had read it by copying it. |
| [cache-refuses-full-stripe](bug-cache-refuses-full-stripe.md) | fixed | Whole reads of an object or part of 64 MiB crossed the links again although the site's cache had them. The bytes were right. |
| [member-is-skipped-silently](bug-member-is-skipped-silently.md) | fixed | `regrow meta --all` did not start a member whose certificate was unreadable, half copied or expired, and logged nothing. |
| [cut-site-keeps-cors](bug-cut-site-keeps-cors.md) | fixed | A site that was cut off went on approving an origin that had been withdrawn, until it was back. |
| [long-reclaim-after](bug-long-reclaim-after.md) | fixed | With `reclaim_after` of more than a day, the record of a delete was pruned before any healer read it, so deleted objects looked like lost ones. |
| [overwrites-stop-freeing](bug-overwrites-stop-freeing.md) | fixed | Steady overwrites stopped the freeing of verdicts, and hid unreferenced data. |
| [burst-is-told-full-early](bug-burst-is-told-full-early.md) | fixed | A burst that filled the archive got 507 while several percent of its room was only held by failed attempts. Nothing was lost, and that room came back by itself. |
| [slow-target-loses-its-work](bug-slow-target-loses-its-work.md) | fixed | If a repair's target turned slow, fragments that it had just stored could be rebuilt again on another node. |
| [unused-parts-look-lost](bug-unused-parts-look-lost.md) | fixed | Over 4,096 unused parts of one upload raised the alarm for lost records. |
| [latin1-command-is-not-logged](bug-latin1-command-is-not-logged.md) | fixed | A command with an argument that was not UTF-8 was not logged. |
| [early-verdicts](bug-early-verdicts.md) | fixed | A cluster of 0.1.0 that is upgraded in its first 10 s stores verdicts that its healers take for unreferenced data. |
| [diskless-node-is-forgotten](bug-diskless-node-is-forgotten.md) | fixed | A node that ran without its disk was forgotten as a former holder, so its copies later raised a false warning. |
| [status-stores-segments](bug-status-stores-segments.md) | fixed | Each call of the status stored a segment of the log. |
| [cache-status-lags](bug-cache-status-lags.md) | fixed | `cache status` showed 0 B just after a fetch. |
| [plan-ignores-the-variable](bug-plan-ignores-the-variable.md) | fixed | `regrow plan` ignored `REGROW_CLUSTER`, and planned the built-in example. |

## Tests that failed at random

| entry | state | what went wrong |
|---|---|---|
| [open-stops-virtual-clock](bug-open-stops-virtual-clock.md) | fixed | A test of the store deadlocked in about one run of ten, and sat until the suite's limit. Real nodes were not affected. |
| [read-waits-out-silent-nodes](bug-read-waits-out-silent-nodes.md) | fixed | A large read that met many silent nodes took up to a minute. |
| [listed-stripe-is-erased](bug-listed-stripe-is-erased.md) | fixed | Repair asked other sites for a stripe that its own healer had erased while it was listed. |
| [failed-segments-cross-the-links](bug-failed-segments-cross-the-links.md) | fixed | Repair completed failed attempts at the ledgers' files, also over the links. |
| [dead-gateways-segments-cross-the-links](bug-dead-gateways-segments-cross-the-links.md) | open | Repair completes the failed segments of a gateway that died. |
| [second-stall-is-overload](bug-second-stall-is-overload.md) | fixed | A stall within 10 s of another was taken for overload. |
| [seed-gives-two-layouts](bug-seed-gives-two-layouts.md) | fixed | A simulation's seed did not fix where its volumes lay. |
| [new-table-forgotten](bug-new-table-forgotten.md) | fixed | A race made a node read back a table that it had just written. That cost a few seeks, and failed a test now and then. |
| [ended-call-is-retried](bug-ended-call-is-retried.md) | fixed | Rarely, the race detector failed every test that was running in `test/races`. Real clusters were not harmed. |
| [lost-objects-test-races-the-fence](bug-lost-objects-test-races-the-fence.md) | fixed | A test of the quarantine passed only if it was quicker than a fence that it had not meant to cause. Real clusters were not affected. |
| [overload-tail](bug-overload-tail.md) | fixed | In a surge, reads that had been let in took 5 to 7 s, and writes up to half a minute, where they should have been served quickly or refused. |
| [tags-hide-overload](bug-tags-hide-overload.md) | fixed | Reads that waited for their tags kept a gateway from seeing the start of an overload. |
| [open-slots-crowd-a-node](bug-open-slots-crowd-a-node.md) | fixed | After a bulk delete, one node could take over twice its share of the writes. |
| [refused-part-returns](bug-refused-part-returns.md) | fixed | A part that had been refused replaced the acknowledged one in a restore. |
| [put-outlives-its-stripe](bug-put-outlives-its-stripe.md) | fixed | A long PUT was acknowledged after one of its stripes was lost. |
| [completion-of-lost-parts](bug-completion-of-lost-parts.md) | fixed | An upload was completed although its parts were lost. |
| [lost-record-erases-write-once](bug-lost-record-erases-write-once.md) | fixed | A write-once object that lost its record was erased unasked. |
| [time-fills-the-ledgers](bug-time-fills-the-ledgers.md) | fixed | Deleted keys filled the ledgers' memory, and a large catalog's checkpoints stopped changes. |
| [quantities-as-typed](bug-quantities-as-typed.md) | fixed | A decimal comma multiplied a size by ten, and other slips in flags and in the cluster file were misread without a word. |
| [check-reads-page-cache](bug-check-reads-page-cache.md) | fixed | The scrub and `regrow check --read` passed rot on the disk while the page cache had the sound bytes. |
| [console-states-the-unknown](bug-console-states-the-unknown.md) | fixed | The console showed zeros and an old verdict as facts, hid cut links, and billed repair at the mean price of all links. |
| [no-packing-while-a-site-is-out](bug-no-packing-while-a-site-is-out.md) | fixed | Small objects could fill the disks while a site was out. |
| [full-archive-is-not-packed](bug-full-archive-is-not-packed.md) | fixed | A full archive could not get room back by packing. |
| [packing-misses-found-objects](bug-packing-misses-found-objects.md) | fixed | Packing missed objects that a search brought back, and uploads of 0.2.0. |
| [node-away-while-healers-change](bug-node-away-while-healers-change.md) | fixed | A process that was away while its healers were replaced never rejoined. |
| [no-votes-after-new-authorities](bug-no-votes-after-new-authorities.md) | fixed | After the authorities were replaced, a new ledger never got its vote. |
| [stale-ledger-takes-the-votes-back](bug-stale-ledger-takes-the-votes-back.md) | fixed | A ledger on an old topology gave the votes back to removed ledgers. |
| [stale-ledger-closes-the-catalog](bug-stale-ledger-closes-the-catalog.md) | fixed | With a stale ledger, a third replacement closed the catalog. |
| [unstarted-ledgers-get-votes](bug-unstarted-ledgers-get-votes.md) | fixed | Ledgers that had never run became voters. |
| [small-ledgers-die-full](bug-small-ledgers-die-full.md) | fixed | Ledgers died of a full disk before any client got 507. |
| [filling-ledgers-all-stop](bug-filling-ledgers-all-stop.md) | fixed | Ledgers that filled up all stopped, and a compaction of the whole store could fill any disk. |
| [ledger-panics-without-files](bug-ledger-panics-without-files.md) | fixed | A ledger panicked or hung when its disk refused a write. |
| [ledger-keeps-a-bad-sector](bug-ledger-keeps-a-bad-sector.md) | fixed | A ledger with a bad sector stayed in service. |
| [ledger-fills-its-disk-and-never-starts](bug-ledger-fills-its-disk-and-never-starts.md) | fixed | A ledger that reloaded filled its own disk, and never started. |
| [damaged-ledgers-have-no-room-to-reload](bug-damaged-ledgers-have-no-room-to-reload.md) | fixed | Most ledgers were damaged at once, and had no room to reload. |
| [leaderless-log-group-stops-reads](bug-leaderless-log-group-stops-reads.md) | fixed | Reads stopped while the log's etcd group had no leader. |
| [apply-before-the-last-is-heard](bug-apply-before-the-last-is-heard.md) | fixed | A second `apply` could count on processes that had yet to hear of the first. |
| [nine-nodes-close-catalog](bug-nine-nodes-close-catalog.md) | fixed | After a power cut that nine nodes did not survive, no ledger started. |
| [blackout-stops-repair-of-copies](bug-blackout-stops-repair-of-copies.md) | fixed | After a blackout, half of a volume's copies were never rebuilt. |
| [empty-ledgers-serve-older-catalog](bug-empty-ledgers-serve-older-catalog.md) | fixed | Empty ledgers opened by themselves without the end of the log. |
| [reload-erases-the-last-log](bug-reload-erases-the-last-log.md) | fixed | A ledger erased its own log before the archive's had been replayed. |
| [old-trust-splits-new-map](bug-old-trust-splits-new-map.md) | fixed | Members on old topologies founded one group with different members. |
| [drain-beside-maintenance](bug-drain-beside-maintenance.md) | fixed | A drain beside a window of maintenance opened volumes without end, and stopped all writes. |
| [drain-into-a-narrow-site](bug-drain-into-a-narrow-site.md) | fixed | A site was drained into one with too few nodes, and nothing moved. |
| [lost-piece-closes-catalog](bug-lost-piece-closes-catalog.md) | fixed | One lost piece of the log kept empty ledgers closed for good. |
| [interrupted-loss-search-undoes-deletes](bug-interrupted-loss-search-undoes-deletes.md) | fixed | A `restore --accept-loss` that was broken off forgot its loss, and a search then undid deletes. |
| [accepted-loss-with-the-map-revives-keys](bug-accepted-loss-with-the-map-revives-keys.md) | fixed | If the map was lost with the end of the log, `--accept-loss` let revoked keys work. |
| [accepted-loss-loses-packed-objects](bug-accepted-loss-loses-packed-objects.md) | fixed | Objects that were packed in the lost end of the log stayed unreadable. |
| [suspended-ledger-acknowledges-lost-history](bug-suspended-ledger-acknowledges-lost-history.md) | fixed | A ledger whose clock stood still could acknowledge a lost history. |
| [full-archive-cannot-merge-its-log](bug-full-archive-cannot-merge-its-log.md) | fixed | A full archive could not merge its log, so its deletes ended. |
| [log-fills-a-full-archive](bug-log-fills-a-full-archive.md) | fixed | The log of deletes could fill a full archive, which then refused them. |
| [deletes-wait-for-tidying](bug-deletes-wait-for-tidying.md) | open | A full archive of tiny disks can still refuse deletes until its log is tidied. |
| [bequest-undoes-changes](bug-bequest-undoes-changes.md) | fixed | A last ledger's checkpoint could undo acknowledged changes. |
| [bequest-believes-late-word](bug-bequest-believes-late-word.md) | fixed | So could its trust in late messages, or in an old list. |
| [rotten-log-end-opens-older-catalog](bug-rotten-log-end-opens-older-catalog.md) | fixed | Empty ledgers opened on an older catalog if the log's end had rotted. |
| [rot-found-at-start-leaves-no-name](bug-rot-found-at-start-leaves-no-name.md) | fixed | They still did if the nodes lost power within seconds of writing what had rotted. |
| [second-accepted-loss-ignores-returned-nodes](bug-second-accepted-loss-ignores-returned-nodes.md) | fixed | A second `restore --accept-loss` gave up an end of the log that had returned. |
| [old-full-archive-cannot-prune](bug-old-full-archive-cannot-prune.md) | open | An archive that 0.2.0 filled with tiny objects may refuse deletes for good. |
| [deposit-is-undone](bug-deposit-is-undone.md) | fixed | A change that reads showed with one of three sites out could be undone by the loss of all ledgers, while its holders are off. |
| [torn-coded-segment-closes-catalog](bug-torn-coded-segment-closes-catalog.md) | fixed | A half-stored segment of a coded log keeps empty ledgers closed while nodes are out. |
| [one-witness-ends-the-log](bug-one-witness-ends-the-log.md) | fixed | Empty ledgers took one old or rotten holder's word for the end of the log. |
| [rotten-partial-segment-closes-catalog](bug-rotten-partial-segment-closes-catalog.md) | fixed | Rot in all copies of a half-stored last segment keeps empty ledgers closed. |
| [survey-reads-dropped-files](bug-survey-reads-dropped-files.md) | fixed | Hundreds of rotten segments kept ledgers reading for minutes, and a backup from being loaded. |
| [second-backup-is-undone](bug-second-backup-is-undone.md) | fixed | After a second backup was loaded, ledgers on their old disks brought the lost history back. |
| [earlier-clock-undoes-a-backup](bug-earlier-clock-undoes-a-backup.md) | fixed | Nodes on old disks still could if the second was loaded under an earlier clock. |
| [unfinished-upgrade-undoes-recovery](bug-unfinished-upgrade-undoes-recovery.md) | fixed | Until an upgrade was finished, recovery could undo acknowledged changes. |
| [migrated-cluster-refuses-its-backup](bug-migrated-cluster-refuses-its-backup.md) | fixed | A cluster that began with 0.1 refused its backup, and its advice loaded the catalog of 0.1. |
| [names-keep-a-backup-out](bug-names-keep-a-backup-out.md) | fixed | If the nodes named the segments that they had lost, a backup was refused while the ledgers were down. |
| [backup-passes-paused-ledgers](bug-backup-passes-paused-ledgers.md) | fixed | A backup was loaded beside paused ledgers, whose later changes a restart then undid. |
| [repair-spreads-an-old-log](bug-repair-spreads-an-old-log.md) | fixed | Repair spread the log from two old disks. |
| [restore-believes-old-holders](bug-restore-believes-old-holders.md) | fixed | A plain restore opened on two old disks. |
| [rot-after-a-power-cut](bug-rot-after-a-power-cut.md) | fixed | Old ledgers opened past a segment that rotted after a power cut. |
| [backup-passes-firewalled-ledgers](bug-backup-passes-firewalled-ledgers.md) | fixed | A backup was loaded beside ledgers behind a firewall. |
| [restored-memory-forgets-votes](bug-restored-memory-forgets-votes.md) | open | A machine that is restored with its memory forgets its votes. |
| [restore-forgets-late-settings](bug-restore-forgets-late-settings.md) | open | A restore of the map forgets what was set while the ledgers were down. |
| [objects-after-a-loss-expire](bug-objects-after-a-loss-expire.md) | fixed | Objects that an accepted loss left out were erased unless someone looked for them. |
| [survey-misses-all-holders](bug-survey-misses-all-holders.md) | fixed | A replaced ledger could acknowledge beside holders whose loss had been accepted. |
| [two-fast-clocks-move-the-time](bug-two-fast-clocks-move-the-time.md) | fixed | Two fast clocks of four moved the cluster's time. |
| [restore-reuses-a-generation](bug-restore-reuses-a-generation.md) | fixed | A restore without some holders opened the same generation again, and `log-undone` stayed silent. |
| [old-healer-is-refused-a-marked-volume](bug-old-healer-is-refused-a-marked-volume.md) | fixed | A healer of 0.3.0 was refused a volume that another site had marked. |
| [undelete-drops-a-short-retention](bug-undelete-drops-a-short-retention.md) | fixed | `undelete` dropped a retention that had under a minute left. |
| [completion-beside-down-holders](bug-completion-beside-down-holders.md) | fixed | A completion got 200 while its holders were known to be down. |
| [swap-waits-for-the-log](bug-swap-waits-for-the-log.md) | fixed | Repair waited for a log that waited for repair. |
| [ledgers-and-repair-wait](bug-ledgers-and-repair-wait.md) | fixed | Empty ledgers and repair waited for each other. |
| [backup-refused-without-map](bug-backup-refused-without-map.md) | fixed | A backup was refused if the map was lost too. |
| [restore-ends-encryption](bug-restore-ends-encryption.md) | fixed | A restore ended the encryption of old data. |
| [late-migrate-undoes-writes](bug-late-migrate-undoes-writes.md) | fixed | A load of a backup that stalled, and went on after another, undid the changes since. |
| [overlapping-loads-undo-writes](bug-overlapping-loads-undo-writes.md) | fixed | It still could if both ran at once, and it stalled right after its last look. |
| [old-witnesses-end-the-log](bug-old-witnesses-end-the-log.md) | fixed | Empty ledgers believe two holders on old disks while the others are off. |
| [unmarked-segment-rots-unnamed](bug-unmarked-segment-rots-unnamed.md) | fixed | Rot in the log's end leaves no trace on a node that could not mark it. |
| [rebuilt-map-hides-a-rotten-log-end](bug-rebuilt-map-hides-a-rotten-log-end.md) | fixed | If the map was lost too, `restore` gave up a rotten end of the log unasked. |
| [forks-digest-outvotes-a-sound-store](bug-forks-digest-outvotes-a-sound-store.md) | fixed | Ledgers that came back with a lost fork made another throw its store away. |
| [long-entry-keeps-archive-full](bug-long-entry-keeps-archive-full.md) | fixed | One long entry of the log kept an emptied archive of tiny disks full. |
| [accepted-loss-is-forgotten](bug-accepted-loss-is-forgotten.md) | fixed | Empty ledgers stayed closed over a loss that had been accepted. |
| [accepted-loss-outruns-a-ledger](bug-accepted-loss-outruns-a-ledger.md) | fixed | `--accept-loss` gave up changes that a running ledger had. |
| [overlapping-checkpoints-lose-a-piece](bug-overlapping-checkpoints-lose-a-piece.md) | fixed | Overlapping checkpoints could both lose a piece. |
| [checkpoints-share-pieces](bug-checkpoints-share-pieces.md) | fixed | One lost piece spoiled both checkpoints. |
| [hung-site-pauses-all-writes](bug-hung-site-pauses-all-writes.md) | fixed | Hung disks in one of four sites stopped every write for 10 to 20 s. |
| [late-site-stops-writes](bug-late-site-stops-writes.md) | fixed | A site that answers late held up each write three times. |
| [late-ledger-ends-epochs](bug-late-ledger-ends-epochs.md) | fixed | A late ledger stopped all writes for 12 s. |
| [ledgers-refuse-too-late](bug-ledgers-refuse-too-late.md) | fixed | Overloaded ledgers refused too late. |
| [log-outgrows-its-list](bug-log-outgrows-its-list.md) | fixed | The log could outgrow its list, while writes were still acknowledged. |
| [failing-checkpoints-pile-up](bug-failing-checkpoints-pile-up.md) | fixed | A ledger whose checkpoints kept failing kept the job, and piled pieces up. |
| [segment-name-used-twice](bug-segment-name-used-twice.md) | fixed | Tries of one segment could give one name to two files. |
| [failed-frees-of-log-pass](bug-failed-frees-of-log-pass.md) | fixed | Files of the log that the nodes failed to free raised no warning. |
| [unfinished-upgrade-lacks-fixes](bug-unfinished-upgrade-lacks-fixes.md) | fixed | Some fixes hold only once an upgrade is finished. |
| [finish-without-a-key-stops-writes](bug-finish-without-a-key-stops-writes.md) | fixed | `upgrade finish` raised the format with no key, and all writes stopped. |
| [late-ledger-fails-its-sites-changes](bug-late-ledger-fails-its-sites-changes.md) | open | A ledger that answers half a second late fails some changes in its site. |
| [late-site-slows-all-writes](bug-late-site-slows-all-writes.md) | open | A site that answers late slows writes in every site. |
| [cut-link-holds-a-write](bug-cut-link-holds-a-write.md) | open | A cut link holds a write for 5 s. |
| [own-etcds-hung-member-keeps-clients](bug-own-etcds-hung-member-keeps-clients.md) | fixed | A hung member of the user's own etcd keeps its clients. |
| [healthy-outlasts-a-cut](bug-healthy-outlasts-a-cut.md) | fixed | The console says "Healthy" for seconds after a site is cut off. |
| [stored-counts-failed-uploads](bug-stored-counts-failed-uploads.md) | fixed | "Stored" counts uploads that failed. |
| [console-misleads](bug-console-misleads.md) | fixed | The console drew a thin margin in green, advised starting processes that ran, and hid warnings on a phone. |
| [room-counts-all-of-a-large-disk](bug-room-counts-all-of-a-large-disk.md) | fixed | The status gave a site with one large disk room that it lacked. |
| [apply-omits-machine-warnings](bug-apply-omits-machine-warnings.md) | fixed | `apply` did not repeat `plan`'s warnings about machines. |
| [pruning-rests-with-work-left](bug-pruning-rests-with-work-left.md) | fixed | Pruning rested for ten minutes with work left. |
| [packed-copies-stop-the-erasing](bug-packed-copies-stop-the-erasing.md) | fixed | Packing a write-once bucket raised a false alarm a day later. |
| [deletes-outrun-pruning](bug-deletes-outrun-pruning.md) | fixed | Steady deletes could outrun pruning. |
| [undelete-goes-by-operators-clock](bug-undelete-goes-by-operators-clock.md) | fixed | `undelete` on a machine with a wrong clock spoiled dates. |
| [packed-write-once-called-forged](bug-packed-write-once-called-forged.md) | fixed | Without the catalog, the status called sound write-once objects forged. |
| [retried-upload-warns](bug-retried-upload-warns.md) | fixed | A part that was sent twice raised a write-once warning while its upload was open. |
| [backup-merges-set-aside-references](bug-backup-merges-set-aside-references.md) | fixed | After a backup was loaded, deleting an object that was set aside erased a live one. |
| [undelete-waits-for-silent-gateway](bug-undelete-waits-for-silent-gateway.md) | fixed | `undelete` hung while the first gateway was silent. |
| [copy-of-a-copy-is-set-aside](bug-copy-of-a-copy-is-set-aside.md) | fixed | A write-once object that had been packed twice came back twice. |
| [old-trust-dates-by-operators-clock](bug-old-trust-dates-by-operators-clock.md) | fixed | Commands on keys and buckets went by the operator's clock if they knew no running gateway. |
| [apply-moves-all-ledgers](bug-apply-moves-all-ledgers.md) | fixed | `apply` accepted new addresses for most of the running ledgers. |
| [new-authorities-finish-the-upgrade](bug-new-authorities-finish-the-upgrade.md) | fixed | Replacing the authorities shut the earlier release out. |
| [search-skips-reopened-upload](bug-search-skips-reopened-upload.md) | fixed | After an accepted loss, a search left out a completed upload, whose data was then erased. |
| [backup-without-a-log-does-not-leap](bug-backup-without-a-log-does-not-leap.md) | fixed | With no log left, a loaded backup kept erased parts, and old ledgers took it for the earlier history. |
| [backup-loses-packs-beside-new-disks](bug-backup-loses-packs-beside-new-disks.md) | fixed | A backup that was loaded beside a site on new disks lost the objects that were packed since. |
| [old-trust-sees-no-gateway](bug-old-trust-sees-no-gateway.md) | fixed | The console called a cluster silent after its gateways were replaced. |
| [handshake-holds-up-a-gateway](bug-handshake-holds-up-a-gateway.md) | fixed | A connection that said nothing held up a gateway's stop for 30 s. |
| [handshake-holds-up-a-stop](bug-handshake-holds-up-a-stop.md) | fixed | A half-made connection held an etcd member's stop up for two minutes. |
| [digests-hang-a-stop](bug-digests-hang-a-stop.md) | fixed | An etcd member that stopped while peers compared their databases with it could hang. |
| [interrupted-repair-pays-twice](bug-interrupted-repair-pays-twice.md) | open | Helpers or gateways that keep going down push a repair past promise 5's bound. |
| [unpolled-disks-raise-the-bill](bug-unpolled-disks-raise-the-bill.md) | fixed | A site's rebuild fetched twice if it began before all its new disks were known. |
| [undecodable-volume-awaits-nobody](bug-undecodable-volume-awaits-nobody.md) | fixed | After a blackout, a volume that could not yet be decoded did not wait for its returning holders. |
| [deposits-cross-after-a-blackout](bug-deposits-cross-after-a-blackout.md) | fixed | Repair completed, over the links, the log's deposits that were made while racks returned. |
| [returning-site-sends-stray-bytes](bug-returning-site-sends-stray-bytes.md) | fixed | The links counted the ledgers' merged log as repair. |
| [setting-half-applied](bug-setting-half-applied.md) | fixed | An interrupted change of a bucket's settings was listed, and did not hold. |
| [resume-is-undone-after-restore](bug-resume-is-undone-after-restore.md) | fixed | A setting that was lifted just after a restore came back. |
| [change-lands-after-revoke](bug-change-lands-after-revoke.md) | fixed | A revoked key's changes landed when a link returned. |
| [deletes-by-id-starve-a-put](bug-deletes-by-id-starve-a-put.md) | fixed | Deletes by id starved a PUT of the same key. |
| [loaded-backup-is-never-packed](bug-loaded-backup-is-never-packed.md) | fixed | A backup's small objects were never packed. |
| [killed-backup-leaves-its-file](bug-killed-backup-leaves-its-file.md) | fixed | A killed backup left its hidden file for good. |
| [loaded-backup-drops-limits](bug-loaded-backup-drops-limits.md) | fixed | A loaded backup did not bring back limits and pauses, and a rebuilt map had none at first. |
| [backup-overwrites-settings](bug-backup-overwrites-settings.md) | fixed | A loaded backup overwrote a sound map's pauses and drains. |
| [resume-erasing-misses-new-site](bug-resume-erasing-misses-new-site.md) | fixed | `reclaim resume` from an older folder did not know a new site. |
| [planted-junk-outlives-a-drain](bug-planted-junk-outlives-a-drain.md) | fixed | Junk that a gateway had planted took a drained fragment's place. |
| [planted-junk-has-the-true-digest](bug-planted-junk-has-the-true-digest.md) | fixed | Planted junk with the true digest took a drained fragment's place. |
| [new-leaders-vet-and-starve-repair](bug-new-leaders-vet-and-starve-repair.md) | fixed | A repair all but stopped under short-lived leaders. |
| [dry-search-says-data-may-be-lost](bug-dry-search-says-data-may-be-lost.md) | fixed | A dry search took stripes that were being erased for a loss. |
| [rolling-restart-rebuilds-the-log](bug-rolling-restart-rebuilds-the-log.md) | open | An upgrade has repair rebuild a little. |
| [room-on-too-few-nodes](bug-room-on-too-few-nodes.md) | fixed | Before rebalancing, a site refused writes while the status showed room. |
| [emptied-site-has-no-bytes-left](bug-emptied-site-has-no-bytes-left.md) | fixed | The status had no bytes left to rebuild in a site whose disks were all emptied. |
| [abandoned-history-closes-empty-ledgers](bug-abandoned-history-closes-empty-ledgers.md) | fixed | An abandoned history of generation zero kept empty ledgers closed. |
| [bench-charges-recoding](bug-bench-charges-recoding.md) | fixed | The heal's benchmark charged recoding to repair. |
| [slow-targets-start-over](bug-slow-targets-start-over.md) | fixed | Repair started again whenever a target turned slow. |
| [busiest-disks-called-slow](bug-busiest-disks-called-slow.md) | fixed | When all disks turned slow at once, repair left the busiest in turn. |
