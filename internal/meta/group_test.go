package meta

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/meta/guard"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/route"
	"github.com/regrow-archive/regrow/internal/testbed/link"
)

// Members are real processes: the test binary, run again with their launch in this variable.
const launchEnv = "META_TEST_LAUNCH"

// deadline only keeps a broken test from hanging. Nothing is expected to take this long.
const deadline = time.Minute

// fencedKey is written when a group is re-formed.
const fencedKey = "fenced"

type launch struct {
	Cluster   *topology.Cluster
	File, Dir string
	Name      string
	Unguarded bool
	Election  time.Duration
	Board     string // if its peer port can be slowed
}

func TestMain(m *testing.M) {
	flag.Parse()
	run := runApart
	switch {
	case os.Getenv(launchEnv) != "":
		go func() { io.Copy(io.Discard, os.Stdin); os.Exit(1) }()
		run = runLaunch
	case os.Getenv(apartEnv) != "" || !plainTests():
		os.Exit(m.Run())
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "fatal:", err)
		os.Exit(1)
	}
}

func runLaunch() error {
	var l launch
	if err := json.Unmarshal([]byte(os.Getenv(launchEnv)), &l); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	id, err := pki.Load(pki.Beside(l.File), l.Name)
	if err != nil {
		return err
	}
	var level slog.Level
	_ = level.UnmarshalText([]byte(os.Getenv("REGROW_LOG_LEVEL")))
	c := Config{
		Cluster: l.Cluster.Index(), Identity: id, Dir: l.Dir, electionTimeout: l.Election,
		Listen: func(addr string) (net.Listener, error) {
			port, err := net.Listen("tcp", route.Local(addr))
			if err == nil && l.Board != "" && addr == l.Cluster.Process(l.Name).PeerAddr {
				port = must(link.OpenBoard(l.Board)).SlowablePeers(port)
			}
			return port, err
		},
		Log: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level})),
		Fence: func(ctx context.Context, kv clientv3.KV) error {
			_, err := kv.Txn(ctx).Then(clientv3.OpPut(fencedKey, "yes")).Commit()
			return err
		},
	}
	c.Self, c.Healers = c.Cluster.Process(l.Name), anyRecord
	var latest atomic.Pointer[topology.Cluster]
	latest.Store(c.Cluster)
	c.Latest = latest.Load
	go followLaunch(l.Dir+".next", &latest)
	if l.Unguarded {
		return runUnguarded(ctx, c)
	}
	return Run(ctx, c)
}

// followLaunch takes the topology from a file at each SIGHUP.
func followLaunch(file string, latest *atomic.Pointer[topology.Cluster]) {
	told := make(chan os.Signal, 1)
	signal.Notify(told, syscall.SIGHUP)
	for range told {
		var c topology.Cluster
		must(0, json.Unmarshal(must(os.ReadFile(file)), &c))
		latest.Store(c.Index())
		fmt.Fprintln(os.Stderr, tookTopology)
	}
}

const tookTopology = "took another topology"

// publish gives the running members g.cluster as it is now. It works once.
func (g *group) publish() {
	for i := range everyone {
		must(0, os.WriteFile(g.folder(i)+".next", must(json.Marshal(g.cluster)), 0o600))
		g.signal(syscall.SIGHUP, i)
		g.await("the member has it", func() bool { return strings.Contains(g.log(i), tookTopology) })
	}
}

// runUnguarded believes its disk, as etcd does by itself.
func runUnguarded(ctx context.Context, c Config) error {
	m, err := newMember(c)
	if err != nil {
		return err
	}
	peers, errPeers := c.Listen(c.Self.PeerAddr)
	clients, errClients := c.Listen(c.Self.Addr)
	if err := errors.Join(errPeers, errClients, m.open()); err != nil {
		return err
	}
	m.trust(guard.Decision{Best: true})
	run, err := m.startEtcd()
	if err != nil {
		return err
	}
	go m.peerServer().Serve(listenToPeers(peers, m.tls))
	serveClients(run, clients, m.tls.Server(), callers{group: m.group, latest: m.Latest})
	<-ctx.Done()
	return nil
}

