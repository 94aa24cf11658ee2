package meta

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	grpccreds "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/etcd/etcdclient"
	"github.com/regrow-archive/regrow/internal/etcd/etcdport"
	"github.com/regrow-archive/regrow/internal/etcd/etcdtest"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

// servedBy names the member that answers a client's serializable read, or gives zero.
func servedBy(ctx context.Context, client *clientv3.Client) uint64 {
	got, err := client.Get(ctx, "k", clientv3.WithSerializable())
	if err != nil {
		return 0
	}
	return got.Header.MemberId
}

func TestClientLeavesItsMemberAndComesBack(t *testing.T) {
	g, l := busyGroup(t)
	local, client, other := g.id(1), g.dial(1), g.dial(2)
	events := client.Watch(t.Context(), "watched/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	<-events
	session := must(concurrency.NewSession(client, concurrency.WithTTL(20)))
	for _, fault := range []struct {
		name       string
		begin, end func()
	}{
		{"paused", func() { g.signal(syscall.SIGSTOP, 1) }, func() { g.signal(syscall.SIGCONT, 1) }},
		{"stopped", func() { g.stop(1) }, func() { g.start(1) }},
		{"dead", func() { g.kill(1) }, func() { g.start(1) }},
	} {
		g.await("the client uses its own site", func() bool { return servedBy(t.Context(), client) == local })
		fault.begin()
		l.advance(0, 1, 2, 3)
		must(other.Put(t.Context(), "watched/"+fault.name, fault.name))
		if got := <-events; len(got.Events) != 1 || string(got.Events[0].Kv.Value) != fault.name {
			t.Fatalf("with its member %s, the watch gave %v, %v", fault.name, got.Events, got.Err())
		}
		must(client.KeepAliveOnce(t.Context(), session.Lease()))
		fault.end()
	}
	g.await("the client uses its own site", func() bool { return servedBy(t.Context(), client) == local })
	select {
	case <-session.Done():
		t.Fatal("the lease's keep-alive did not follow the client")
	default:
	}
	l.verify()
}

func TestClientGoesRoundALinkThatIsCutOneWay(t *testing.T) {
	g, l := busyGroup(t)
	leader := g.members[g.leader()].Site
	g.board.SetCut(leader, 1+leader%3, true)
	l.advance(0, 1, 2, 3)
	g.board.EndFaults()
	l.verify()
}

func TestMinorityAnswersWithErrors(t *testing.T) {
	g, l := busyGroup(t)
	site := g.members[g.leader()].Site
	cut := g.dial(site)
	must(cut.Put(t.Context(), "before the cut", ""))
	g.board.Isolate(site)
	l.advance(int(site+1) % 4)
	must(g.dial((site+1)%4).Put(t.Context(), "k", "new"))

	if got, err := cut.Get(t.Context(), "k"); status.Code(err) != codes.Unavailable {
		t.Fatalf("a read in the minority gave %v, %v", got, err)
	}
	if _, err := cut.Put(t.Context(), "k", "lost"); status.Code(err) != codes.Unavailable {
		t.Fatalf("a write in the minority gave %v", err)
	}
	must(cut.Get(t.Context(), "k", clientv3.WithSerializable()))
	g.board.Rejoin(site)
	l.verify()
}

func TestPausedLeaderWakesWithNoStaleAnswer(t *testing.T) {
	g, l := busyGroup(t)
	leader := g.leader()
	stuck := must(etcdclient.DialMember(g.cluster, g.members[leader], 0, g.admin()))
	defer stuck.Close()
	read := &pb.RangeRequest{Key: []byte("test/map/k")}
	must(pb.NewKVClient(stuck).Range(t.Context(), read))
	g.signal(syscall.SIGSTOP, leader)
	l.advance(0, 1, 2, 3)
	must(g.dial(g.members[(leader+2)%5].Site).Put(t.Context(), "k", "v"))

	time.AfterFunc(200*time.Millisecond, func() { g.signal(syscall.SIGCONT, leader) }) // with the read in its socket
	if got, err := pb.NewKVClient(stuck).Range(t.Context(), read); err == nil && got.Count != 1 {
		t.Fatal("the old leader answered from its own past")
	}
	l.verify()
}

// This has the usual timeout, so a restart that itself causes an election fails it. So would other groups' load, if it held the
// leader up for a second. So runApart gives it the package's cores to itself.
func TestRollingRestartFailsNoCall(t *testing.T) {
	g, l := busyGroup(t)
	if failed, unasked := restartInTurn(g, l); failed > 0 {
		t.Errorf("%d calls failed; there was a needless election: %v", failed, unasked)
	}
}

// An election that nobody asked for may fail writes, and a busy machine can cause one by holding a leader up for a
// second. Here that takes ten, so every change of leader is a handover, and one that goes wrong leaves a long outage.
func TestPlannedRestartsFailNoCall(t *testing.T) {
	t.Parallel()
	g := newGroup(t, testRTT)
	g.election = 10 * time.Second
	g.start(everyone...)
	g.awaitServing(everyone...)
	if failed, unasked := restartInTurn(g, g.load()); failed > 0 || unasked {
		t.Errorf("%d calls failed; there was a needless election: %v", failed, unasked)
	}
}

// Raft drops what is proposed during a handover, but only a few milliseconds' worth, so load shows that by luck.
// Here the handover never comes. A slow machine can only make the write later.
func TestAHushedMemberHoldsWritesBack(t *testing.T) {
	t.Parallel()
	g := newGroup(t, testRTT)
	g.election = 10 * time.Second
	g.start(everyone...)
	g.awaitServing(everyone...)
	client := g.dialMember(1)
	must(client.Put(t.Context(), "before", ""))
	peer := newCaller(g.topology(), 0, nil, must(etcdport.LoadCredentials(must(pki.Load(pki.Beside(g.file()), "m0")))))
	began := time.Now()
	must(call[uint64](t.Context(), peer, "m1", "hush", deadline, struct{}{}))
	_, err := client.Put(t.Context(), "during", "")
	if took := time.Since(began); err == nil && took < hushTimeout+moveTimeout {
		t.Errorf("a write went through after %v, while the member was hushed", took)
	}
}

// restartInTurn counts the calls that fail, and says whether there were more terms than leaders were stopped.
func restartInTurn(g *group, l *load) (failed int64, unasked bool) {
	before, planned := l.failures.Load(), g.term()
	for _, i := range everyone {
		for _, i := range []int{i, g.leader()} {
			if i == g.leader() {
				planned++
			}
			g.stop(i)
			g.start(i)
			g.awaitServing(i)
		}
	}
	failed, term := l.failures.Load()-before, g.term()
	g.t.Logf("the term is %d, and the restarts explain %d", term, planned)
	l.verify()
	return failed, term > planned
}

func (g *group) term() (term uint64) {
	g.await("the leader tells its term", func() bool {
		term = g.status(g.leader()).GetRaftTerm()
		return term != 0
	})
	return term
}

func TestStarvedClientsAndLinksGetNoWrongAnswer(t *testing.T) {
	if os.Getenv(apartEnv) == "" {
		t.Skip("it would stop the other tests too")
	}
	_, l := busyGroup(t)
	for _, seconds := range []float64{0.5, 1.5, 2.5, 5, 0.2, 1} {
		script := fmt.Sprintf("kill -STOP $PPID; sleep %v; kill -CONT $PPID", seconds)
		must(0, exec.Command("sh", "-c", script).Run())
		l.advance(0, 1, 2, 3)
	}
	l.verify()
}

func TestOnlyTheRightCertificatesOpenThePorts(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 0)
	target, node := g.members[0], must(pki.Load(pki.Beside(g.file()), "node"))
	if _, err := etcdclient.Dial(g.cluster, g.cluster.Groups[0], 0, node, slog.Default()); err == nil {
		t.Error("a node has a certificate for etcd")
	}
	admin := must(etcdport.LoadCredentials(g.admin()))
	asNode := node.Client(target.Name)
	asNode.RootCAs = admin.Roots
	for _, c := range []struct {
		who          string
		config       *tls.Config
		client, peer bool
	}{
		{"a member", must(etcdport.LoadCredentials(must(pki.Load(pki.Beside(g.file()), "m1")))).Client(target.Name), true, true},
		{"an operator", admin.Client(target.Name), true, false},
		{"a node", asNode, false, false},
		{"nobody", &tls.Config{ServerName: target.Name, RootCAs: admin.Roots}, false, false},
		{"another cluster", foreign(t, target.Name, admin.Roots), false, false},
	} {
		conn := must(etcdport.Dial(route.Local(target.Addr), grpccreds.NewTLS(c.config), etcdport.Stating(release.Supported)))
		_, err := pb.NewKVClient(conn).Range(t.Context(), &pb.RangeRequest{Key: []byte("k")})
		if conn.Close(); (err == nil) != c.client {
			t.Errorf("%s at the client port: %v", c.who, err)
		}
		web := http.Client{Transport: &http.Transport{TLSClientConfig: c.config, DisableKeepAlives: true}}
		resp, err := web.Get("https://" + route.Local(target.PeerAddr) + "/members")
		if err == nil {
			resp.Body.Close()
		}
		if (err == nil && resp.StatusCode == http.StatusOK) != c.peer {
			t.Errorf("%s at the peer port: %v, %v", c.who, resp, err)
		}
	}
}

