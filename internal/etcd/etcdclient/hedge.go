package etcdclient

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/regrow-archive/regrow/internal/base/pace"
	estimate "github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
)

// It takes probes half a second to show that a ledger is late. A lookup need not wait for that: once it is overdue it is also sent to
// another ledger, and the first answer counts. Either is linearizable by itself, so it does not matter which.

// isLookup says that a request is a linearizable read of single keys. A listing may rightly take long, and have a large answer.
func isLookup(req any) bool {
	single := func(r *pb.RangeRequest) bool { return r != nil && len(r.RangeEnd) == 0 }
	switch r := req.(type) {
	case *pb.RangeRequest:
		return single(r) && !r.Serializable
	case *pb.TxnRequest:
		other := func(op *pb.RequestOp) bool { return !single(op.GetRequestRange()) }
		return etcdport.KindOf(r) == etcdport.LinearizableRead && !slices.ContainsFunc(r.Success, other) && !slices.ContainsFunc(r.Failure, other)
	}
	return false
}

// lookUp is call with a hedge. None is sent once e has ordered the lookup, since what it then waits for is the same everywhere.
func (r *router) lookUp(ctx context.Context, e *endpoint, ordered func(), method string, req, reply any, opts ...grpc.CallOption) error {
	began := time.Now()
	r.hedges.Earn(began, 1)
	first, overtaken := context.WithCancel(ctx)
	defer overtaken()
	second, needless := context.WithCancel(ctx)
	defer needless()
	won := make(chan proto.Message, 1)
	timer := time.AfterFunc(r.times.Patience(estimate.Lookup), func() {
		if other := r.another(second, e); other != nil && r.hedges.Hedge(time.Now(), 1) {
			answer := reply.(proto.Message).ProtoReflect().Type().New().Interface()
			if other.conn.Invoke(second, method, req, answer) == nil {
				won <- answer
				overtaken()
			}
		}
	})
	defer timer.Stop()
	answered := sync.OnceFunc(func() {
		needless()
		r.times.Took(estimate.Lookup, time.Since(began))
		ordered()
	})
	err := r.call(first, e, answered, method, req, reply, opts...)
	if err != nil && len(won) > 0 {
		proto.Reset(reply.(proto.Message))
		proto.Merge(reply.(proto.Message), <-won)
		return nil
	}
	return err
}

// another waits for the quickest ledger that is well, other than e. It has those of other sites probed, if they are not yet.
func (r *router) another(ctx context.Context, e *endpoint) *endpoint {
	for ; ctx.Err() == nil; pace.Sleep(ctx, etcdport.ProbeEvery/10) {
		r.mu.Lock()
		now := time.Now()
		if now.Sub(r.overdue) > estimate.Memory {
			r.news.end()
		}
		r.overdue = now
		var best *endpoint
		for _, other := range r.endpoints {
			if other != e && other.health == healthy && (best == nil || other.latency.Expected(now) < best.latency.Expected(now)) {
				best = other
			}
		}
		r.mu.Unlock()
		if best != nil {
			return best
		}
	}
	return nil
}
