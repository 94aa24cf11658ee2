package server

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/ledger/archive"
	"github.com/regrow-archive/regrow/internal/ops/metrics"
)

// Whatever holds a ledger up, be it its disk, a link or a long way to catch up, shows in how long an entry of its own takes.
// While one is late, so are the answers to probes, and clients go to another ledger if there is a prompt one.
const (
	pulseEvery = time.Second
	lateAfter  = 500 * time.Millisecond
	stuckAfter = 3 * time.Second
	recheck    = 20 * time.Millisecond
)

var (
	errCatchingUp = errors.New("it is catching up with the other ledgers")
	errStranded   = errors.New("it was away for longer than the others keep their log")
	errCutOff     = errors.New("it hears too few of the other ledgers")
	errNoLog      = errors.New("the etcd group that orders its log has no leader that it can reach")
	errLogFull    = errors.New("the etcd group that orders its log is full")
	errLogLate    = errors.New("the etcd group that orders its log is late")
	errStuck      = errors.New("its entries are not applied; check its disk and its processors")
)

// vitals outlast any one run of the ledger.
type vitals struct {
	room
	spared atomic.Bool               // this process has made the spare file
	asked  atomic.Pointer[time.Time] // when it began to wait for its own entry; nil while it does not
	state  atomic.Pointer[func() metrics.Ledger]
}

func newVitals(c Config) *vitals {
	v := &vitals{room: room{others: map[string]byte{}}}
	c.Export(func() (state metrics.Ledger) {
		if running := v.state.Load(); running != nil {
			state = (*running)()
		}
		state.Used, state.Quota = v.own()
		return state
	})
	return v
}

// watchVitals works until ctx ends.
func (s *server) watchVitals(ctx context.Context) error {
	l := s.ledger
	s.state.Store(new(func() metrics.Ledger {
		now := l.Status()
		return metrics.Ledger{Applied: now.Applied.Index, Unapplied: now.End.Index - min(now.Applied.Index, now.End.Index), Waiting: now.Waiting}
	}))
	defer s.asked.Store(nil)
	select {
	case <-l.Ready():
	case <-ctx.Done():
	}
	var jobs sync.WaitGroup
	jobs.Go(func() { pace.Every(ctx, measureEvery, s.measureRoom) })
	jobs.Go(func() { s.makeRoom(ctx) })
	jobs.Go(func() { s.purgeSecrets(ctx) })
	pace.Every(ctx, pulseEvery, func() {
		s.asked.CompareAndSwap(nil, new(time.Now()))
		if l.Probe(ctx) == nil {
			s.asked.Store(nil)
		}
	})
	jobs.Wait()
	return nil
}

func (v *vitals) waited() time.Duration {
	if since := v.asked.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// health is nil while the ledger can commit.
func (s *server) health() error {
	_, unready := s.ledger.Local()
	switch now := s.ledger.Status(); {
	case !s.etcd.Leads():
		return errNoLog
	case now.Stranded:
		return errStranded
	case !now.Connected:
		return errCutOff
	case unready != nil || !s.votes():
		return errCatchingUp
	case s.waited() > lateAfter && errors.Is(s.etcd.Ready(), rpctypes.ErrNoSpace):
		return errLogFull
	case s.waited() > stuckAfter:
		return errStuck
	}
	return nil
}

// confirmsReads says that a linearizable read is prompt.
func (s *server) confirmsReads(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, lateAfter)
	defer cancel()
	_, err := s.ledger.Latest(ctx)
	return err == nil
}

// probed answers the clients' probes in etcd's terms. A ledger that cannot commit has no leader, and one that answers
// nothing yet, or has no vote yet, is a learner. An error of one that can commit is about tidying.
type probed struct {
	pb.UnimplementedMaintenanceServer
	*server
}

func (p probed) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	p.door().StateFormats(ctx)
	for p.waited() > lateAfter && p.health() == nil {
		if err := pace.Sleep(ctx, recheck); err != nil {
			return nil, err
		}
	}
	if _, failure := p.ledger.Archiving(); failure != nil {
		access.SayNotArchiving(ctx)
	}
	access.SayVoters(ctx, p.voterNames())
	_, unready := p.ledger.Local()
	state := &pb.StatusResponse{Leader: 1, IsLearner: unready != nil || !p.votes()}
	if err := p.health(); err != nil {
		if err == errStuck && p.confirmsReads(ctx) { // it applies what the others have, so they lack its entry too
			err = errLogLate
		}
		state.Leader, state.Errors = 0, []string{err.Error()}
		if p.ledger.Bequeathed() {
			state.Errors[0] += "; " + archive.Bequeathed
		}
		// A read asks only the other ledgers, but would wait for any entry that they have and cannot make stable.
		if now := p.ledger.Status(); err == errLogFull || err == errLogLate || err == errNoLog && now.Connected && now.End == now.Stable {
			access.SayReadOnly(ctx)
		}
	} else if err := p.ledger.Untidy(); err != nil {
		state.Errors = []string{err.Error()}
	}
	state.DbSize, state.DbSizeQuota = p.own()
	state.DbSizeInUse = state.DbSizeQuota * int64(p.ofMajority(p.Cluster().Ledgers.Members)) / 100 // which clients hold against the soft limit
	return state, nil
}
