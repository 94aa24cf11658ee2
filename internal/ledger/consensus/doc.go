// Package consensus decides which entries of the ledgers' log are stable. It is a state machine with no I/O: reports,
// etcd's events and ticks go in, and writes and messages come out. model/ledger.pml models the same rules.
//
// # What it promises
//
//   - All stable entries lie on one chain, so an entry that has been applied is never undone.
//   - A proposal's data is in that chain at most once, and only in the epoch that the proposal names.
//
// Both hold if messages are lost, repeated or late, if any ledgers crash, and if etcd is erased, goes back to an old
// copy, or splits into two groups that both run. They hold if a ledger starts on an old or empty disk, provided that
// it has recovered before the next one does so. Time decides only when something is tried.
//
// One thing is asked of etcd: a single watch stream shows a single history. Going back takes a restart, which breaks
// every stream. A ledger that sees this fail stops with ErrDiverged.
//
// # The rules
//
// They are Raft's, with two changes. The quorums are unequal: two voters make an entry stable, so all voters but one
// must agree to a new epoch, which is Raft's term. And no leader sends entries out. Every ledger puts its proposals
// under one key of etcd, and an epoch's entries are the events of that key, in one history of etcd.
//
//  1. Markers. On each new watch a ledger puts a marker, which is an empty proposal, and ignores all events before it.
//     No proposal is put twice. So two watches that show the same event, at or after their markers, show the same history.
//  2. Following. A ledger appends an event to its log if the event before it, on the same watch, is the log's last entry.
//  3. Fetching. A ledger may copy from any log that ends later than its own, by epoch and then index. It drops only
//     the entries that conflict. That is how it catches up, and how its log comes to meet a new watch.
//  4. Vouching. A ledger reports the end of its synced log. The report vouches for that log, unless the ledger has
//     promised a later epoch. An entry of the current epoch is stable, with all before it, once two voters vouch for it.
//     There is one voter in a site.
//  5. Epochs. If a marker comes back from etcd but reaches no log, nobody follows that history. Its ledger then picks
//     a higher epoch, which no other can pick. Once all voters but one have promised it, and none of their logs ends
//     later than its own, it appends the epoch's first entry. That stands for the latest event on its watch.
//
// # Old disks
//
// A ledger cannot tell whether its disk is the one that it last wrote. So it starts as recovering, and neither its
// vouching nor its promises count.
//
//  6. Recovery. It has recovered once the others have made stable a proposal from this start. It has also recovered once
//     it has heard from every other member, and its log ends no earlier than theirs did. See also Machine.Trust.
//  7. Sessions. A report counts only if it echoes the receiver's nonce. The receiver picks a new one, and forgets what
//     the sender has said, when it sees that the sender has restarted.
//  8. Promises are asked for twice, so that there was a moment at which the whole quorum held them. Whoever forgets
//     its promise later learns it again as it recovers.
//
// # Changing the voters
//
// Any other ledger is a standby. It follows, fetches and proposes, and hears from the voters what is stable.
//
//  9. Joint consensus. One entry names both the voters and their successors, and from there on each quorum is needed of
//     both. Once that entry is stable, a second names only the successors. A ledger goes by the last such entry in its
//     log. It counts vouches only from that entry on, and only if it is among that entry's voters.
package consensus
