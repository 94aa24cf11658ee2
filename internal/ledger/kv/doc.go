// Package kv is a ledger's copy of the catalog: etcd's keys, revisions, transactions and leases, in Pebble.
// It knows nothing of S3.
//
// # Invariants
//
//   - What it holds depends only on the commands that were applied, and their order. It reads no clock. Neither its
//     options, nor restarts, nor the grouping of commands into calls of Apply changes a result.
//   - Any command can be applied. One that is malformed or too large fails alike in every copy, and changes nothing.
//   - After a crash it is as it was at the end of some Apply, which Applied names. It has no write-ahead log of its own:
//     the caller applies the later entries again.
//   - Its memory is set by its options, and does not grow with the number of keys.
//
// Changing what a command does, or one of the limits in limits.go, changes how an old log replays. That needs a new
// format of the log's entries.
//
// # Where it differs from etcd
//
//   - The disk has only each key's current value. Recent changes are kept in memory, for watches and for reads at an
//     earlier revision, until Forget, a restart or Options.HistoryBytes drops them. So Apply refuses to read the past.
//   - A range with a limit is counted only as far as countAtLeast keys, or one past the limit. Use Totals for more.
//   - A transaction may visit only so many keys, since every ledger waits for it.
//   - Ranges come in ascending order of keys, and cannot be filtered by revision.
//   - Leases run out only by a command, and there are few of them.
//
// It adds weights and their totals (see Weigh and AskTotals), ranges that seek past folders (see Fold), and a digest of its contents.
// It can also say which entries an answer shows (see Show).
//
// # Layout
//
// Numbers are unsigned varints. The other records are a format byte and CBOR.
//
//	k key      mod revision, that less the create revision, flags, [version], [lease], [account length, weight], value
//	t account  the number of keys that are weighed under it, and the sum of their weights
//	l          all leases
//	s          the format, the last entry applied, the revision and the digest
//
// An entry's data is a format byte and a zstd frame of commands. Each is a byte for its kind, a length and the content.
//
// The digest is the sum of the XXH3 hashes of all k rows. So it is cheap to keep, and Verify can check it against the disk.
package kv
