# A catalog for ten billion objects: the ledger

**State: built.** Since 0.2.0 the ledgers always hold the catalog. This entry is from when they were a setting.

## The problem

The catalog is full at 400 million objects, which 2,000 writes a second reach in 2.3 days. By then it takes 160 members of etcd and 1 TB of memory
([catalog-at-size](catalog-at-size.md)). Its restore infers an order from dates, and many of this journal's bugs come from that.

## The options

Throwaway programs measured these, with five members 30 ms apart on an overloaded host.

| option | finding |
|---|---|
| Today's commits on one etcd group | 4,100 a second, and 4,300 bytes between sites for each. |
| Recent records in etcd, and older ones in tables | About 6,000 a second for a group, so it needs several. "Absent from etcd" stops meaning absent, so every condition, listing and quota needs a second form. |
| Our own Raft groups over Pebble | Not tried. We would write the transport, snapshots and splits again, for 1.5 TB that fits one SSD. |
| Another database | All are outside services, and the one that we could try lost rows in a failover. |
| **One etcd group that only orders batches, and a full copy in each site** | 20,000 a second and more, at about 600 bytes between sites. The catalog's protocols and race tests stay as they are. |

## The design

    gateway ─ ledger ─ etcd (one key) ═links═ the other ledgers
                └─ segments and checkpoints ─▶ the archive's nodes

Each package's comment is its specification. All are under `internal/ledger`.

| package | its job | decisions |
|---|---|---|
| `consensus` | Which entries are stable, whatever happens to etcd. No I/O. | [ledger-consensus](ledger-consensus.md) |
| `kv` | etcd's transactions on Pebble, as a function of the log. | [ledger-store](ledger-store.md) |
| `wal`, `lsm` | The log on a ledger's own disk, and the opening of Pebble. | |
| `ledger` | The queue, the watch and the messages. It drives the three above. | below |
| `etcdapi`, `client` | Serve a ledger to etcd's client, and add what that lacks. | |
| `server` | The role: its ports, who may do what, its health and its room. | [ledger-role](ledger-role.md) |
| `archive` | Encrypted segments and checkpoints, and the restore from them. | below |

- **Admission counts calls until they are answered,** and not only while they queue. A slow etcd, disk or peer therefore fills the same bound, and the refusal comes before the log.
- **Copies of a waiting transaction are not merged,** as the first design had it. Two clients that send the same "create if absent" would both be told that they had won. Only the client knows what is a copy.
- **A proposal names its epoch, and is void in any other.** So once a later epoch is stable, its ledger knows that it never applied, and proposes it again. Losing etcd then causes no error.
  At first it named the epoch that was promised. But an epoch's first entry stands for the last event before it, and a call took that empty entry for its own. The simulations missed this while their syncs took no time.
- **Ledgers compare digests, and one that the voters outvote stops.** At first any two peers could stop it, which two standbys copied from one bad disk would have done to every sound ledger.
- **A checkpoint's pieces are named by their content.** Pebble's file names would spare us reading the store, but a store that has gone back gives them out again.

## What the next steps need to know

**To make it the default,** change `lab.Options.Catalog`, the flag of `bench faults`, and `deploy/cluster.yaml`. `REGROW_TEST_STORE=ledger` shows what then fails: see [ledger-role](ledger-role.md#the-existing-simulations-on-ledgers).

**What only etcd needs** in `meta/catalog` is in `samples.go`, `count.go`, `tally.go`, `bundle.go` and `packing.go`, and behind each `ledger == nil`. `putListed` and `deleteListed` then become one operation each.
A migration must still read bundles.

- Nothing [brings back an object whose record was lost or forged](bug-lost-records-stay-lost.md). Mend that first.
- A write that etcd loses in an election waits 10 s for `ErrUnknown`, so `group.repeat` still sends copies.
- A quota adds up its bucket's open uploads each second, in each gateway that writes to it. If that takes over 5 s, which should need some 300,000 uploads (computed), the bucket's writes fail.
- `Prune` forgets 42 blobs in a call, eight at a time, or about 2,500 a second (computed). Steady deletes at a higher rate would outrun it.
- A watch reaches back only as far as the history in memory. Events for webhooks need a cursor that outlives that, such as a row written with the change.
- Records are CBOR maps, so versions, tags and retention can be added as fields. The space `v` is free.
