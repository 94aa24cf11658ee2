package meta

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/regrow-archive/regrow/internal/base/diskwatch"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/meta/guard"
	"github.com/regrow-archive/regrow/internal/meta/tenure"
)

// Raft keeps a leader for as long as its heartbeats arrive, however late, and every commit waits for it. So followers depose a
// late leader, in three steps that need nothing of the leader:
//
//  1. A follower whose own calls through Raft are late asks the others. It goes on only if a quorum complains.
//  2. Each follower times trials of every peer. A trial is what a leader does for an entry: a sync, and an answer of some size.
//  3. If package tenure finds heirs in those times, the followers stop listening to the leader, and the heirs stand for election.
//
// Raft is safe under any loss of messages and any election, so a wrong verdict costs what a leader's crash would.

const (
	trials     = 3
	trialPause = 200 * time.Millisecond // a starved process runs in bursts, and a trial that followed at once would find it running
	trialSpan  = etcdport.ElectionTimeout
	trialBytes = maxMessage - 16

	shunLimit = 3 * etcdport.ElectionTimeout // by when Raft has held an election of its own, if no heir has won
)

var errOtherLeader = errors.New("it serves under no such leader")

// inquiry is a follower's part in judging its leaders.
type inquiry struct {
	verdicts chan tenure.Verdict

	mu       sync.Mutex
	patience tenure.Patience
}

// watchTenure works until ctx ends.
func (m *member) watchTenure(ctx context.Context, run *run) error {
	var judging sync.WaitGroup
	defer judging.Wait()
	judging.Go(func() { pace.Every(ctx, etcdport.ProbeEvery, func() { m.inquire(ctx, run) }) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case v := <-run.inquiry.verdicts:
			m.unseat(ctx, run, v)
		}
	}
}

func (m *member) inquire(ctx context.Context, run *run) {
	leader, quorum := run.nameOf(run.Leader()), guard.Quorum(run.voters())
	if late, _ := m.complains(ctx, "", leader); !late {
		return
	}
	followers := m.caller.among(func(p *topology.Process) bool { return p.Name != leader })
	most := func(complaints []bool) bool {
		return len(slices.DeleteFunc(slices.Clone(complaints), func(late bool) bool { return !late })) >= quorum
	}
	if !most(poll(ctx, followers, "complains", askTimeout, leader, m.complains, most)) {
		return
	}
	var verdict tenure.Verdict
	poll(ctx, followers, "time", trialSpan+askTimeout, leader, m.timePeers, func(timings []tenure.Timing) bool {
		verdict = tenure.Judge(leader, timings, quorum)
		m.Log.Debug("timed the group's members, since commits are late", "leader", leader, "timings", timings)
		return verdict.Heirs != nil
	})
	if verdict.Heirs != nil {
		poll(ctx, followers, "depose", askTimeout, verdict, m.depose, func([]struct{}) bool { return false })
	}
}

// following gives the run of a member that serves, and follows this leader.
func (m *member) following(leader string) (*run, error) {
	_, run := m.snapshot()
	if run == nil || !run.serving.Load() || leader == "" || leader == m.Self.Name || run.nameOf(run.Leader()) != leader {
		return nil, errOtherLeader
	}
	return run, nil
}

func (m *member) complains(_ context.Context, _, leader string) (bool, error) {
	run, err := m.following(leader)
	if err != nil {
		return false, err
	}
	run.inquiry.mu.Lock()
	defer run.inquiry.mu.Unlock()
	return run.inquiry.patience.Over(time.Now()) && run.calls.delay() > health.Noticeable, nil
}

