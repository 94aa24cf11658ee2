package protocol

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

// door is an endpoint with the roles that it should open for, stated here a second time.
type door struct {
	name   string
	roles  []topology.Role
	handle func(s *wire.Server, entered *atomic.Int32)
	knock  func(context.Context, *wire.Client, wire.Lane, *topology.Process) error

	messages map[string]reflect.Type
}

func opensFor[Q, A any](e wire.Endpoint[Q, A], roles ...topology.Role) door {
	return door{e.Name, roles, func(s *wire.Server, entered *atomic.Int32) {
		e.Handle(s, func(context.Context, *Q) (*A, error) { entered.Add(1); return new(A), nil })
	}, func(ctx context.Context, c *wire.Client, lane wire.Lane, to *topology.Process) error {
		_, err := e.Call(ctx, c, lane, to, new(Q))
		return err
	}, map[string]reflect.Type{e.Name + " question": reflect.TypeFor[Q](), e.Name + " answer": reflect.TypeFor[A]()}}
}

var doors = []door{
	opensFor(ProbeNode, gateway),
	opensFor(Install, node),
	opensFor(Help, gateway, node, admin),
	opensFor(List, gateway, healer, admin),
	opensFor(Manifest, healer, admin),
	opensFor(Owners, healer),
	opensFor(Vouch, healer, admin),
	opensFor(Have, gateway, healer),
	opensFor(Rebuild, healer),
	opensFor(Vet, healer),
	opensFor(MakeSpares, healer),
	opensFor(DropSpare, healer),
	opensFor(Free, healer),
	opensFor(Witness, gateway, healer, admin),
	opensFor(SealAll, admin),
	opensFor(PollNode, healer, admin),
	opensFor(Census, gateway, healer, farHealer, admin),
	opensFor(Latest, admin, node, gateway, healer, farHealer, member, ledger),
	opensFor(Spread, gateway),
	opensFor(Spend, gateway),
	opensFor(Sum, gateway, node, admin),
	opensFor(BriefSum, gateway),
	opensFor(Hints, gateway),
	opensFor(Fold, gateway, node),
	opensFor(Missed, gateway),
	opensFor(Unanswering, gateway),
	opensFor(Reach, gateway),
	opensFor(SiteStatusOf, gateway),
	opensFor(Blocks, gateway),
	opensFor(Announce, gateway),
	opensFor(Pack, gateway),
	opensFor(Compare, healer, farHealer),
	opensFor(Probe, gateway, healer, farHealer),
	opensFor(ExamineAll, healer, farHealer),
	opensFor(Inspect, gateway, admin, healer, farHealer),
	opensFor(Time, gateway, healer, farHealer, admin),
	opensFor(PollGateway, healer),
	opensFor(LogCommand, admin),
	opensFor(SearchLog, admin),
	opensFor(Status, admin, console),
	opensFor(MergeRing, gateway, admin),
	opensFor(SiteStatus, gateway),
	opensFor(Discard, gateway),
	opensFor(Wanted, ledger),
	opensFor(Open, healer),
	opensFor(Redeem, node),
	opensFor(CensusOf, gateway, healer, farHealer),
	opensFor(Kept, healer, farHealer),
	opensFor(Reprieves, healer),
	opensFor(VouchOf, healer, farHealer),
	opensFor(Sizes, healer, farHealer),
	opensFor(Strays, healer, farHealer),
	opensFor(CheckIn, node, gateway, healer, member, ledger),
	opensFor(Trade, admin, console),
	opensFor(OfferRenewals, admin),
	opensFor(PutFile, ledger, admin),
	opensFor(GetFile, ledger, admin),
	opensFor(ListFiles, ledger, admin),
	opensFor(DeleteFiles, ledger),
	opensFor(SiteFiles, gateway),
	opensFor(NodeFiles, gateway),
	opensFor(WriteLog, gateway),
	opensFor(Store, gateway),
	opensFor(Trial, gateway, healer),
	opensFor(FreeFiles, gateway),
	opensFor(RememberedEnd, gateway),
	opensFor(Consent, admin),
}

