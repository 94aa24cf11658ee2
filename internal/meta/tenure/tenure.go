// Package tenure decides whether an etcd group should depose its leader for being late. It does no I/O.
package tenure

import (
	"cmp"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/health"
)

// Timing is how long one follower's trials of its peers took.
type Timing struct {
	Follower string
	Took     map[string][]time.Duration // by peer
}

// usual is the lower median of a peer's trials, so that one hitch does not count against a leader.
func (t Timing) usual(peer string) time.Duration {
	took := slices.Sorted(slices.Values(t.Took[peer]))
	if len(took) == 0 {
		return 0
	}
	return took[(len(took)-1)/2]
}

// Verdict says that a leader is late.
type Verdict struct {
	Leader string
	Heirs  []string      // the followers that would be much prompter, in the order in which they stand for election
	Late   time.Duration // the least that a trial of the leader usually took, for an heir or one of its quorum
	Trip   time.Duration // the most that any trial took between an heir and its quorum
}

// Judge finds the heirs. An heir forms a quorum with followers that all find the leader much later than the worst trial between
// them and the heir. So there is none where all members are equally late, or late in turn. While delays stay as they are, each
// heir has a quicker quorum than the leader had, so the leadership cannot go round in a circle.
func Judge(leader string, timings []Timing, quorum int) Verdict {
	v := Verdict{Leader: leader}
	for _, heir := range timings {
		type voter struct{ toHeir, toLeader time.Duration }
		var voters []voter
		for _, t := range timings {
			if there, back := heir.Took[t.Follower], t.Took[heir.Follower]; len(there) > 0 && len(back) > 0 {
				voters = append(voters, voter{max(slices.Max(there), slices.Max(back)), t.usual(leader)})
			}
		}
		if quorum < 2 || len(voters) < quorum-1 {
			continue
		}
		slices.SortFunc(voters, func(a, b voter) int {
			return cmp.Or(cmp.Compare(a.toHeir, b.toHeir), cmp.Compare(b.toLeader, a.toLeader))
		})
		trip, late := time.Duration(0), heir.usual(leader)
		for _, nearest := range voters[:quorum-1] {
			trip, late = nearest.toHeir, min(late, nearest.toLeader)
		}
		if health.Outlying(late, trip) {
			v.Heirs, v.Late, v.Trip = append(v.Heirs, heir.Follower), min(cmp.Or(v.Late, late), late), max(v.Trip, trip)
		}
	}
	slices.Sort(v.Heirs)
	return v
}

const (
	// rest bounds what trials cost a group whose commits stay late through no fault of its leader.
	rest = 3 * time.Second

	longestHold   = 2 * time.Minute
	relapseWindow = 30 * time.Second
)

// Patience says when a follower may doubt its leader again. If an heir is soon late too, it is probably the work of leading that
// makes a member late, and another election would not help. So each such heir is left alone for twice as long as the last.
// The zero value is ready.
type Patience struct {
	until     time.Time
	deposedAt time.Time
	hold      time.Duration
}

// Over says that the follower may complain.
func (p *Patience) Over(now time.Time) bool { return !now.Before(p.until) }

// Tried takes in that the follower has begun its trials.
func (p *Patience) Tried(now time.Time) {
	if next := now.Add(rest); next.After(p.until) {
		p.until = next
	}
}

// Deposed takes in a verdict, and says whether it is a new one: several followers may reach the same.
func (p *Patience) Deposed(now time.Time) bool {
	switch since := now.Sub(p.deposedAt); {
	case since < rest:
		return false
	case since > p.hold+relapseWindow:
		p.hold = rest
	default:
		p.hold = min(2*p.hold, longestHold)
	}
	p.deposedAt, p.until = now, now.Add(p.hold)
	return true
}
