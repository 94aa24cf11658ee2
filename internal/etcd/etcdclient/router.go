package etcdclient

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/base/pace"
	estimate "github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/release"
)

// Lateness moves new calls to another member at once, but fails none for a long time: the client may be the
// one that is slow. Callers that cannot wait so long have deadlines.
const (
	probeTimeout = time.Second
	outageAfter  = 4 * time.Second  // in which members say that they have no leader, or refuse connections
	stallLimit   = 20 * time.Second // that does not count towards it, while the rest are only late
	abandonAfter = 12 * time.Second // for the calls at a member that answers no probe
	resendFor    = 30 * time.Second // to members that take a call and fail it
	resendPause  = 20 * time.Millisecond
	shunFor      = 2 * etcdport.ScrubEvery // after a bad checksum
)

type health int

const (
	unknown health = iota // not being probed, or not yet
	silent
	leaderless
	readOnly // a ledger that cannot commit, but can confirm reads
	shunned  // it has a leader, but lately gave a bad checksum
	slow     // it has a leader, but said so late, or says that it lags
	healthy
)

// endpoint is one member, as a client sees it. The router's lock guards all but the first five fields.
type endpoint struct {
	name   string
	member bool // and not the user's own etcd
	ledger bool // whose disk has checksums of its own
	local  bool
	conn   *grpc.ClientConn

	drop    func() // ends its probes and its connection
	health  health
	problem error
	alarm   error            // with which it would refuse a write
	crowded bool             // past its soft limit
	filling bool             // near it, or past
	heard   time.Time        // when it last answered a probe
	garbled time.Time        // when it last gave a bad checksum
	latency estimate.Latency // of its probes
	writes  scope            // ends when the writes sent to it are given up
	reads   scope            // the same, and when another member is chosen

	askedAt, stuckAt time.Time // see watch

	notArchiving bool  // a ledger's last segment has failed
	held         scope // ends when the calls that it has applied should no longer expect an answer
}

var (
	errLate    = status.FromContextError(context.DeadlineExceeded).Err()
	errRemoved = errors.New("it has left the topology")
)

func (e *endpoint) late() bool {
	return e.health == unknown || status.Code(e.problem) == codes.DeadlineExceeded
}

// scope is a context that is made when first needed, and made anew after it has been ended.
type scope struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func (s *scope) get() context.Context {
	if s.ctx == nil {
		s.ctx, s.cancel = context.WithCancel(context.Background())
	}
	return s.ctx
}

func (s *scope) end() {
	if s.ctx != nil {
		s.cancel()
		s.ctx = nil
	}
}

// router sends each call to one member of a group. etcd's own balancer takes members in turn, across
// links, and goes on using a paused one for 10 s or more.
type router struct {
	group   string
	ledgers bool
	log     *slog.Logger
	adopt   func(*endpoint) // looks after its connection

	mu        sync.Mutex
	endpoints []*endpoint // replaced, and never changed
	current   *endpoint
	last      *endpoint // the latest to have been current
	news      scope     // ends when any endpoint's health changes
	led       time.Time // when current was last known to have a leader
	stalled   time.Time // see noteStall
	ordered   time.Time // see noteOrdered
	gapEnd    time.Time // of the last long time in which no call was ordered
	gap       time.Duration
	onStall   func(time.Duration)
	overdue   time.Time // when a lookup last was

	times  estimate.Table
	hedges estimate.Budget

	latest   atomic.Pointer[func() *topology.Cluster] // see Conn.Follow
	roster   roster
	followed *topology.Cluster // whose members the endpoints are
}

func newRouter(ctx context.Context, group string, endpoints []*endpoint, log *slog.Logger) *router {
	r := &router{group: group, ledgers: len(endpoints) == 0 || endpoints[0].ledger, endpoints: endpoints, log: log, led: time.Now()}
	r.adopt = func(e *endpoint) {
		ctx, drop := context.WithCancel(ctx)
		e.drop = drop
		go r.probe(ctx, e)
	}
	for _, e := range endpoints {
		r.adopt(e)
	}
	return r
}

