package meta

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

const (
	maxWrites    = 4096
	drainTimeout = 4 * time.Second
)

// clientPort stands between clients and etcd's own gRPC services.
type clientPort struct {
	run     *run
	callers callers
	door    etcdport.Door
	barrier *barrier
	lags    atomic.Bool
	closing context.Context
}

// serveClients serves until stop is called, which lets the calls under way finish.
func serveClients(r *run, listener net.Listener, config *tls.Config, c callers) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	closing, refuse := context.WithCancel(ctx)
	port := &clientPort{run: r, callers: c, closing: closing}
	port.barrier = newBarrier(ctx, r.untilNewLeader(r.calls.timed(r.readIndex)), r.untilNewLeader(r.commitNothing))
	port.barrier.join() // which shows r.calls how long a round usually takes
	port.door = etcdport.Door{Latest: c.latest, Admit: port.admit}
	server := v3rpc.Server(r.EtcdServer, config, port.call, etcdport.ServerOptions(
		grpc.ChainStreamInterceptor(port.door.CheckStream, port.endWithPort, port.holdStream),
		grpc.UnaryInterceptor(callUnseated), grpc.StreamInterceptor(streamUnseated), // these come before etcd's own
	)...)
	go server.Serve(listener)
	go r.watchLeader(ctx, port.barrier)
	go watchLag(ctx, port.barrier, &port.lags)
	r.serving.Store(true)
	return func() {
		defer cancel()
		r.serving.Store(false)
		refuse()
		defer time.AfterFunc(drainTimeout, server.Stop).Stop()
		server.GracefulStop()
	}
}

// endWithPort ends watches and keep-alives when the port closes, as GracefulStop would wait for them for ever.
func (p *clientPort) endWithPort(srv any, s grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	defer context.AfterFunc(p.closing, cancel)()
	err := handle(srv, streamUntil{s, ctx})
	if p.closing.Err() != nil {
		return rpctypes.ErrGRPCStopped
	}
	return err
}

type streamUntil struct {
	grpc.ServerStream
	ctx context.Context
}

func (s streamUntil) Context() context.Context { return s.ctx }

// SendMsg drops etcd's last words: it calls a watch that it is too late to open invalid, and the client believes it.
func (s streamUntil) SendMsg(m any) error {
	if err := s.ctx.Err(); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(m)
}

func (p *clientPort) call(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := p.door.Check(ctx, req); err != nil {
		return nil, err
	}
	if _, probe := req.(*pb.StatusRequest); probe {
		p.door.StateFormats(ctx)
		if p.lags.Load() {
			_ = grpc.SetHeader(ctx, metadata.Pairs(etcdport.LagHeader, "")) // which fails only once it is sent
		}
		if by := p.run.calls.delay(); by > tellAfter {
			_ = grpc.SetHeader(ctx, metadata.Pairs(etcdport.LateHeader, by.Round(10*time.Millisecond).String()))
		}
		if p.run.hung() {
			_ = grpc.SendHeader(ctx, metadata.Pairs(etcdport.HungHeader, "")) // which fails only if the client has gone
		}
		if err := p.holdWhile(ctx, func() bool { return p.run.hung() || p.run.unheard() }); err != nil {
			return nil, err
		}
	}
	resp, err := p.serve(ctx, req, handle)
	if state, probe := resp.(*pb.StatusResponse); probe && err == nil {
		state.DbSizeQuota = p.run.quota // etcd knows only the hard limit
		if p.run.ignored() {
			state.Leader = 0 // as if it were cut off: clients go elsewhere, or read here what needs no leader
		}
	}
	if err := p.holdWhile(ctx, p.run.suspect); err != nil {
		return nil, err
	}
	return resp, err
}