// group is five members over four sites, with a lab's links between them. Site 0 has members 0 and 4.
type group struct {
	linked atomic.Pointer[topology.Cluster] // whose addresses the links admit

	t         testing.TB
	dir       string
	cluster   *topology.Cluster
	members   []*topology.Process
	board     *link.Board
	processes [5]*process
	unguarded bool
	slowable  bool
	election  time.Duration // the timeout, if not the usual one
	lifeline  *os.File      // members exit when its other end closes, as it does if the tests time out
}

type process struct {
	*os.Process
	exited chan struct{}
}

var everyone = []int{0, 1, 2, 3, 4}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newGroup(t testing.TB, rtt time.Duration) *group {
	g := &group{t: t, dir: t.TempDir(), cluster: &topology.Cluster{Name: "test"}}
	ip := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	for s := range 4 {
		site := &topology.Site{ID: topology.SiteID(s), Name: fmt.Sprint("site", s), Proxy: fmt.Sprintf("%s:%d", ip, 21000+s)}
		g.cluster.Sites, g.cluster.Links = append(g.cluster.Sites, site), append(g.cluster.Links, make([]topology.Link, 4))
	}
	g.cluster.Sites[2].Nodes = []*topology.Process{
		{Name: "node", Role: topology.Node, Site: 2, Addr: route.LabHost("m2", ip) + ":21009"},
	}
	for i := range everyone {
		name := fmt.Sprint("m", i)
		host := route.LabHost(name, ip)
		g.members = append(g.members, &topology.Process{
			Name: name, Role: topology.Meta, Site: topology.SiteID(i % 4),
			Addr: fmt.Sprintf("%s:%d", host, 21010+i), PeerAddr: fmt.Sprintf("%s:%d", host, 21020+i),
		})
	}
	g.cluster.Groups = []*topology.Group{{Name: "map", Members: g.members}}
	must(pki.Init(pki.Beside(g.file()), g.cluster.Index(), false))

	var held *os.File
	g.lifeline, held, _ = os.Pipe()
	t.Cleanup(func() { g.lifeline.Close(); held.Close() })

	g.board = must(link.OpenBoard(filepath.Join(g.dir, "board")))
	g.linked.Store(g.cluster)
	proxy := &link.Proxy{Cluster: g.linked.Load, Board: g.board, RTT: rtt, Log: slog.New(slog.DiscardHandler)}
	ctx, cancel := context.WithCancel(context.Background())
	var links sync.WaitGroup
	for _, site := range g.cluster.Sites {
		listener := must(net.Listen("tcp", site.Proxy))
		links.Go(func() { proxy.Serve(ctx, site.ID, listener) })
	}
	t.Cleanup(func() {
		g.kill(everyone...)
		cancel()
		links.Wait()
		for i := range everyone {
			log := g.log(i)
			if strings.Contains(log, "DATA RACE") {
				t.Errorf("member %d has a data race", i)
			}
			if t.Failed() || !testing.Verbose() { // a panic has not failed the test yet
				t.Logf("member %d:\n%s", i, log)
			}
		}
	})
	return g
}

// startGroup returns a new group in which every member serves.
func startGroup(t testing.TB, rtt time.Duration) *group {
	g := newGroup(t, rtt)
	g.start(everyone...)
	g.awaitServing(everyone...)
	return g
}

func (g *group) file() string        { return filepath.Join(g.dir, "cluster.yaml") }
func (g *group) folder(i int) string { return filepath.Join(g.dir, g.members[i].Name) }

func (g *group) log(i int) string {
	data, _ := os.ReadFile(g.folder(i) + ".log")
	return string(data)
}

