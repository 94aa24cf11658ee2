package races

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// proxy stands in for a process, with its certificate, and passes each call on in a role that may make it.
func (c *cluster) proxy(p *topology.Process, l net.Listener, o options) {
	site := c.full.Sites[p.Site]
	x := &proxy{c, p, wire.NewServer(c.file.Load, p.Site), map[topology.Role]*wire.Client{}}
	caller := p
	if p.Role != topology.Node {
		caller = site.Nodes[0]
	}
	for _, as := range []*topology.Process{caller, site.Gateways[0], site.Healers[0]} {
		x.clients[as.Role] = wire.NewClient(c.direct.Load, p.Site, c.identity(as.Name))
		c.t.Cleanup(x.clients[as.Role].Close)
	}
	pass(x, protocol.Store)
	pass(x, protocol.ProbeNode)
	pass(x, protocol.Install)
	pass(x, protocol.Redeem)
	pass(x, protocol.Kept)
	pass(x, protocol.Help)
	pass(x, protocol.List)
	pass(x, protocol.Manifest)
	pass(x, protocol.Have)
	pass(x, protocol.Rebuild)
	pass(x, protocol.Free)
	pass(x, protocol.Vouch)
	pass(x, protocol.PollNode)
	pass(x, protocol.Census)
	pass(x, protocol.Witness)
	pass(x, protocol.Spread)
	pass(x, protocol.Sum)
	pass(x, protocol.Compare)
	pass(x, protocol.Inspect)
	pass(x, protocol.Probe)
	pass(x, protocol.Time)
	pass(x, protocol.PollGateway)
	pass(x, protocol.Open)
	pass(x, protocol.Vet)
	pass(x, protocol.Trial)
	pass(x, protocol.VouchOf)
	if o.brief {
		pass(x, protocol.BriefSum)
		pass(x, protocol.Hints)
		pass(x, protocol.Fold)
	}
	id, log := c.identity(p.Name), c.log(p.Name)
	c.run("proxy of "+p.Name, func(ctx context.Context) error { return x.server.Serve(ctx, l, id, log) })
}

type proxy struct {
	*cluster
	to      *topology.Process
	server  *wire.Server
	clients map[topology.Role]*wire.Client
}

func pass[Q, A any](x *proxy, e wire.Endpoint[Q, A]) {
	e.Handle(x.server, func(ctx context.Context, q *Q) (*A, error) {
		return apply(ctx, x.cluster, e.Name, x.to, q, func(ctx context.Context) (*A, error) {
			answer, err := e.Call(ctx, x.clients[e.Callers[0]], wire.Bulk, x.to, q)
			if refusal, is := errors.AsType[*wire.RemoteError](err); is {
				err = wire.Refuse(refusal.Code, err)
			}
			return answer, err
		})
	})
}

// txn stands for etcd's transactions among the endpoints. Its process is the one that sends them.
var txn = wire.Endpoint[etcdserverpb.TxnRequest, etcdserverpb.TxnResponse]{Name: "txn"}

type kv struct {
	etcdserverpb.KVClient
	c    *cluster
	from *topology.Process
}

func (k kv) Txn(ctx context.Context, q *etcdserverpb.TxnRequest, _ ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	if slices.ContainsFunc(puts(q), func(p *etcdserverpb.PutRequest) bool { return string(p.Key) == "m/next" }) {
		<-ctx.Done() // no more volumes
		return &etcdserverpb.TxnResponse{Header: new(etcdserverpb.ResponseHeader)}, nil
	}
	return apply(ctx, k.c, txn.Name, k.from, q, func(ctx context.Context) (*etcdserverpb.TxnResponse, error) {
		return k.KVClient.Txn(ctx, q)
	})
}

func (c *cluster) etcdOf(name string) *clientv3.Client {
	client := clientv3.NewCtxClient(c.etcd.Ctx())
	client.KV = clientv3.NewKVFromKVClient(kv{clientv3.RetryKVClient(c.etcd), c, &topology.Process{Name: name}}, nil)
	client.Watcher, client.Lease = c.etcd.Watcher, c.etcd.Lease
	return client
}

func (c *cluster) catalogOf(name string) *catalog.Catalog {
	held := kv{clientv3.RetryKVClient(c.ledger), c, &topology.Process{Name: name}}
	return catalog.New([]*clientv3.Client{{KV: ledgerapi.NewKV(held, nil, "catalog/"), Lease: c.ledger.Lease}})
}