// holdWhile keeps an answer back. To be late moves clients to another member if there is one, and fails no call if there is none.
func (p *clientPort) holdWhile(ctx context.Context, unfit func() bool) error {
	for unfit() {
		if p.closing.Err() != nil {
			return rpctypes.ErrGRPCStopped
		}
		if err := pace.Sleep(ctx, heartbeat/10); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) suspect() bool { return r.suspicion.open.Load() > 0 }

// holdStream keeps a suspect's events from its watchers.
func (p *clientPort) holdStream(srv any, s grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	return handle(srv, heldStream{s, p})
}

type heldStream struct {
	grpc.ServerStream
	port *clientPort
}

func (s heldStream) SendMsg(m any) error {
	if err := s.port.holdWhile(s.Context(), s.port.run.suspect); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(m)
}

func (p *clientPort) serve(ctx context.Context, req any, handle grpc.UnaryHandler) (any, error) {
	switch etcdport.KindOf(req) {
	case etcdport.LinearizableRead:
		if p.run.Lead() == 0 {
			return nil, rpctypes.ErrGRPCNoLeader
		}
		if err := p.barrier.wait(ctx); err != nil {
			return nil, rpctypes.ErrGRPCLeaderChanged
		}
		makeSerializable(req)
	case etcdport.Write:
		return p.write(ctx, req, handle)
	}
	return whileOpen(p.run.KV(), func() (any, error) { return handle(ctx, req) })
}

// write gives up on a proposal that a fallen leader has probably taken with it. etcd would wait 7 s.
func (p *clientPort) write(ctx context.Context, req any, handle grpc.UnaryHandler) (any, error) {
	if p.run.writes.Acquire(ctx, 1) != nil {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	defer p.run.writes.Release(1)
	outlast := watchTerm(p.run, p.barrier)
	if p.run.Lead() == 0 {
		return nil, rpctypes.ErrGRPCNoLeader // which tells the client that nothing was done
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		outlast(ctx)
		cancel(rpctypes.ErrGRPCTimeoutDueToLeaderFail)
	}()
	defer p.run.calls.wrote(time.Now())
	resp, err := handle(ctx, req)
	if cause := context.Cause(ctx); err != nil && cause == rpctypes.ErrGRPCTimeoutDueToLeaderFail {
		err = cause
	}
	return resp, err
}

// leadership is what a member knows of its leader. Term is that of the last entry applied.
type leadership interface {
	Term() uint64
	LeaderChangedNotify() <-chan struct{}
}

// watchTerm notes the term. The function returned waits until ctx ends, or all that a later leader took over
// has been applied. If a member finds the same leader again, after a few missed heartbeats, its proposal may well live.
func watchTerm(l leadership, b *barrier) (outlast func(context.Context)) {
	term, changed := l.Term(), l.LeaderChangedNotify()
	return func(ctx context.Context) {
		for over := false; !over && ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-changed:
				next, err := l.LeaderChangedNotify(), b.wait(ctx)
				pace.Sleep(ctx, heartbeat) // for an answer to be taken
				if err == nil {
					changed, over = next, l.Term() != term
				}
			}
		}
	}
}

// hush holds new writes back until the leader has changed, and returns once none is under way.
func (r *run) hush(ctx context.Context) error {
	changed := r.LeaderChangedNotify()
	if err := r.writes.Acquire(ctx, maxWrites); err != nil {
		return err
	}
	go func() {
		defer r.writes.Release(maxWrites)
		select {
		case <-changed:
		case <-time.After(hushTimeout + moveTimeout):
		}
	}()
	return nil
}

// readIndex returns once this member has applied all that was committed when the call began.
func (r *run) readIndex(ctx context.Context) error {
	_, err := r.MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	return err
}

// untilNewLeader makes a request through Raft fail when the leader changes, since it is then likely lost.
func (r *run) untilNewLeader(request func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		changed := r.LeaderChangedNotify()
		go func() {
			select {
			case <-ctx.Done():
			case <-changed:
				cancel()
			}
		}()
		return request(ctx)
	}
}

// kind says what a request needs of a member, and whether it may be sent twice.
func makeSerializable(req any) {
	switch r := req.(type) {
	case *pb.RangeRequest:
		r.Serializable = true
	case *pb.TxnRequest:
		for _, ops := range [][]*pb.RequestOp{r.Success, r.Failure} {
			for _, op := range ops {
				op.GetRequestRange().Serializable = true
			}
		}
	}
}
