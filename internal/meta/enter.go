package meta

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/meta/disk"
	"github.com/regrow-archive/regrow/internal/meta/guard"
)

const (
	patience      = 3 * time.Second // for absent peers to answer, and for running ones to hold an election
	complainEvery = time.Minute
)

// enter follows the guard's decisions until etcd may start.
func (m *member) enter(ctx context.Context) error {
	log, err := m.inspect()
	if err != nil {
		return err
	}
	w, complainAt := watch{first: time.Now()}, time.Now().Add(2*patience)
	for {
		members := m.members()
		view, fatal := m.look(ctx, log, &w)
		if fatal != nil {
			return fatal
		}
		view.Doubtful = m.doubtful.Load()
		if err := m.learn(view.Self.Latest); err != nil {
			return err
		}
		if view.Self.Voter && view.Behind() {
			if _, err := m.record(func(l *disk.MemberState) { l.Voter = false }); err != nil {
				return err
			}
		}
		d := guard.Decide(view)
		if d.Step == guard.Ask {
			d = m.ask(ctx, d, log, w.timeout())
		}
		switch d.Step {
		case guard.Found:
			if !slices.Equal(members, m.members()) { // the peers have agreed to others
				continue
			} else if err := m.found(d.History, members); err != nil {
				return err
			}
			if log, err = m.inspect(); err != nil {
				return err
			}
			continue
		case guard.Vote:
			return m.resume(ctx, d, view.Peers)
		case guard.Rejoin:
			if err := m.folder.CheckRoom(); err != nil {
				return m.hindrance(fmt.Errorf("%s, but %w", d.Why, err))
			}
			place, err := call[admission](ctx, m.caller, d.Leader, "readmit", changeTimeout, struct{}{})
			if err == nil {
				m.Log.Warn("rejoining the group as a learner", "because", d.Why)
				return m.rejoin(ctx, place, view, d.Keep)
			}
			d.Why = fmt.Sprintf("%s, and %s did not take it back: %v", d.Why, d.Leader, err)
		}
		if time.Now().After(complainAt) {
			m.Log.Warn("waiting to join the group", "because", d.Why)
			if m.damaged { // a read that failed may work now
				log, err = m.inspect()
			}
			complainAt = time.Now().Add(complainEvery)
		}
		if err != nil {
			return err
		}
		select {
		case <-time.After(min(50*time.Millisecond+time.Since(w.first)/20, time.Second)):
		case r := <-m.reformations:
			r.done <- m.reform(ctx, r.generation)
			if log, err = m.inspect(); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// inspect checks the folder, so that the member can say what it holds. An error means that it cannot tell, and is fatal.
func (m *member) inspect() (log disk.Log, err error) {
	if memberState, _ := m.snapshot(); memberState.Voter {
		var doubtful bool
		if err = m.folder.Adopt(memberState.History); err == nil {
			log, doubtful, err = m.folder.Inspect(memberState.History)
		}
		if disk.Hindered(err) {
			return log, m.hindrance(err)
		} else if err != nil {
			m.Log.Warn("the folder is damaged", "err", err)
		}
		m.doubtful.CompareAndSwap(false, doubtful)
	}
	m.noteFolder(log, err != nil)
	return log, nil
}

// hindrance is the error with which a member ends when its machine keeps it from using files that may be sound.
// Its supervisor tries again.
func (m *member) hindrance(err error) error {
	return fmt.Errorf("cannot use the folder %s, and leaves it as it is; check the disk's free space, the folder's owner and the memory: %w", m.Dir, err)
}

func (m *member) noteFolder(log disk.Log, damaged bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.damaged = damaged
	m.stopped = &guard.Report{Blank: m.folder.Blank(), Term: log.Term, Last: log.Last}
}

// watch remembers, between looks, since when the same peers have answered and had no leader.
type watch struct {
	first    time.Time // the first look
	since    time.Time
	answered int
}

// timeout grows as the member waits: its peers may be slow and not absent.
func (w *watch) timeout() time.Duration {
	return min(askTimeout+time.Since(w.first)/8, changeTimeout)
}

// look asks every peer for its report. An error means that the member must not start.
func (m *member) look(ctx context.Context, log disk.Log, w *watch) (guard.View, error) {
	began, names := time.Now(), namesOf(m.members())
	peers, failures := callEach[guard.Report](ctx, m.caller, "report", w.timeout(), struct{}{})
	memberState, _ := m.snapshot()
	self := guard.Report{
		Name: m.Self.Name, Blank: m.folder.Blank(), History: memberState.History, Term: log.Term, Last: log.Last, Founders: names,
		Voter: memberState.Voter && !m.damaged, Sound: memberState.Voter && !m.damaged,
		Origin: memberState.Origin(), Generation: memberState.Generation, Latest: memberState.Latest, Seats: memberState.Seats,
	}
	all := append([]guard.Report{self}, peers...)
	for i := range peers {
		peers[i] = peers[i].Among(all...)
	}
	if guard.Led(peers) || w.since.IsZero() || len(peers) < w.answered {
		w.since = began
	}
	w.answered = len(peers)
	return guard.View{
		Self:  self.Among(all...),
		Count: memberState.Count, First: slices.Index(names, m.Self.Name) == 0,
		Size: len(m.group.Members), Peers: peers, Waited: time.Since(w.since) > patience,
	}, barred(failures)
}

// ask turns the leader's voucher into the next step.
func (m *member) ask(ctx context.Context, d guard.Decision, log disk.Log, timeout time.Duration) guard.Decision {
	committed, err := m.folder.Entry(log.Commit())
	if err != nil {
		return guard.Decision{Why: fmt.Sprintf("its log cannot be read: %v", err)}
	}
	voucher, err := call[guard.Voucher](ctx, m.caller, d.Leader, "vouch", timeout, applicant{log.ID, log.Commit()})
	switch {
	case err != nil:
		return guard.Decision{Why: fmt.Sprintf("%s did not vouch for it: %v", d.Leader, err)}
	case voucher.Lacks(committed, log.Commit()):
		return guard.Decision{Step: guard.Rejoin, Leader: d.Leader, Keep: true, Why: "the group has gone back in time, and on without it"}
	case !voucher.Covers(log.Last):
		return guard.Decision{Step: guard.Rejoin, Leader: d.Leader, Why: "its log lacks what the leader counts on"}
	case !voucher.Continues(committed):
		return guard.Decision{Step: guard.Rejoin, Leader: d.Leader, Why: "the leader's log does not go on from its own"}
	}
	return guard.Decision{Step: guard.Vote, Term: max(d.Term, voucher.Term), Best: true}
}

// found writes the log with which every founder of this history starts.
func (m *member) found(history guard.History, members []*topology.Process) error {
	for history == 0 {
		history = guard.History(rand.Uint64())
	}
	founderID := func(p *topology.Process) types.ID {
		h := fnv.New64a()
		fmt.Fprint(h, p.Name, "/", history)
		return types.ID(h.Sum64())
	}
	var founders []*membership.Member
	for _, p := range members {
		founders = append(founders, etcdMember(founderID(p), p))
	}
	m.mu.Lock()
	m.stopped = nil // half a founder would look like a damaged one
	m.mu.Unlock()
	if err := m.folder.Create(history, founderID(m.Self), founders); err != nil {
		return err
	}
	m.Log.Info("founding an empty group", "group", m.group.Name)
	_, err := m.record(func(l *disk.MemberState) { l.History, l.Voter, l.Founders = history, true, namesOf(members) })
	return err
}

// resume prepares to start as the voter that the folder says it is.
func (m *member) resume(ctx context.Context, d guard.Decision, peers []guard.Report) error {
	// It missed the counts that were sent while it was blank, and a peer that nobody has heard passes for a founder.
	_, err := m.record(func(l *disk.MemberState) {
		for _, p := range peers {
			if p.History == l.History {
				l.Heard[p.Name] = max(l.Heard[p.Name], p.Count)
			}
		}
	})
	if err != nil {
		return err
	}
	log, err := m.folder.Promise(d.Term)
	if err != nil {
		return err
	}
	m.noteFolder(log, false)
	m.trust(d)
	return m.count(ctx)
}

// rejoin prepares to start as the learner that the leader has just added.
func (m *member) rejoin(ctx context.Context, place admission, view guard.View, keep bool) error {
	_, err := m.record(func(l *disk.MemberState) {
		clear(l.Heard) // counts from a history that the group has lost would make its sound members seem old
		if l.Origin() != place.Origin {
			l.Latest = 0
		}
		l.History, l.Voter, l.Founders, l.Seats = place.History, false, nil, place.Seats
		l.Reformed, l.Generation, l.Latest = place.Origin, place.Generation, max(l.Latest, place.Generation)
		for _, p := range view.Peers {
			l.Count = max(l.Count, p.Heard)
		}
	})
	if err != nil {
		return err
	}
	if keep {
		aside, err := m.folder.SetAside(view.Self.History)
		if err != nil {
			return err
		}
		m.Log.Warn("its files have changes that the group has lost, and are kept; delete them when the group has been restored", "folder", aside)
	}
	if err := m.folder.Create(place.History, place.ID, nil); err != nil {
		return err
	}
	m.doubtful.Store(false)
	return m.resume(ctx, guard.Decision{Term: place.Term, Best: true}, view.Peers)
}

// trust lets etcd's messages reach the peers that the decision names.
func (m *member) trust(d guard.Decision) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.trustsAll = m.trustsAll || d.Best
	for _, name := range d.Trusted {
		if !slices.Contains(m.trusted, name) {
			m.trusted = append(m.trusted, name)
		}
	}
}

// count makes every earlier copy of the folder recognisably old. It also exchanges word of the latest generation.
func (m *member) count(ctx context.Context) error {
	_, run := m.snapshot()
	memberState, err := m.record(func(l *disk.MemberState) {
		l.Count++
		if l.Seats != 0 && run != nil {
			l.Seats = max(l.Seats, run.voters())
		}
	})
	if err != nil {
		return err
	}
	heard := callAll[guard.Generation](ctx, m.caller, "count", askTimeout, tally{memberState.History, memberState.Count, memberState.Origin(), memberState.Latest})
	return m.learn(slices.Max(append(heard, 0)))
}
