// Package guard decides how an etcd member may come back. It is pure.
//
// Raft assumes that a member remembers what it promised: its term, its vote and the entries that it
// acknowledged. An erased disk or an old copy breaks that, and a member cannot tell from its own files.
// So at every start it asks its peers, outside Raft, and is held to three rules.
//
//  1. Each member counts upwards while it runs, and its peers keep the highest count that they heard.
//     A member that is behind its count, or whose files are gone or damaged, never votes under its old
//     id again. It waits for a leader, and rejoins as a learner.
//  2. A copy may be too fresh for the count to show. If the others have a leader, that leader first
//     commits an entry without the member, after which every committed entry is on a quorum of the
//     others, unless the leader still counts an acknowledgement from the member's last run. It says
//     which, and the member rejoins if its log does not hold it. It also rejoins if the leader's log lacks
//     the last entry that it knows to be committed. Then the others have gone back in time, and on without it.
//  3. If they have none, as after a power cut, the member must vote. Until it has caught up, it votes
//     only for a peer whose log is the best of those that answer, and stands only if its own is.
//
// In each case it first takes up the highest term that it heard of, with its vote in that term spent.
//
// A committed entry is on three of five members. While at most two are absent, erased or rolled back,
// one that answers still holds it, so the best log does, and rule 3 elects no leader without it.
//
// What remains takes three faults at once. A member returns with a copy taken after the last count that
// any answering peer heard, and the only two others that hold its newest entries are silent for the
// whole of its wait, or have forgotten them too. That looks exactly like an honest restart.
package guard

import (
	"cmp"
	"fmt"
	"slices"
)

// History names one founding of a group, at random. Logs of different histories cannot be compared.
type History uint64

// Position is the last entry of a log.
type Position struct{ Term, Index uint64 }

// Compare orders logs as Raft's elections do.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// Report is what one member tells another about itself.
type Report struct {
	Name    string
	Blank   bool     // its folder holds nothing, not even damaged files
	History History  // zero if it has none, or cannot read it
	Voter   bool     // it has a voter's log, and no reason to think it old or damaged
	Current bool     // it is running, and has caught up since it started
	Leader  string   // whom it follows now
	Term    uint64   // the highest that it has seen
	Last    Position // given only while it follows no one
	Count   uint64   // its own
	Heard   uint64   // the highest count that it has heard from the member that asks

	// Founders are those of its History, or while it is Blank the members of its topology. A member of 0.2.0 names none.
	Founders []string `cbor:",omitempty"`

	Stranger bool // the member that asks was not among the founders of its History
	Doubtful bool // as in a View

	Origin             History    // the founding that its History was re-formed from, or else the same
	Generation, Latest Generation // of its log, and the highest that it has heard of
	Sound              bool       // it would be a Voter if it were not retired
	Seats              int        // the group's voters: all of the cluster file's, except while a re-formed group grows
}

// View is what a starting member knows.
type View struct {
	Self     Report
	Count    uint64   // the member's own, as its disk has it
	Doubtful bool     // its log is sound, but its database may not be
	First    bool     // it is the first member in the cluster file
	Size     int      // members in the cluster file
	Peers    []Report // those that answered
	Waited   bool     // absent peers have had time to answer, and running ones to elect a leader
}

// Step is what a starting member does next.
type Step int

// The steps.
const (
	Wait   Step = iota // ask again
	Found              // write the first log of History, or of a new one if that is zero
	Ask                // have Leader vouch for it, by rule 2
	Rejoin             // have Leader replace it by a learner
	Vote               // start in Term, trusting only Trusted, by rule 3
)

// Decision is a step with its arguments, and the reason in words for the log.
type Decision struct {
	Step    Step
	Why     string
	History History
	Leader  string
	Term    uint64
	Trusted []string
	Keep    bool // it rejoins with a log that has committed entries which the group has lost
	Best    bool // the member's own log is the best: it trusts every peer, also absent ones
}

// Decide gives a starting member's next step.
func Decide(v View) Decision {
	if history, ok := v.founding(); ok {
		return Decision{Step: Found, History: history}
	}
	unfit := v.unfit()
	switch leader := v.leader(); {
	case leader != "" && unfit != "":
		return Decision{Step: Rejoin, Leader: leader, Why: unfit}
	case leader != "" && v.Doubtful:
		return Decision{Step: Rejoin, Leader: leader, Why: "its database is in doubt"}
	case leader != "":
		return Decision{Step: Ask, Leader: leader, Term: v.term()}
	case Led(v.Peers):
		return Decision{Why: "its peers follow a leader that it cannot reach"}
	case v.Self.Blank && !v.Behind():
		return Decision{Why: "its folder is empty, so it needs either a leader or every other member"}
	case unfit != "":
		return Decision{Why: unfit + ", so it needs the others to elect a leader"}
	}
	return v.election()
}

