package meta

import (
	"context"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
)

// Raft names a leader for as long as its heartbeats arrive, even if nothing reaches it from here. Only an answer shows that.
//
// An overload must not pass for such a link. A leader that is starved misses heartbeats, so that it is no longer named, and a
// member that is starved has entries to apply, or takes no looks. None of that time counts, and a leader never doubts itself.

const (
	lookEvery    = time.Second
	ignoredAfter = 2 * roundTimeout
)

// look is what a member sees of itself, once a second.
type look struct {
	leader uint64 // 0 if there is none, or it leads
	passed uint64 // the barrier's count
	behind bool   // it has entries to apply, and its rounds wait for those
}

// silence measures for how long one leader has been asked, and has answered nothing.
type silence struct {
	last   look
	asked  bool
	lasted time.Duration
}

// note says whether to ask now, which is needless while clients' reads get answers, and which leader ignores the member, if any.
func (s *silence) note(l look) (ask bool, ignoredBy uint64) {
	if l.leader == 0 || l.leader != s.last.leader || l.passed != s.last.passed {
		*s = silence{last: l}
		return false, 0
	}
	if s.asked && !l.behind {
		s.lasted += lookEvery
	}
	s.asked = true
	if s.lasted < ignoredAfter {
		return true, 0
	}
	return true, l.leader
}

// ignored says that the leader, whom this member hears, does not answer it.
func (r *run) ignored() bool { return r.Lead() != 0 && r.Lead() == r.ignoredBy.Load() }

// watchLeader keeps r.ignoredBy up to date while the client port is open.
func (r *run) watchLeader(ctx context.Context, b *barrier) {
	defer r.ignoredBy.Store(0)
	var s silence
	for pace.Sleep(ctx, lookEvery) == nil {
		l := look{passed: b.passed.Load(), behind: r.AppliedIndex() < r.CommittedIndex()}
		if leader := r.Leader(); leader != r.MemberID() {
			l.leader = uint64(leader)
		}
		ask, ignoredBy := s.note(l)
		r.ignoredBy.Store(ignoredBy)
		if ask {
			b.join()
		}
	}
}
