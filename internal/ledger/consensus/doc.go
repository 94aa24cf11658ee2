// Package consensus decides which entries of the ledgers' log are stable. It is a state machine with no I/O: reports,
// etcd's events and ticks go in, and writes and messages come out. model/ledger.pml models the same rules.
//
// # What it promises
//
//   - All stable entries lie on one chain, so an entry that has been applied is never undone.
//   - A proposal's data is in that chain at most once: in the entry, if any, that has both its ID and its epoch.
//
// Both hold if messages are lost, repeated or late, if any ledgers crash, and if some or all of etcd is erased, goes back
// to an old copy, or splits into two groups that both run. They hold if a ledger starts on an old or empty disk, provided
// that it has recovered before the next one does so. Time decides only when something is tried.
//
// # The rules
//
// They are Raft's, and an epoch is its term. But no leader sends entries out. Every ledger puts its proposals under one key
// of etcd, and an epoch's entries are the events of that key.
//
//  1. Markers. On each new watch a ledger puts a marker, which is an empty proposal, and ignores all events before it.
//     No proposal is put twice. So an event from there on was not copied from another history of etcd.
//  2. Following. A ledger appends an event to its log if the event before it, on the same watch, is the log's last entry.
//  3. Fetching. A ledger may copy from any log that ends later than its own, by epoch and then index. It drops only
//     the entries that conflict. That is how it catches up, and how its log comes to meet a new watch.
//  4. Vouching. A ledger reports the end of its synced log, with its hash. The report vouches for that log, unless the
//     ledger has promised a later epoch. An entry of the current epoch is stable, with all before it, once a majority of
//     the voters vouch for it. No site has half of the voters.
//  5. Epochs. If a marker comes back from etcd but reaches no log, nobody follows that history. Its ledger then picks
//     a higher epoch, which no other can pick. Once a majority have promised it, and none of their logs ends later than
//     its own, it appends the epoch's first entry. That stands for the latest event on its watch.
//
// # Forks
//
// Unlike a term, an epoch can fork. A member of etcd that lags keeps its watches while the others go back, and then shows
// their new history. Its ledger follows that, unless it has fetched the old one meanwhile. Only one branch can have a
// majority, but it may be the shorter. So a ledger leaves its branch only for a stable entry or a later epoch, half of the
// voters must be on the branch that opens an epoch, and no ledger recovers from a peer on another. If no branch has half,
// the log waits: for the absent voters, or for an operator if it has forked twice. Ledgers that restart before any of them
// knows which branch won wait for Machine.Trust.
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
//  8. Promises are asked for twice, so that there was a moment at which the whole majority held them. Whoever forgets
//     its promise later learns it again as it recovers.
//
// # Changing the voters
//
// Any other ledger is a standby. It follows, fetches and proposes, and hears from the voters what is stable.
//
//  9. Joint consensus. One entry names both the voters and their successors, and from there on a majority is needed of
//     both. Once that entry is stable, a second names only the successors. A ledger goes by the last such entry in its
//     log. It counts vouches only from that entry on, and only if it is among that entry's voters.
//
// A ledger proposes a vote only for a standby that it hears and that has recovered. It proposes no change at all if a later
// topology than its own has chosen the voters. Both only narrow the changes that rule 9 makes safe.
//
// # Reading
//
//  10. Polls. A ledger has every entry that was stable before its poll, once a majority of stable voters have answered that, and the
//     ends of their logs are stable in its own. One of them had vouched for each such entry. A recovering ledger's answer does not count.
//     This rule changes no log, and is not in the model. The package's random histories check it.
//
// # Generations
//
//  11. Openings. A ledger that recovers while no majority of the others serves cannot know which epochs were used before. So it
//     ends the round that it has promised, or a higher one that Machine.Heed has named, and vouches again only in a later epoch.
//     That holds from FirstGeneration on. It adds only promises, which the other rules allow at any time.
package consensus
