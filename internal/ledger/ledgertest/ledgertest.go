// Package ledgertest gives other packages' tests a ledger's store behind etcd's API, in process and with no consensus.
// It also makes requests and entries.
package ledgertest

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/etcdapi"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
)

// Start runs an empty store until the test ends, and returns a client of it.
func Start(t testing.TB) *clientv3.Client { return Serve(t, Alone(t)) }

// Alone gives an empty store that stands in for a ledger until the test ends. Its leases never run out.
func Alone(t testing.TB) etcdapi.Ledger {
	t.Helper()
	store, err := kv.Open(vfs.NewMem(), "store", slog.Default(), kv.Options{CacheBytes: 16 << 20, HistoryBytes: 1 << 30})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := store.Verify(context.Background()); err != nil {
			t.Error(err)
		}
		if err := store.Close(); err != nil {
			t.Error(err)
		}
	})
	return &alone{store: store, log: NewLog(consensus.Position{})}
}

// Serve returns a client of a ledger, until the test ends.
func Serve(t testing.TB, l etcdapi.Ledger) *clientv3.Client {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return ServeOn(t, l, listener)
}

// ServeOn is Serve on a listener that the options say how to reach.
func ServeOn(t testing.TB, l etcdapi.Ledger, listener net.Listener, options ...grpc.DialOption) *clientv3.Client {
	t.Helper()
	server := grpc.NewServer(grpc.WaitForHandlers(true))
	etcdapi.Register(server, l)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	c, err := clientv3.New(clientv3.Config{Endpoints: []string{listener.Addr().String()}, DialOptions: options, Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	c.KV = ledgerapi.NewKV(clientv3.RetryKVClient(c), c, "")
	return c
}

// Log makes a chain of entries.
type Log struct {
	end    consensus.Position
	packer kv.Packer
}

// NewLog gives a log that goes on after a position.
func NewLog(after consensus.Position) *Log { return &Log{after, kv.NewPacker()} }

// Append gives the next entry.
func (l *Log) Append(commands ...kv.Command) consensus.Entry {
	var joined []byte
	for _, c := range commands {
		joined = append(joined, c.Encode()...)
	}
	e := consensus.Entry{Position: consensus.Position{Epoch: l.end.Epoch, Index: l.end.Index + 1}, Data: l.packer.Pack(joined)}
	e.Hash = e.HashAfter(l.end.Hash)
	l.end = e.Position
	return e
}

// alone makes an entry of each command, and applies it at once.
type alone struct {
	store *kv.Store
	mu    sync.Mutex
	log   *Log
}

func (a *alone) Connected() bool                           { return true }
func (a *alone) Local() (*kv.Store, error)                 { return a.store, nil }
func (a *alone) AwaitSafe(context.Context, uint64) error   { return nil }
func (a *alone) Latest(context.Context) (*kv.Store, error) { return a.store, nil }

func (a *alone) Commit(_ context.Context, c kv.Command) (kv.Result, error) {
	if err := kv.Validate(c.Txn); err != nil {
		return kv.Result{}, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	outcomes, err := a.store.Apply([]consensus.Entry{a.log.Append(c)})
	if err != nil {
		return kv.Result{}, err
	}
	r := outcomes[0].Results[0]
	return r, r.Err
}