func (g *group) start(members ...int) {
	for _, i := range members {
		cmd := exec.Command(must(os.Executable()))
		l := launch{Cluster: g.cluster, File: g.file(), Dir: g.folder(i), Name: g.members[i].Name, Unguarded: g.unguarded, Election: g.election}
		if g.slowable {
			l.Board = filepath.Join(g.dir, "board")
		}
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2", launchEnv+"="+string(must(json.Marshal(l))))
		log := must(os.OpenFile(g.folder(i)+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
		cmd.Stderr, cmd.Stdin = log, g.lifeline
		must(0, errors.Join(cmd.Start(), log.Close()))
		p := &process{cmd.Process, make(chan struct{})}
		go func() { cmd.Wait(); close(p.exited) }()
		g.processes[i] = p
	}
}

func (g *group) signal(s syscall.Signal, members ...int) {
	for _, i := range members {
		if p := g.processes[i]; p != nil {
			p.Signal(s)
		}
	}
}

func (g *group) end(s syscall.Signal, members ...int) {
	g.signal(s, members...)
	for _, i := range members {
		p := g.processes[i]
		if p == nil {
			continue
		}
		select {
		case <-p.exited:
		case <-time.After(deadline):
			p.Signal(syscall.SIGQUIT) // so that its log shows where it hangs
			g.await("it has printed its stacks", p.gone)
			g.t.Fatalf("gave up waiting until member %d exits", i)
		}
	}
}

func (p *process) gone() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (g *group) kill(members ...int) { g.end(syscall.SIGKILL, members...) }
func (g *group) stop(members ...int) { g.end(syscall.SIGTERM, members...) }

func (g *group) erase(members ...int) {
	g.kill(members...)
	for _, i := range members {
		must(0, os.RemoveAll(g.folder(i)))
	}
}

// copyOf copies part of a member's folder ("" for all of it), as a snapshot of its disk would, running
// or not. The function returned kills the member and puts the copy back.
func (g *group) copyOf(i int, part string) (rollBack func()) {
	live, saved := filepath.Join(g.folder(i), part), filepath.Join(g.t.TempDir(), "copy")
	g.signal(syscall.SIGSTOP, i)
	time.Sleep(50 * time.Millisecond) // for system calls under way
	must(0, os.CopyFS(saved, os.DirFS(live)))
	g.signal(syscall.SIGCONT, i)
	return func() {
		g.kill(i)
		must(0, errors.Join(os.RemoveAll(live), os.Rename(saved, live)))
	}
}

func (g *group) await(what string, done func() bool) {
	g.t.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > deadline {
			g.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// topology gives the one of this moment from now on, since a test may replace it while the links run.
func (g *group) topology() func() *topology.Cluster {
	c := g.cluster
	return func() *topology.Cluster { return c }
}

func (g *group) admin() *pki.Identity { return must(pki.Load(pki.Beside(g.file()), "admin")) }

// status asks one member directly. It is nil unless that member serves.
func (g *group) status(i int) *pb.StatusResponse {
	conn := must(etcdclient.DialMember(g.cluster, g.members[i], g.members[i].Site, g.admin()))
	defer conn.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	status, _ := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
	return status
}

func (g *group) awaitServing(members ...int) {
	g.t.Helper()
	for _, i := range members {
		g.await(fmt.Sprintf("member %d serves", i), func() bool { return g.status(i).GetLeader() != 0 })
	}
}

// id is a member's id in Raft, which changes when it rejoins.
func (g *group) id(i int) (id uint64) {
	g.t.Helper()
	g.await(fmt.Sprintf("member %d serves", i), func() bool {
		id = g.status(i).GetHeader().GetMemberId()
		return id != 0
	})
	return id
}

func (g *group) leader() (leader int) {
	g.t.Helper()
	g.await("there is a leader", func() bool {
		for leader = range everyone {
			if s := g.status(leader); s != nil && s.Leader == s.Header.MemberId {
				return true
			}
		}
		return false
	})
	return leader
}

func (g *group) dial(site topology.SiteID) *clientv3.Client {
	return g.dialGroup(g.cluster.Groups[0], site)
}

// dialMember gives a client that cannot move to another member.
func (g *group) dialMember(i int) *clientv3.Client {
	return g.dialGroup(&topology.Group{Name: "map", Members: g.members[i : i+1]}, g.members[i].Site)
}

func (g *group) dialGroup(group *topology.Group, site topology.SiteID) *clientv3.Client {
	client := must(etcdclient.ConnectEtcd(g.cluster, group, site, g.admin(), slog.New(slog.DiscardHandler))).Client
	g.t.Cleanup(func() { client.Close() })
	return client
}