func puts(q *etcdserverpb.TxnRequest) (all []*etcdserverpb.PutRequest) {
	for _, op := range q.GetSuccess() {
		if all = append(all, puts(op.GetRequestTxn())...); op.GetRequestPut() != nil {
			all = append(all, op.GetRequestPut())
		}
	}
	return all
}

// proposed is the record that a transaction gives the volume, or nil.
func proposed(q *etcdserverpb.TxnRequest) (v *volume.Volume) {
	for _, p := range puts(q) {
		if string(p.Key) == "m/v/1" && cbor.Unmarshal(p.Value[1:], &v) == nil {
			return v
		}
	}
	return nil
}

// rule takes over some calls to an endpoint. What it delivers arrives even if the caller has given up.
type rule struct {
	endpoint string
	match    any // a matcher[Q]
	act      any // an action[Q, A]
}

type (
	matcher[Q any]   = func(p *topology.Process, q *Q) bool
	action[Q, A any] = func(q *Q, deliver func() (*A, error)) (*A, error)
)

// intercept applies until end is called. The latest rule that matches wins.
func intercept[Q, A any](c *cluster, e wire.Endpoint[Q, A], match matcher[Q], act action[Q, A]) (end func()) {
	r := &rule{e.Name, match, act}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rules = append([]*rule{r}, c.rules...)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.rules = slices.DeleteFunc(slices.Clone(c.rules), func(other *rule) bool { return other == r })
	}
}

func apply[Q, A any](
	ctx context.Context, c *cluster, endpoint string, p *topology.Process, q *Q, deliver func(context.Context) (*A, error),
) (*A, error) {
	c.mu.Lock()
	rules := c.rules
	c.mu.Unlock()
	for _, r := range rules {
		if r.endpoint != endpoint || !r.match.(matcher[Q])(p, q) {
			continue
		}
		act := func() (*A, error) {
			return r.act.(action[Q, A])(q, func() (*A, error) { return deliver(c.ctx) })
		}
		if endpoint != txn.Name {
			return act()
		}
		// No proxy lies between a process and this, so it must be able to give up by itself.
		acted := later(act)
		select {
		case <-acted.done:
			return acted.value, acted.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return deliver(ctx)
}

type future[T any] struct {
	done  chan struct{}
	value T
	err   error
}

func later[T any](f func() (T, error)) *future[T] {
	r := &future[T]{done: make(chan struct{})}
	go func() {
		defer close(r.done)
		r.value, r.err = f()
	}()
	return r
}

func (f *future[T]) wait() (T, error) {
	<-f.done
	return f.value, f.err
}

// at matches the calls of one process.
func at[Q any](name string) matcher[Q] {
	return func(p *topology.Process, _ *Q) bool { return p.Name == name }
}

func every[Q any](*topology.Process, *Q) bool { return true }

// refuse fails the calls without delivering them.
func refuse[Q, A any](c *cluster, e wire.Endpoint[Q, A], match matcher[Q]) (end func()) {
	return intercept(c, e, match, func(*Q, func() (*A, error)) (*A, error) { return nil, errors.New("refused by the test") })
}

// gate holds calls on their way.
type gate struct {
	c                  *cluster
	shut               func() // later calls pass, and those held stay held
	opened             chan struct{}
	once               sync.Once
	arrived, delivered atomic.Int32
}

func hold[Q, A any](c *cluster, e wire.Endpoint[Q, A], match matcher[Q]) *gate {
	g := &gate{c: c, opened: make(chan struct{})}
	g.shut = intercept(c, e, match, func(_ *Q, deliver func() (*A, error)) (*A, error) {
		g.arrived.Add(1)
		defer g.delivered.Add(1)
		select {
		case <-g.opened:
		case <-c.ctx.Done():
		}
		return deliver()
	})
	return g
}

// await returns once a call is held.
func (g *gate) await() *gate {
	g.c.t.Helper()
	g.c.eventually("a call comes to its gate", func() bool { return g.arrived.Load() > 0 })
	return g
}

// open returns once the held calls have been answered.
func (g *gate) open() {
	g.c.t.Helper()
	g.shut()
	g.once.Do(func() { close(g.opened) })
	g.c.eventually("the held calls are answered", func() bool { return g.delivered.Load() == g.arrived.Load() })
}
