package meta

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/meta/guard"
)

// A leader that steps down waits this long for the writes under way, and then for its heir.
const hushTimeout, moveTimeout = 2 * time.Second, 2 * etcdport.ElectionTimeout

var (
	errNotLeader = errors.New("it is not the leader")
	errUnlisted  = errors.New("the asker has left the cluster file")
)

// lead proves that this member leads a quorum now, by committing an entry.
func (m *member) lead(ctx context.Context) (*run, raftStatus, error) {
	memberState, run := m.snapshot()
	if run == nil || memberState.Retired() {
		return nil, raftStatus{}, errStopped
	}
	before, err := run.status()
	if err != nil {
		return nil, before, err
	}
	if err := run.commitNothing(ctx); err != nil {
		return nil, before, err
	}
	after, err := run.status()
	if err == nil && (after.Leader != run.MemberID() || after.Term != before.Term) {
		err = errNotLeader
	}
	return run, after, err
}

// applicant is a member that asks to be vouched for.
type applicant struct {
	ID     types.ID
	Commit uint64
}

func (m *member) vouch(ctx context.Context, asker string, a applicant) (guard.Voucher, error) {
	run, status, err := m.lead(ctx)
	if err != nil {
		return guard.Voucher{}, err
	}
	self := m.peer(asker)
	if self == nil {
		return guard.Voucher{}, errUnlisted
	}
	known, listed := run.Cluster().Member(a.ID), etcdMember(a.ID, self)
	voter := known != nil && !known.IsLearner && slices.Equal(known.PeerURLs, listed.PeerURLs)
	entry, err := m.folder.Entry(a.Commit)
	return guard.Voucher{Voter: voter, Term: status.Term, Matched: status.Matched[a.ID], Entry: entry, Commit: status.Commit}, err
}

// admission is a learner's place in the group.
type admission struct {
	History    guard.History
	ID         types.ID
	Term       uint64
	Origin     guard.History
	Generation guard.Generation
	Seats      int // as in the state file
}

// readmit replaces whichever member has the asker's name by a learner with a new id. Nothing promised
// under the old id is counted again. An asker with a new name takes the seat of a member that has left the cluster file.
func (m *member) readmit(ctx context.Context, asker string, _ struct{}) (admission, error) {
	ctx, done := m.change(ctx)
	defer done()
	run, status, err := m.lead(ctx)
	if err != nil {
		return admission{}, err
	}
	self := m.peer(asker)
	if self == nil {
		return admission{}, errUnlisted
	}
	if err := m.vacate(ctx, run, asker); err != nil {
		return admission{}, err
	}
	learner := etcdMember(types.ID(rand.Uint64()|1), self)
	learner.IsLearner = true
	_, err = run.AddMember(ctx, *learner)
	memberState, _ := m.snapshot()
	place := admission{History: guard.History(run.Cluster().ID()), ID: learner.ID, Term: status.Term}
	place.Origin, place.Generation = memberState.Origin(), memberState.Generation
	if memberState.Seats != 0 {
		place.Seats = max(memberState.Seats, run.voters()+1)
	}
	return place, err
}

// vacate removes the member whose seat the asker is to have, if there is one.
func (m *member) vacate(ctx context.Context, run *run, asker string) error {
	members := run.Cluster().Members()
	i := slices.IndexFunc(members, func(old *membership.Member) bool { return old.Name == asker })
	if i < 0 {
		i = slices.IndexFunc(members, func(old *membership.Member) bool { return old.Name != m.Self.Name && m.peer(old.Name) == nil })
		if i < 0 {
			return nil
		} else if !m.hasLeft(members[i].Name) {
			return fmt.Errorf("%s has its seat from a later topology than this member's", members[i].Name)
		}
		// That one may still be running, and needed.
		reports := callAll[guard.Report](ctx, m.caller, "report", askTimeout, struct{}{})
		reports = slices.DeleteFunc(reports, func(r guard.Report) bool { return !r.Current })
		if 1+len(reports) < guard.Quorum(run.voters()-1) {
			return fmt.Errorf("the members in the cluster file would have no quorum without %s", members[i].Name)
		}
	}
	_, err := run.RemoveMember(ctx, uint64(members[i].ID))
	return err
}

func (m *member) promote(ctx context.Context, _ string, id types.ID) (struct{}, error) {
	ctx, done := m.change(ctx)
	defer done()
	run, _, err := m.lead(ctx)
	if err == nil {
		_, err = run.PromoteMember(ctx, uint64(id))
	}
	return struct{}{}, err
}

// change takes the turn to change the membership: Raft silently drops a change proposed during another.
func (m *member) change(ctx context.Context) (_ context.Context, done func()) {
	m.changing.Lock()
	ctx, cancel := context.WithTimeout(ctx, changeTimeout/2)
	return ctx, func() { cancel(); m.changing.Unlock() }
}

// handOver passes on the leadership, if this member has it. Raft drops what is proposed meanwhile, and
// a dropped write cannot be told from a slow one, so every member first holds its writes back. Only
// those that answer are asked, so that nobody's writes wait for an absent one.
func (m *member) handOver(run *run) {
	if run.Leader() != run.MemberID() {
		return
	}
	reports := callAll[guard.Report](context.Background(), m.caller, "report", askTimeout, struct{}{})
	present := m.caller.among(func(p *topology.Process) bool {
		return slices.ContainsFunc(reports, func(r guard.Report) bool { return r.Name == p.Name })
	})
	hushing, cancel := context.WithTimeout(context.Background(), hushTimeout)
	defer cancel()
	var own sync.WaitGroup
	own.Go(func() { _ = run.hush(hushing) }) // writes that are still under way after that must take their chance
	heirs := callAll[types.ID](hushing, present, "hush", hushTimeout, struct{}{})
	own.Wait()
	if len(heirs) == 0 {
		return
	}
	moving, cancel := context.WithTimeout(context.Background(), moveTimeout)
	defer cancel()
	if err := run.MoveLeader(moving, run.Lead(), uint64(heirs[0])); err != nil {
		m.Log.Warn("no member took over the leadership", "err", err)
	}
}

// hush answers with this member's id once it has no write under way, if it is fit to lead.
func (m *member) hush(ctx context.Context, _ string, _ struct{}) (types.ID, error) {
	_, run := m.snapshot()
	if run == nil || !run.serving.Load() {
		return 0, errStopped
	}
	return run.MemberID(), run.hush(ctx)
}
