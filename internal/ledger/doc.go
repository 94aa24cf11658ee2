// Package ledger runs one full copy of the catalog. Each site has one or more.
//
//	Commit ─ queue ─ etcd (one key) ─ watch ─ consensus ─ wal ─ apply ─ kv ─ answer
//	                                              ║ reports and fetches
//	                                        the other ledgers
//
// Calls wait in a bounded queue. At most every 5 ms, those that wait are compressed into one proposal and put into etcd,
// which only gives them an order. Every ledger watches that key, syncs the entries to its own log, and tells the others.
// Package consensus decides which are stable. Each ledger applies those to its store, and answers its own calls.
//
// # Invariants
//
//   - A command is answered only once it is synced by a majority of the voters, which spans two sites, and is applied at most once.
//   - A command that fails with ErrBusy or ErrNotReady, or is refused as invalid, was not logged and never will apply.
//     After any other error it may have applied, or may yet.
//   - A linearizable read asks a majority of the ledgers where their logs end, and waits until it has applied that. It does not
//     ask etcd, since a group that has gone back would answer that too.
//   - After a start, a ledger answers nothing until it has applied an entry of its own, and so all that came before.
//   - If etcd is lost, calls that were under way are proposed again in the next epoch. Their callers see only a delay.
//   - A ledger stops if its disk fails, if its log conflicts with another's, or if the others outvote its store's digest.
//
// # The log on the nodes
//
// Stable entries would not outlive the ledgers' disks, so they also go to an archive. Package archive has that protocol.
//
//   - A change is shown only once it is safe there, and acknowledged only once it is so in three sites.
//   - A file counts only if a majority vouch for its writer's log, in its epoch, after its holders first gave their present tokens.
//   - A start takes what the archive has, and stores the end of that again before anything rests on it.
//   - A store that opens is never erased because the archive differs from it. It is set aside.
//
// While a majority serve, a ledger that has far to go takes a peer's store in the place of the archive's: see clone.go.
//
// # Formats
//
// The folder holds log (see package wal), store (see package kv) and perhaps set-aside, with an earlier pair of those.
// The folders checkpoint, snapshots, loading and cloning are for work under way, and may be deleted while the ledger is stopped.
// The value in etcd, and each message between ledgers,
// is a format byte, CBOR and a CRC-32C.
//
// The package keeps to the rules for virtual time: it holds no mutex across I/O, and opens no connection itself.
package ledger
