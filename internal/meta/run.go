package meta

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/meta/disk"
	"github.com/regrow-archive/regrow/internal/meta/guard"
)

const (
	countEvery = 5 * time.Second
	stuckAfter = 2 * time.Minute
	retryPause = 100 * time.Millisecond
)

// errReenter ends a run after which the member must face the guard again.
var errReenter = errors.New("the member must join its group again")

// runEtcd runs etcd until ctx ends or the member must enter again. An error is fatal.
func (m *member) runEtcd(ctx context.Context) error {
	run, err := m.startEtcd()
	if disk.Hindered(err) {
		return m.hindrance(err)
	} else if err != nil {
		// What etcd left open cannot be closed, but a learner starts on new files.
		if m.doubtful.Load() {
			return err
		}
		m.Log.Warn("etcd cannot start from the folder", "err", err)
		m.doubtful.Store(true)
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var wg sync.WaitGroup
	for _, task := range []func(context.Context) error{
		func(ctx context.Context) error { return m.work(ctx, run) },
		m.widenTrust,
		func(ctx context.Context) error { return m.follow(ctx, run) },
		func(ctx context.Context) error { return m.keepRemovedOut(ctx, run) },
		func(ctx context.Context) error { return m.watchTenure(ctx, run) },
		m.keepCounting,
		m.stopIfRetired,
		run.crashIfStuck,
	} {
		wg.Go(func() {
			if err := task(ctx); err != nil {
				cancel(err)
			}
		})
	}
	wg.Wait()
	err = context.Cause(ctx)
	cancel(nil)
	m.stopEtcd(run)
	if errors.Is(err, errReenter) {
		return nil
	}
	return err
}

// work brings the member into service, and keeps it there between bouts of upkeep.
func (m *member) work(ctx context.Context, run *run) error {
	if err := catchUp(ctx, run); err != nil {
		return err
	}
	m.trust(guard.Decision{Best: true})
	memberState, _ := m.snapshot()
	run.current.Store(memberState.Voter)
	if err := m.heed(ctx, run, m.verify(ctx, run)); err != nil {
		return err
	}
	if !memberState.Voter {
		if err := m.becomeVoter(ctx, run); err != nil {
			return err
		}
	}
	m.doubtful.Store(false)
	if err := m.folder.ForgetCrash(); err != nil {
		return err
	}
	if err := awaitStream(ctx, run); err != nil {
		return err
	}
	for {
		listener, err := m.Listen(m.Self.Addr)
		if err != nil {
			return err
		}
		stop := serveClients(run, listener, m.tls.Server(), callers{group: m.group, healers: m.Healers, latest: m.Latest})
		m.Log.Info("serving", "group", m.group.Name, "revision", run.KV().Rev())
		chore := m.awaitChore(ctx, run)
		m.handOver(run)
		stop()
		if chore == nil {
			return ctx.Err()
		}
		if err := chore(ctx, run); err != nil {
			return err
		}
	}
}

func catchUp(ctx context.Context, run *run) error {
	for timeout := 3 * heartbeat; ctx.Err() == nil; {
		if run.Lead() == 0 {
			pace.Sleep(ctx, heartbeat/10)
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, timeout) // the first is often lost, before the streams are up
		timeout = min(2*timeout, changeTimeout)
		err := run.commitNothing(attempt)
		cancel()
		if err == nil {
			select {
			case <-run.fetching: // and that is over
			default:
			}
			return nil
		}
		pace.Sleep(ctx, retryPause)
	}
	return ctx.Err()
}

// unheard says that the leader does not read this member's stream. After a power cut a peer goes on listening
// to the dead one for 30 s, since etcd's read timeout has no effect. Meanwhile messages go as single posts,
// a few in each round trip, and most writes proposed here would be dropped. Other members serve better.
func (r *run) unheard() bool {
	leader := r.Leader()
	_, reads := r.readers.Load(r.nameOf(leader))
	return leader != 0 && leader != r.MemberID() && !reads
}

// awaitStream waits until there is a leader that hears this member.
func awaitStream(ctx context.Context, run *run) error {
	for run.Leader() == 0 || run.unheard() {
		if pace.Sleep(ctx, heartbeat/10) != nil {
			return ctx.Err()
		}
	}
	return nil
}

func (m *member) becomeVoter(ctx context.Context, run *run) error {
	for {
		if self := run.Cluster().Member(run.MemberID()); self != nil && !self.IsLearner {
			_, err := m.record(func(l *disk.MemberState) { l.Voter = true })
			run.current.Store(err == nil)
			return err
		}
		_, err := call[struct{}](ctx, m.caller, run.nameOf(run.Leader()), "promote", changeTimeout, run.MemberID())
		if err != nil {
			m.Log.Debug("not promoted yet", "err", err)
		}
		if pace.Sleep(ctx, retryPause) != nil {
			return ctx.Err()
		}
	}
}

// widenTrust goes on asking the guard while the member trusts only some of its peers, for the ones with
// the best log may die before they are elected.
func (m *member) widenTrust(ctx context.Context) error {
	w := watch{first: time.Now()}
	for pace.Sleep(ctx, etcdport.ElectionTimeout/2) == nil {
		m.mu.Lock()
		done := m.trustsAll
		m.mu.Unlock()
		if done {
			break
		}
		log, err := m.folder.Tail()
		if err != nil {
			continue // caught in the middle of a write
		}
		view, _ := m.look(ctx, log, &w) // what would bar a start is no reason to stop
		if view.Behind() {
			return errReenter
		}
		if d := guard.Decide(view); d.Step == guard.Vote {
			m.trust(d)
		}
	}
	return nil
}

func (m *member) keepCounting(ctx context.Context) error {
	for pace.Sleep(ctx, countEvery) == nil {
		if err := m.count(ctx); err != nil {
			return err
		}
	}
	return nil
}

// follow logs changes of leader, and notices when etcd stops because the group has removed this member.
func (m *member) follow(ctx context.Context, run *run) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-run.StopNotify():
			m.Log.Warn("the group has removed this member")
			return errReenter
		case <-run.LeaderChangedNotify():
			run.calls.forget()
			if name := run.nameOf(run.Leader()); name != "" { // a learner may not know the names yet
				m.Log.Info("the group has a leader", "leader", name)
			}
		}
	}
}
