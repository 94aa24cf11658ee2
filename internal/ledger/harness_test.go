package ledger

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/ledger/consensus"
	"github.com/regrow-archive/regrow/internal/ledger/etcdapi"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits for a condition. Its limit only catches what is stuck.
func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 5*time.Minute {
			t.Fatal("it never happened that " + what)
		}
	}
}

// machine is where one ledger runs. It is also that ledger's way to its peers and to etcd.
type machine struct {
	*cluster
	config  Config
	running atomic.Pointer[process]
	etcd    atomic.Pointer[grpc.ClientConn]
	cut     atomic.Bool // from the other ledgers
	mute    atomic.Bool // its puts are lost
}

type process struct {
	*Ledger
	cancel context.CancelFunc
	ended  chan error
}

// cluster is some ledgers in one process, of which the first few vote.
type cluster struct {
	t         testing.TB
	machines  []*machine
	oneWay    time.Duration
	syncTime  time.Duration // of the log
	messages  sync.WaitGroup
	peerBytes atomic.Int64
}

func newCluster(t testing.TB, voters, standbys int) *cluster {
	c := &cluster{t: t}
	var ids []consensus.ID
	for site := range uint8(voters + standbys) {
		ids = append(ids, consensus.NewID(site, 0))
	}
	for _, id := range ids {
		m := &machine{cluster: c}
		m.config = Config{
			Self: id, Voters: ids[:voters], FS: vfs.NewCrashableMem(), Dir: "ledger", Etcd: m, Peers: m,
			Store: kv.Options{CacheBytes: 8 << 20}, Log: slog.New(slog.DiscardHandler),
		}
		c.machines = append(c.machines, m)
	}
	return c
}

// run starts every ledger, and waits until all are ready.
func (c *cluster) run() {
	c.t.Helper()
	c.t.Cleanup(func() {
		for _, m := range c.machines {
			m.stop(nil)
		}
		c.messages.Wait()
	})
	for _, m := range c.machines {
		m.start()
	}
	for _, m := range c.machines {
		m.awaitReady()
	}
}

func (m *machine) start() {
	m.t.Helper()
	config := m.config
	config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") && m.running.Load() != nil {
			time.Sleep(m.syncTime)
		}
		return nil
	}))
	l, err := Open(config)
	must(m.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{l, cancel, make(chan error, 1)}
	go func() { p.ended <- l.Run(ctx) }()
	m.running.Store(p)
}

func (m *machine) ledger() *Ledger { return m.running.Load().Ledger }

func (m *machine) awaitReady() {
	m.t.Helper()
	eventually(m.t, "a ledger was ready", func() bool { return closed(m.ledger().Ready()) })
}

func (m *machine) stop(want error) { m.end(m.running.Swap(nil), want) }

func (m *machine) end(p *process, want error) {
	if p == nil {
		return
	}
	p.cancel()
	if err := errors.Join(<-p.ended, p.Close()); !errors.Is(err, want) {
		m.t.Errorf("ledger %v ended with %v, want %v", m.config.Self, err, want)
	}
}

// image gives what a power cut would leave of the disk.
func (m *machine) image() vfs.FS {
	r := rand.New(rand.NewPCG(rand.Uint64(), 0))
	return m.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.IntN(2), RNG: r})
}

// cutPower stops some ledgers at one moment, as far as anyone can tell.
func cutPower(some ...*machine) {
	var processes []*process
	for _, m := range some {
		processes = append(processes, m.running.Swap(nil))
	}
	for _, m := range some {
		m.config.FS = m.image()
	}
	for i, m := range some {
		m.end(processes[i], nil)
	}
}

func (m *machine) reach(id consensus.ID) *process {
	other := m.machines[id.Site()]
	if m.cut.Load() || other.cut.Load() || m.running.Load() == nil {
		return nil
	}
	return other.running.Load()
}

func (m *machine) Send(to consensus.ID, message []byte) {
	if p := m.reach(to); p != nil {
		m.peerBytes.Add(int64(len(message)))
		m.messages.Go(func() {
			time.Sleep(m.oneWay)
			if err := p.Receive(context.Background(), m.config.Self, message); err != nil {
				m.t.Error(err)
			}
		})
	}
}

func (m *machine) Fetch(ctx context.Context, from consensus.ID, request []byte) ([]byte, error) {
	p := m.reach(from)
	if p == nil {
		return nil, net.ErrClosed
	}
	answer, err := p.Supply(request)
	m.peerBytes.Add(int64(len(request) + len(answer)))
	if pace.Sleep(ctx, 2*m.oneWay) != nil || m.reach(from) != p {
		return nil, net.ErrClosed
	}
	return answer, err
}

func (m *machine) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if m.mute.Load() {
		return net.ErrClosed
	}
	return m.etcd.Load().Invoke(ctx, method, request, reply, options...)
}

func (m *machine) NewStream(ctx context.Context, kind *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return m.etcd.Load().NewStream(ctx, kind, method, options...)
}

// connect gives a ledger another etcd.
func (m *machine) connect(target string, options ...grpc.DialOption) {
	conn, err := grpc.NewClient(target, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))...)
	must(m.t, err)
	m.t.Cleanup(func() { conn.Close() })
	if old := m.etcd.Swap(conn); old != nil {
		old.Close()
	}
}

// simulate runs a test in virtual time, with ledgers 30 ms apart. They have not been started yet.
func simulate(t *testing.T, voters, standbys int, test func(*testing.T, *cluster)) {
	// Pebble pools objects with channels, which may not pass into or out of a bubble. So these tests cannot be parallel either.
	emptyPools := func() { runtime.GC(); runtime.GC() }
	emptyPools()
	defer emptyPools()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, voters, standbys)
		c.oneWay = 15 * time.Millisecond
		c.replaceEtcd(c.machines...)
		test(t, c)
	})
}

// replaceEtcd gives some ledgers an empty stand-in for etcd.
func (c *cluster) replaceEtcd(some ...*machine) *kv.Store {
	listener, server := bufconn.Listen(1<<20), grpc.NewServer(grpc.WaitForHandlers(true))
	standIn := ledgertest.Alone(c.t)
	etcdapi.Register(server, standIn)
	go server.Serve(listener)
	c.t.Cleanup(server.Stop)
	for _, m := range some {
		m.connect("passthrough:etcd", grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return listener.DialContext(ctx)
		}))
	}
	store, _ := standIn.Local()
	return store
}

func (m *machine) put(key, value string) error {
	_, err := m.ledger().Commit(m.t.Context(), kv.Command{Txn: ledgertest.Txn(ledgertest.Put(key, value))})
	return err
}

// versions counts the puts of a key, by a linearizable read.
func (m *machine) versions(key string) int64 {
	m.t.Helper()
	store, err := m.ledger().Latest(m.t.Context())
	must(m.t, err)
	found, _, err := get(store, key)
	must(m.t, err)
	return found.GetVersion()
}

func get(store *kv.Store, key string) (found *mvccpb.KeyValue, revision int64, _ error) {
	r, err := store.Read(ledgertest.Txn(&pb.RangeRequest{Key: []byte(key)}))
	if err != nil {
		return nil, 0, err
	}
	if all := r.Responses[0].GetResponseRange().Kvs; len(all) > 0 {
		found = all[0]
	}
	return found, r.Header.Revision, nil
}