// probe keeps an endpoint's health up to date, for as long as that could change the choice.
func (r *router) probe(ctx context.Context, e *endpoint) {
	defer e.conn.Close()
	tardy := false // its last answer came late
	for ctx.Err() == nil {
		r.follow()
		if wanted, news := r.wants(e); !wanted {
			tardy = false
			select {
			case <-ctx.Done():
			case <-news.Done():
			}
			continue
		}
		began := time.Now()
		stop := r.judgeMeanwhile(ctx, e)
		h, problem := r.ask(ctx, e, tardy)
		stop()
		tardy = h != silent && time.Since(began) >= probeTimeout
		if ctx.Err() == nil {
			r.noteLatency(e, h, time.Since(began))
			r.learn(e, h, problem)
		}
		pace.Sleep(ctx, etcdport.ProbeEvery-time.Since(began))
	}
}

// ask makes one probe. After probeTimeout the member counts as silent, so that calls move on, but its answer
// is still awaited: when all members are starved of processor time, a slow one is better than none.
func (r *router) ask(ctx context.Context, e *endpoint, tardy bool) (health, error) {
	ctx, cancel := context.WithTimeout(ctx, outageAfter)
	defer cancel()
	var state *pb.StatusResponse
	var header metadata.MD
	answered := make(chan error, 1)
	go func() {
		var err error
		if state, err = pb.NewMaintenanceClient(e.conn).Status(ctx, &pb.StatusRequest{}, grpc.Header(&header)); err == nil {
			err = r.checkFormats(e, header)
		}
		answered <- err
	}()
	var err error
	h := healthy
	select {
	case err = <-answered:
	case <-time.After(probeTimeout):
		if !tardy { // or what it said last would be forgotten at every probe
			r.learn(e, silent, errLate)
		}
		h, err = slow, <-answered
	}
	switch {
	case err != nil:
		return silent, err
	case e.ledger && state.Leader == 0 && len(state.Errors) > 0:
		if state.IsLearner {
			return silent, errors.New(state.Errors[0])
		} else if access.ReadOnly(header) {
			return readOnly, errors.New(state.Errors[0])
		}
		return leaderless, errors.New(state.Errors[0])
	case state.IsLearner:
		return silent, rpctypes.ErrGRPCNotSupportedForLearner
	case state.Leader == 0:
		return leaderless, rpctypes.ErrNoLeader
	}
	if _, lags := header[etcdport.LagHeader]; lags {
		h = slow
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	e.alarm, e.crowded, e.notArchiving = alarmOf(state), crowded(state), access.NotArchiving(header)
	e.filling = filling(state)
	if e.stuck(time.Now()) {
		h = slow
	}
	return h, nil
}

// wants says whether to probe e. Other sites' members are left alone while this site's will do.
func (r *router) wants(e *endpoint) (bool, context.Context) {
	r.mu.Lock()
	defer r.mu.Unlock()
	needed := r.current == nil || r.current.health != healthy || r.current.latency.Late(time.Now()) > 0
	needed = needed || time.Since(r.overdue) <= estimate.Memory
	for _, other := range r.endpoints {
		needed = needed && !(other.local && other.health == unknown)
	}
	if e.local || e == r.current || needed {
		return true, nil
	}
	e.health = unknown
	e.latency.Refused() // what it said is out of date by the time that it is wanted again
	return false, r.news.get()
}

func (r *router) learn(e *endpoint, h health, problem error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if problem == etcdport.ErrGarbled {
		e.garbled = now
	}
	if h > shunned && now.Sub(e.garbled) < shunFor {
		h = shunned
	}
	if e.health >= shunned && e == r.current {
		r.led = now
	}
	if h != e.health {
		r.news.end()
	}
	if h >= leaderless {
		e.heard = now
	}
	r.noteStall(now)
	e.health, e.problem = h, problem
	r.rechoose(now)
}

// rechoose needs the lock.
func (r *router) rechoose(now time.Time) {
	if next := chooseInTime(now, r.endpoints, r.current); next != r.current {
		if next != nil && next.health == healthy && (!next.local || r.current != nil && !r.current.local) {
			r.log.Info("using another etcd member", "group", r.group, "member", next.name)
		}
		r.current, r.last = next, cmp.Or(next, r.last)
	}
	if r.current != nil && r.current.health >= shunned {
		r.led = now
	}
	for _, other := range r.endpoints {
		abandoned := other.health < leaderless && now.Sub(other.heard) >= abandonAfter
		// A ledger answers no probe while its own entries are late, so its writes are best sent again elsewhere.
		passedOver := other.ledger && other.health == silent && r.current != nil && r.current.health == healthy
		if abandoned || passedOver {
			other.writes.end()
		}
		if other != r.current && (r.current != nil || abandoned) {
			other.reads.end()
		}
		if !other.archives() {
			other.held.end()
		}
	}
}

// noteStall holds an outage off while no member says that it has no leader, and one may yet say that it has.
func (r *router) noteStall(now time.Time) {
	if r.current == nil && now.Sub(r.led) < stallLimit && slices.ContainsFunc(r.endpoints, (*endpoint).late) {
		r.stalled = now
	}
}

// choose prefers a member with a leader, then a prompt one, then one in this site, then the one in use. A member
// without a leader can still serve serializable reads.
func choose(endpoints []*endpoint, current *endpoint) *endpoint {
	var best *endpoint
	bestRank := 0
	for _, e := range endpoints {
		rank := 4 * int(e.health)
		if e.local {
			rank += 2
		}
		if e == current {
			rank++
		}
		if e.health >= leaderless && rank > bestRank {
			best, bestRank = e, rank
		}
	}
	return best
}

// pick waits for a member that can take this kind of call, and gives the context that ends when the call
// should be given up there. Once an outage has lasted, it waits only long enough to pace its caller.
func (r *router) pick(ctx context.Context, k etcdport.Kind) (*endpoint, context.Context, error) {
	began := time.Now()
	for {
		r.mu.Lock()
		r.noteStall(time.Now())
		outage := min(time.Since(r.led), time.Since(r.stalled))
		e, news, wait := r.current, r.news.get(), max(outageAfter-outage, etcdport.ProbeEvery-time.Since(began))
		var until context.Context
		var err error
		switch {
		case e != nil && e.health >= shunned && k == etcdport.Write:
			until = e.writes.get()
		case e != nil && (k == etcdport.LinearizableRead && e.health >= readOnly || k == etcdport.LocalRead):
			until = e.reads.get()
		case e == nil && k != etcdport.Write && r.last != nil && r.last.ledger && r.last.problem == errLate:
			// All ledgers hold back their answers to probes while commits are late, and still answer reads.
			e, until = r.last, r.last.reads.get()
		case wait <= 0:
			err = r.outage()
		}
		r.mu.Unlock()
		if until != nil || err != nil {
			return e, until, err
		}
		select {
		case <-ctx.Done():
			return nil, nil, status.FromContextError(ctx.Err()).Err()
		case <-news.Done():
		case <-time.After(wait):
		}
	}
}

func (r *router) outage() error {
	if len(r.endpoints) == 0 {
		return status.Error(codes.Unavailable, topology.ErrUnmigrated.Error())
	}
	example := r.endpoints[0]
	for _, e := range r.endpoints {
		if e.local {
			example = e
		}
	}
	if example.ledger {
		return status.Errorf(codes.Unavailable, "no ledger can be reached that can commit (%s: %v)", example.name, example.problem)
	}
	return status.Errorf(codes.Unavailable, "no member of etcd group %s can be reached that has a leader (%s: %v)",
		r.group, example.name, example.problem)
}

// checkFormats refuses a member by the header of its answer to a probe. The user's own etcd is no release of regrow.
func (r *router) checkFormats(e *endpoint, header metadata.MD) error {
	if !e.member {
		return nil
	}
	own := release.Supported
	if latest := r.latest.Load(); latest != nil {
		own = (*latest)().Edition.Formats()
	}
	return release.Check(own, release.ParseFormats(strings.Join(header[release.Header], " ")))
}