func foreign(t *testing.T, target string, roots *x509.CertPool) *tls.Config {
	config := must(etcdport.LoadCredentials(must(pki.Load(pki.Beside(newGroup(t, 0).file()), "m1")))).Client(target)
	config.RootCAs = roots
	return config
}

func TestExternalEndpointsOverTLS(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 0)
	for _, m := range g.members {
		m.Addr = route.Local(m.Addr)
	}
	must(pki.Renew(pki.Beside(g.file()), g.cluster, 0))
	g.start(everyone...)
	g.awaitServing(everyone...)
	own := &topology.Group{Name: "own", Endpoints: []string{"https://127.0.0.1:1", "https://" + g.members[2].Addr}}
	must(g.dialGroup(own, 0).Put(t.Context(), "k", "v"))
}

// plainClient reaches the test's own etcd as an external one, with no certificate.
func plainClient(t *testing.T, raw *clientv3.Client, group string) *clientv3.Client {
	g := &topology.Group{Name: group, Endpoints: []string{"http://" + raw.Endpoints()[0]}}
	client := must(etcdclient.ConnectEtcd(&topology.Cluster{Name: "test"}, g, 0, &pki.Identity{}, slog.New(slog.DiscardHandler))).Client
	t.Cleanup(func() { client.Close() })
	return client
}