// Behind says whether a peer has heard a higher count from this member than its disk knows.
func (v View) Behind() bool {
	for _, p := range v.Peers {
		if (p.History == v.Self.History || v.Self.Blank) && p.Heard > v.Count {
			return true
		}
	}
	return false
}

func (v View) unfit() string {
	switch {
	case v.Self.Blank:
		return "its folder is empty"
	case v.Self.Retired():
		return "its group has been re-formed"
	case v.Behind():
		return "its folder is an old copy"
	case !v.Self.Voter:
		return "its log is old, damaged or incomplete"
	}
	return ""
}

// founding tells a first start from an erased disk: every peer answers, and none has ever heard from
// this member. The first member names the history, and the others take it up. One that was seated later, or comes to a
// re-formed group, is no founder although nobody has heard from it. All must name the same founders, or their logs would differ from the first entry.
func (v View) founding() (History, bool) {
	if !v.Self.Blank || !v.complete() || v.Behind() {
		return 0, false
	}
	var history History
	for _, p := range v.Peers {
		if len(p.Founders) > 0 && !slices.Equal(p.Founders, v.Self.Founders) {
			return 0, false
		} else if p.Blank {
			continue
		}
		if p.History == 0 || p.Stranger || history != 0 && p.History != history {
			return 0, false
		}
		history = p.History
	}
	return history, v.First == (history == 0)
}

// Led says whether any of these members follows a leader. A learner's word does not count: it holds no
// elections, so it goes on naming one that is dead.
func Led(peers []Report) bool {
	return slices.ContainsFunc(peers, func(p Report) bool { return p.Voter && p.Leader != "" })
}

// leader names the peer that says it leads.
func (v View) leader() (name string) {
	var term uint64
	for _, p := range v.Peers {
		if p.Leader == p.Name && p.Term > term {
			name, term = p.Name, p.Term
		}
	}
	return name
}

func (v View) election() Decision {
	voters, current, best := 1, 0, v.Self.Last
	for _, p := range v.Peers {
		if v.votesWith(p) {
			voters++
			if p.Current {
				current++
			}
			if p.Last.Compare(best) > 0 {
				best = p.Last
			}
		}
	}
	switch quorum := Quorum(cmp.Or(v.Self.Seats, v.Size)); {
	case voters < quorum:
		return Decision{Why: fmt.Sprintf("only %d of the %d members it needs answer with a sound log", voters, quorum)}
	case !v.Waited && (!v.complete() || current >= quorum || v.Doubtful):
		return Decision{Why: "it gives the other members a moment"}
	}
	d := Decision{Step: Vote, Term: v.term(), Best: v.Self.Last == best}
	if !v.complete() {
		d.Term++ // an absent peer may still lead, counting on entries that this member no longer has
	}
	for _, p := range v.Peers {
		if v.votesWith(p) && p.Last == best {
			d.Trusted = append(d.Trusted, p.Name)
		}
	}
	return d
}

func (v View) complete() bool          { return len(v.Peers) == v.Size-1 }
func (v View) votesWith(p Report) bool { return p.Voter && p.History == v.Self.History }

func (v View) term() uint64 {
	term := v.Self.Term
	for _, p := range v.Peers {
		if p.History == v.Self.History {
			term = max(term, p.Term)
		}
	}
	return term
}

// Quorum is the majority of a group.
func Quorum(size int) int { return size/2 + 1 }

// Voucher is what a leader says of a member, having just committed an entry without it.
type Voucher struct {
	Voter   bool   // the member's id is that of a voter, at the address in the cluster file
	Term    uint64 // the leader's
	Matched uint64 // the last index that the member acknowledged to this leader, if any
	Entry   Entry  // the leader's, at the member's commit index
	Commit  uint64 // the leader's commit index
}

// Entry is a digest of one entry of a log, or zero if the log does not have it. A Position would not do: after a
// rollback, the same terms and indexes are given out again.
type Entry uint64

// Continues says whether the leader's log goes on from a log with this committed entry.
func (v Voucher) Continues(committed Entry) bool { return committed != 0 && v.Entry == committed }

// Lacks says that the group has lost an entry that was committed at this index, so it has gone back in time. A leader
// that has only deleted its old entries cannot tell.
func (v Voucher) Lacks(committed Entry, index uint64) bool {
	return v.Commit < index || v.Entry != 0 && committed != 0 && v.Entry != committed
}

// Covers says whether a log that ends at last is sure to hold all that the leader counts on.
func (v Voucher) Covers(last Position) bool {
	return v.Voter && (v.Matched == 0 || last.Term == v.Term && last.Index >= v.Matched)
}

// Outvoted says whether a member's database is the wrong one, given the digests of the voters that
// answered: at least two agree on another digest, and they outnumber the voters that share its own.
func Outvoted[D comparable](own D, voter bool, others []D) bool {
	votes := map[D]int{}
	if voter {
		votes[own]++
	}
	for _, d := range others {
		votes[d]++
	}
	for d, n := range votes {
		if d != own && n >= 2 && n > votes[own] {
			return true
		}
	}
	return false
}
