# A catalog for ten billion objects: the ledger

**State: the engine is built and tested, and no role runs it yet.** The catalog is still in etcd groups.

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
| `etcdapi` | Serves a ledger to etcd's client. | |
| `archive` | Encrypted segments and checkpoints, and the restore from them. | below |

- **Admission counts calls until they are answered,** and not only while they queue. A slow etcd, disk or peer therefore fills the same bound, and the refusal comes before the log.
- **Copies of a waiting transaction are not merged,** as the first design had it. Two clients that send the same "create if absent" would both be told that they had won. Only the client knows what is a copy.
- **A proposal names its epoch, and is void in any other.** So once a later epoch is stable, its ledger knows that it never applied, and proposes it again. Losing etcd then causes no error.
  At first it named the epoch that was promised. But an epoch's first entry stands for the last event before it, and a call took that empty entry for its own. The simulations missed this while their syncs took no time.
- **Ledgers compare digests, and one that the voters outvote stops.** At first any two peers could stop it, which two standbys copied from one bad disk would have done to every sound ledger.
- **A checkpoint's pieces are named by their content.** Pebble's file names would spare us reading the store, but a store that has gone back gives them out again.

## What the next steps need to know

**The role.**
- It must supply `Peers`, which carries opaque bytes, and a connection to etcd that repeats no put. The group must serve only the ledgers: they compact it every ten seconds, and whoever may write `ledger.Key` may change everything.
- `etcdapi` checks nobody's rights. The healers' limits must move before it. Listings and totals have no call on the wire yet: they are `Store.List` and `Store.Totals`.
- Choose the voters. [ledger-consensus](ledger-consensus.md#what-majorities-cost) has the table.
- **Something must call `Trust`,** or ledgers that all restart while one voter is away wait for it for ever. So do ledgers that restart amid a fork. The archive's newest segment is the natural evidence. The status must say what they wait for.
- Set `Resident` to the catalog's `N`, `f`, `b`, `g` and `~`. A minute of the past takes about 2 GB of `HistoryBytes` at 20,000 commits a second (computed). The default holds 2 s of that, and a restart drops it all.
- Pebble ends the process if it cannot write its log, and the ledger stops at any other disk error. So refuse growth well before the SSD is full, by `Store.DiskBytes`.
- "Ledger" is also the name of a file in an etcd member's folder. Rename that one.

**The catalog.**
- `group.repeat` should learn that `ErrBusy` means "not logged", as it knows of `ErrNoLeader`. A write that etcd loses in an election waits 10 s for `ErrUnknown`, so the copies are still needed.
- **`Objects` would be wrong beyond 1,024 samples,** since a limited range is counted no further. It and `Tally` must move to weights. `kv.Weigh` can be called where the client adds checksums today.
- A transaction may visit 131,072 keys. `BeginRestore` deletes a whole group in one, and `Prune` should be checked against that limit.
- A watch reaches back only as far as the history in memory. Events for webhooks need a cursor that outlives that, such as a row written with the change.

**The archive.**
- Nothing stores segments yet, so **a write is acknowledged once it is stable, and not once it is archived.** The wait belongs in `apply`, before `queue.applied`, which has each entry and its digest.
- `Storage.List` must be answered by a quorum of nodes. Nothing reads pieces back, and checkpoints share the cold ones, so the nodes' scrub and repair must cover them.
- A late segment from before a restore makes every later restore fail with `ErrDiverged`. Give the archive new names after each, or fence the old writers.
- A ledger starts from any copy of a store: put it in the folder, and the log begins from there. That serves a restore, a ledger that `Status` calls stranded, and a migration. Nothing carries such a copy between machines yet.
- A migration needs a way to load rows with their old revisions, which `kv` lacks. The digest is a sum over the rows, so it can be computed in any order.