func TestGroupsShareExternalEndpoints(t *testing.T) {
	raw := etcdtest.Start(t)
	a, b := plainClient(t, raw, "a"), plainClient(t, raw, "b")
	must(a.Put(t.Context(), "k", "v"))
	if n := must(b.Delete(t.Context(), "", clientv3.WithFromKey())).Deleted; n != 0 {
		t.Fatalf("one group deleted %d keys of another", n)
	}
	if got := must(a.Get(t.Context(), "", clientv3.WithPrefix())).Kvs; len(got) != 1 || string(got[0].Key) != "k" {
		t.Fatalf("read %v", got)
	}
}

func TestCallersNeverSeeChecksums(t *testing.T) {
	raw := etcdtest.Start(t)
	transcript := func(c *clientv3.Client) string {
		ctx := t.Context()
		var out strings.Builder
		// Made first, since etcd may send a new watch its past events before it has noted the wish for previous values.
		watch := c.Watch(ctx, "j", clientv3.WithPrevKV(), clientv3.WithCreatedNotify())
		<-watch
		start := must(c.Put(ctx, "empty", "")).Header.Revision
		must(c.Put(ctx, "k", "1"))
		fmt.Fprintf(&out, "%q", must(c.Put(ctx, "k", "2", clientv3.WithPrevKV())).PrevKv.Value)
		must(c.Put(ctx, "k", "", clientv3.WithIgnoreValue()))
		is := func(op, v string) clientv3.Cmp { return clientv3.Compare(clientv3.Value("k"), op, v) }
		when := []clientv3.Cmp{is("=", "2"), is("!=", "1"), is(">", "1"), is(">", ""), is("<", "3")}
		inner := clientv3.OpTxn(when, []clientv3.Op{clientv3.OpGet("k"), clientv3.OpPut("j", "3")}, nil)
		for range 2 { // the first must leave the caller's values as they were
			got := must(c.Txn(ctx).If(when...).Then(inner).Commit())
			fmt.Fprintf(&out, "%q", got.Responses[0].GetResponseTxn().Responses[0].GetResponseRange().Kvs[0].Value)
		}
		fmt.Fprintf(&out, "%q", must(c.Get(ctx, "empty")).Kvs[0].Value)
		fmt.Fprintf(&out, "%q", must(c.Get(ctx, "k", clientv3.WithKeysOnly())).Kvs[0].Value)
		fmt.Fprintf(&out, "%q", must(c.Delete(ctx, "j", clientv3.WithPrevKV())).PrevKvs[0].Value)
		for range 3 { // two puts and the delete
			e := (<-watch).Events[0]
			fmt.Fprintf(&out, "%q%q", e.Kv.Value, e.PrevKv.GetValue())
		}
		for _, e := range (<-c.Watch(ctx, "j", clientv3.WithRev(start))).Events { // the same three, in one answer
			fmt.Fprintf(&out, "%q", e.Kv.Value)
		}
		return out.String()
	}
	if got, want := transcript(plainClient(t, raw, "a")), transcript(raw); got != want {
		t.Fatalf("through Dial: %s\nfrom etcd:    %s", got, want)
	}
}

func TestBadChecksumIsAnError(t *testing.T) {
	t.Parallel()
	raw := etcdtest.Start(t)
	client := plainClient(t, raw, "a")
	must(client.Put(t.Context(), "k", "v"))
	stored := must(raw.Get(t.Context(), "test/a/k")).Kvs[0].Value
	must(raw.Put(t.Context(), "test/a/j", string(stored))) // as if a bit of the key had flipped
	if got, err := client.Get(t.Context(), "j"); status.Code(err) != codes.DataLoss {
		t.Fatalf("read %v, %v", got, err)
	}
	must(client.Get(t.Context(), "k"))
}