func TestEveryEndpointIsAmongTheDoors(t *testing.T) {
	source, err := os.ReadFile("protocol.go")
	must(t, err)
	files, err := os.ReadFile("files.go")
	must(t, err)
	declared := regexp.MustCompile(`= endpoint\[.*\("(.*)"`).FindAllSubmatch(append(source, files...), -1)
	for _, m := range declared {
		if !slices.ContainsFunc(doors, func(d door) bool { return d.name == string(m[1]) }) {
			t.Errorf("say in this test who may call %s", m[1])
		}
	}
	if len(declared) < len(doors) {
		t.Errorf("found only %d endpoints", len(declared))
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// house is a server with every door, in site 0.
type house struct {
	cluster *topology.Cluster
	file    string
	server  *topology.Process
	entered atomic.Int32
}

func twoSites() *topology.Cluster {
	one := func(name string, role topology.Role, site topology.SiteID) []*topology.Process {
		return []*topology.Process{{Name: name, Role: role, Site: site}}
	}
	return (&topology.Cluster{Name: "test", Sites: []*topology.Site{{
		Nodes:    slices.Concat(one("server", node, 0), one("node", node, 0), one("removed", node, 0)),
		Gateways: slices.Concat(one("gateway", gateway, 0), one("demoted", gateway, 0)),
		Healers:  one("healer", healer, 0),
	}, {ID: 1, Nodes: one("far", node, 1), Healers: one("far-healer", healer, 1)}}, Groups: []*topology.Group{{Members: one("meta", topology.Meta, 0)}},
		Ledgers: topology.Ledgers{Members: one("ledger", ledger, 0)}}).Index()
}

func certify(t *testing.T, c *topology.Cluster) (file string) {
	file = filepath.Join(t.TempDir(), "cluster.yaml")
	_, err := pki.Init(pki.Beside(file), c, false)
	must(t, err)
	return file
}

func identity(t *testing.T, file, name string) *pki.Identity {
	id, err := pki.Load(pki.Beside(file), name)
	must(t, err)
	return id
}

func build(t *testing.T) *house {
	c := twoSites()
	h := &house{cluster: c, file: certify(t, c), server: c.Process("server")}
	c.Sites[0].Nodes, c.Process("demoted").Role = c.Sites[0].Nodes[:2], node
	c.Index()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	h.server.Addr = l.Addr().String()
	server, id := wire.NewServer(func() *topology.Cluster { return c }, 0), identity(t, h.file, "server")
	for _, d := range doors {
		d.handle(server, &h.entered)
	}
	var wg sync.WaitGroup
	wg.Go(func() { server.Serve(t.Context(), l, id, slog.New(slog.DiscardHandler)) })
	t.Cleanup(wg.Wait)
	return h
}

func TestEachEndpointOpensForItsRolesAlone(t *testing.T) {
	h := build(t)
	for name, role := range map[string]topology.Role{
		"node": node, "gateway": gateway, "healer": healer, "admin": admin, "meta": topology.Meta, "ledger": ledger,
		"console": console, "far-healer": farHealer, "far": "a node of another site", "removed": "no longer in the file", "demoted": "no longer a gateway",
	} {
		client := wire.NewClient(func() *topology.Cluster { return h.cluster }, 0, identity(t, h.file, name))
		defer client.Close()
		for _, d := range doors {
			for _, lane := range []wire.Lane{wire.Control, wire.Bulk} {
				err := d.knock(t.Context(), client, lane, h.server)
				_, refused := errors.AsType[*wire.RemoteError](err)
				entered, allowed := h.entered.Swap(0) > 0, slices.Contains(d.roles, role)
				if entered != allowed || refused == allowed || allowed && err != nil {
					t.Errorf("%s called by %s: entered %v, error %v", d.name, role, entered, err)
				}
			}
		}
	}
}

func TestNoEndpointOpensWithoutThisClustersCertificate(t *testing.T) {
	h := build(t)
	foreign := certify(t, twoSites()) // with the same names
	for _, way := range []struct {
		name   string
		served bool
		try    func(config *tls.Config, addr, endpoint string) (answered bool)
	}{
		{"HTTP/2", true, posts("https", (*http.Protocols).SetHTTP2)},
		{"a line", true, asks("regrow/1")},
		{"HTTP/1.1", false, posts("https", (*http.Protocols).SetHTTP1)},
		{"plain HTTP/1.1", false, posts("http", (*http.Protocols).SetHTTP1)},
		{"plain HTTP/2", false, posts("http", (*http.Protocols).SetUnencryptedHTTP2)},
		{"a line that names no protocol", false, asks()},
		{"a line that names HTTP/1.1", false, asks("http/1.1")},
		{"a line that names another version", false, asks("regrow/2")},
	} {
		try := func(endpoint string, from *pki.Identity) (answered, entered bool) {
			config := identity(t, h.file, "admin").Client("server")
			if config.GetClientCertificate = nil; from != nil {
				config.GetClientCertificate = from.Client("server").GetClientCertificate
			}
			return way.try(config, h.server.Addr, endpoint), h.entered.Swap(0) > 0
		}
		for _, d := range doors {
			caller := string(d.roles[0])
			for who, from := range map[string]*pki.Identity{"no": nil, "a foreign": identity(t, foreign, caller)} {
				if answered, entered := try(d.name, from); answered || entered {
					t.Errorf("%s opened over %s for %s certificate", d.name, way.name, who)
				}
			}
			if answered, entered := try(d.name, identity(t, h.file, caller)); answered != way.served || entered != way.served {
				t.Errorf("%s over %s with the right certificate: answered %v, entered %v", d.name, way.name, answered, entered)
			}
		}
	}
}

// null is a message whose head is CBOR's null.
const null = "\x00\x00\x00\x01\xf6"

func addressOf(name string) string { return endpoint[any, any](name).Address(release.Supported) }

func posts(scheme string, speak func(*http.Protocols, bool)) func(*tls.Config, string, string) bool {
	return func(config *tls.Config, addr, endpoint string) bool {
		transport := &http.Transport{TLSClientConfig: config, DisableKeepAlives: true, Protocols: new(http.Protocols)}
		speak(transport.Protocols, true)
		response, err := (&http.Client{Transport: transport}).Post(scheme+"://"+addr+"/v1/"+addressOf(endpoint), "", strings.NewReader(null))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
}

func asks(protocols ...string) func(*tls.Config, string, string) bool {
	return func(config *tls.Config, addr, endpoint string) bool {
		config.NextProtos = protocols
		conn, err := tls.Dial("tcp", addr, config)
		if err != nil {
			return false
		}
		defer conn.Close()
		fmt.Fprintf(conn, "%c%s\x00\x00\x00%c%s", len(addressOf(endpoint)), addressOf(endpoint), len(null), null)
		conn.CloseWrite() // or a server that wants more would wait for it
		var kind [1]byte
		n, _ := conn.Read(kind[:])
		return n == 1 && kind[0] == 0
	}
}