// timePeers gives the same times to all who ask meanwhile, so that they find the same heirs.
func (m *member) timePeers(_ context.Context, _, leader string) (tenure.Timing, error) {
	run, err := m.following(leader)
	if err != nil {
		return tenure.Timing{}, err
	}
	run.inquiry.mu.Lock()
	run.inquiry.patience.Tried(time.Now())
	run.inquiry.mu.Unlock()
	timing, _, _ := m.timing.Do(leader, func() (any, error) {
		peers := m.peers()
		took := make([][]time.Duration, len(peers))
		var wg sync.WaitGroup
		for i, p := range peers {
			wg.Go(func() { took[i] = m.try(p.Name) })
		}
		wg.Wait()
		timing := tenure.Timing{Follower: m.Self.Name, Took: map[string][]time.Duration{}}
		for i, p := range peers {
			timing.Took[p.Name] = took[i]
		}
		return timing, nil
	})
	return timing.(tenure.Timing), nil
}

// try times a peer's trials. One that fails counts with the time that it took, and so does one that is cut short,
// unless it would be the quickest.
func (m *member) try(peer string) (took []time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), trialSpan)
	defer cancel()
	for len(took) < trials && (took == nil || pace.Sleep(ctx, trialPause) == nil) {
		began := time.Now()
		_, _ = call[[]byte](ctx, m.caller, peer, "trial", trialSpan, struct{}{})
		if t := time.Since(began); ctx.Err() == nil || took == nil || t > slices.Min(took) {
			took = append(took, t)
		}
	}
	return took
}

func (m *member) standTrial(ctx context.Context, _ string, _ struct{}) ([]byte, error) {
	if err := m.trialSyncs.Acquire(ctx, 1); err != nil { // or they would pile up on a disk that hangs
		return nil, err
	}
	defer m.trialSyncs.Release(1)
	return make([]byte, trialBytes), diskwatch.Sync(m.Dir)
}

func (m *member) depose(_ context.Context, _ string, v tenure.Verdict) (struct{}, error) {
	run, err := m.following(v.Leader)
	if err != nil {
		return struct{}{}, err
	}
	run.inquiry.mu.Lock()
	defer run.inquiry.mu.Unlock()
	if run.inquiry.patience.Deposed(time.Now()) {
		select {
		case run.inquiry.verdicts <- v:
		default:
		}
	}
	return struct{}{}, nil
}

// unseat drops the leader's messages until another member leads. That keeps the leader out of the election, and stops the
// followers' logs from growing, which would cost an heir their votes. One may still be an entry behind, so the heirs stand in turn.
func (m *member) unseat(ctx context.Context, run *run, v tenure.Verdict) {
	old := run.Leader()
	if run.nameOf(old) != v.Leader {
		return
	}
	m.Log.Warn("deposing the leader, since it is late; check its links, its disk and its processors",
		"leader", v.Leader, "late", v.Late, "others", v.Trip, "heirs", v.Heirs)
	run.CutPeer(old)
	defer func() {
		if run.MendPeer(old); m.hasLeft(v.Leader) {
			run.CutPeer(old) // as dropRemoved may have done meanwhile
		}
	}()
	var turn <-chan time.Time
	if rank := slices.Index(v.Heirs, m.Self.Name); rank >= 0 {
		turn = time.After(v.Trip + time.Duration(rank)*(heartbeat+3*v.Trip)) // for the verdict to reach all, and for each election
	}
	ctx, cancel := context.WithTimeout(ctx, shunLimit)
	defer cancel()
	for changed := run.LeaderChangedNotify(); run.Leader() == old || run.Leader() == 0; {
		select {
		case <-ctx.Done():
			return
		case <-changed:
			changed = run.LeaderChangedNotify()
		case <-turn:
			if err := run.campaign(ctx, old); err != nil {
				m.Log.Warn("cannot stand for election", "err", err)
			}
		}
	}
}

// campaign starts an election as a leader that hands over would, so that voters do not first wait for that leader's lease to end.
func (r *run) campaign(ctx context.Context, old types.ID) error {
	status, err := r.status()
	if err != nil || status.Leader != old && status.Leader != 0 {
		return err
	}
	return r.Process(ctx, &raftpb.Message{
		Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(old)), To: new(uint64(r.MemberID())), Term: &status.Term,
	})
}
