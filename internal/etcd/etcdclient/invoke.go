package etcdclient

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

// Invoke sends a read until it is answered, and a write until it may have been acted on.
func (r *router) Invoke(ctx context.Context, method string, req, reply any, opts ...grpc.CallOption) error {
	k, garbled := etcdport.KindOf(req), 0
	if r.checksums() {
		req = etcdport.AddChecksums(req)
	}
	began := time.Now()
	ordered := func() { r.noteOrdered(k, began) }
	call := r.call
	if r.ledgers && isLookup(req) && !access.SetsWork(ctx) {
		call = r.lookUp
	}
	for giveUp := began.Add(resendFor); ; {
		e, until, err := r.pick(ctx, k)
		if err != nil {
			return err
		}
		attempt, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(until, cancel)
		var reached peer.Peer
		ended := r.watch(e, k)
		err = call(attempt, e, ordered, method, req, reply, append(opts, grpc.Peer(&reached))...)
		ended(err)
		stop()
		cancel()
		if status.Code(err) == codes.Canceled && ctx.Err() == nil && until.Err() != nil {
			err = status.Errorf(codes.Unavailable, "etcd member %s stopped answering", e.name)
		}
		if err == nil && r.checksums() && !etcdport.StripChecksums(reply) {
			r.shun(ctx, e, until)
			garbled++
			if garbled == 3 || time.Now().After(giveUp) {
				return etcdport.ErrChecksum
			}
			err = etcdport.ErrGarbled
		}
		if status.Code(err) != codes.Unavailable {
			return err
		}
		untouched := reached.Addr == nil || errors.Is(err, rpctypes.ErrGRPCNoLeader)
		if k == etcdport.Write && !untouched || time.Now().After(giveUp) || pace.Sleep(ctx, resendPause) != nil {
			return err
		}
	}
}

func (r *router) checksums() bool { return !r.ledgers }

// shun turns away from a member that gave a bad checksum, and gives the probes a moment to find another.
func (r *router) shun(ctx context.Context, e *endpoint, until context.Context) {
	r.log.Warn("an etcd member gave a value that fails its checksum", "group", r.group, "member", e.name)
	r.learn(e, healthy, etcdport.ErrGarbled)
	select {
	case <-ctx.Done():
	case <-until.Done():
	case <-time.After(probeTimeout):
	}
}

// NewStream opens a watch or a lease's keep-alive. etcd's client opens it again when it fails as Unavailable.
func (r *router) NewStream(
	ctx context.Context, desc *grpc.StreamDesc, method string, opts ...grpc.CallOption,
) (grpc.ClientStream, error) {
	e, until, err := r.pick(ctx, etcdport.LocalRead)
	if err != nil {
		return nil, err
	}
	attempt, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(until, cancel)
	context.AfterFunc(attempt, func() { stop() })
	s := &stream{caller: ctx, cancel: cancel, checksums: r.checksums(), shun: func() { r.shun(ctx, e, until) }}
	if s.ClientStream, err = e.conn.NewStream(attempt, desc, method, opts...); err != nil {
		return nil, s.fail(err)
	}
	return s, nil
}

// stream reports the router's giving up as the member's failure, and not as the caller's wish.
type stream struct {
	grpc.ClientStream
	caller    context.Context
	cancel    context.CancelFunc
	checksums bool
	shun      func()
}

func (s *stream) RecvMsg(m any) error {
	if err := s.ClientStream.RecvMsg(m); err != nil {
		return s.fail(err)
	}
	if s.checksums && !etcdport.StripChecksums(m) {
		s.shun()
		return s.fail(etcdport.ErrGarbled)
	}
	return nil
}

func (s *stream) fail(err error) error {
	s.cancel()
	if status.Code(err) == codes.Canceled && s.caller.Err() == nil {
		return status.Error(codes.Unavailable, "moving to another etcd member")
	}
	return err
}
