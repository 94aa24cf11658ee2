package certwatch

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/etcdtest"
)

// serve opens a port that demands a client's certificate, and whose own chain has so many days left at each step.
func serve(t *testing.T, days ...time.Duration) string {
	public, private, _ := ed25519.GenerateKey(nil)
	var chain [][]byte
	for _, left := range days {
		template := &x509.Certificate{NotAfter: time.Now().Add(left * 24 * time.Hour)}
		der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
		if err != nil {
			t.Fatal(err)
		}
		chain = append(chain, der)
	}
	s := httptest.NewUnstartedServer(nil)
	s.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)
	s.TLS = &tls.Config{
		Certificates: []tls.Certificate{{Certificate: chain, PrivateKey: private}}, ClientAuth: tls.RequireAnyClientCert,
	}
	s.StartTLS()
	t.Cleanup(s.Close)
	return s.Listener.Addr().String()
}

func TestTheCertificatesInUseAreWarnedOfUntilTheyAreRenewed(t *testing.T) {
	node := &topology.Process{Name: "node"}
	gateway := &topology.Process{Name: "gateway", Role: topology.Gateway, Addr: serve(t, 31)}
	c := &topology.Cluster{Sites: []*topology.Site{{Nodes: []*topology.Process{node}, Gateways: []*topology.Process{gateway}}}}
	w := Watch{
		Cluster: func() *topology.Cluster { return c }, HTTPS: true,
		Records: clustermap.New(etcdtest.Start(t), slog.Default()).Records(),
	}
	for _, step := range []struct {
		node, s3 time.Duration
		want     []string
	}{
		{29, 365, []string{"node"}},
		{29, -1, []string{"gateway's S3 port", "node"}},
		{365, 365, nil},
	} {
		node.Addr, gateway.S3Addr = serve(t, step.node), serve(t, step.s3)
		s := report.Status{Healthy: true}
		if err := w.record(t.Context()); err != nil {
			t.Fatal(err)
		} else if err := w.Report(t.Context(), &s); err != nil {
			t.Fatal(err)
		}
		about := func(p report.Problem, whose string) bool { return p.Subject == whose }
		if !slices.EqualFunc(s.Problems, step.want, about) || s.Healthy != (step.s3 > 0) {
			t.Errorf("healthy %v with %+v, want %q", s.Healthy, s.Problems, step.want)
		}
	}
}

func TestAChainRunsOutWithItsFirstCertificateToEnd(t *testing.T) {
	gateway := &topology.Process{Name: "gateway", Role: topology.Gateway, Addr: serve(t, 365), S3Addr: serve(t, 300, 2, 900)}
	c := &topology.Cluster{Sites: []*topology.Site{{Gateways: []*topology.Process{gateway}}}}
	got := Watch{Cluster: func() *topology.Cluster { return c }, HTTPS: true}.look(t.Context())
	if len(got) != 1 || got[0].Whose != "an intermediate in the chain of gateway's S3 port" ||
		time.Until(time.Unix(got[0].Expires, 0)).Round(time.Hour) != 48*time.Hour {
		t.Errorf("it found %+v", got)
	}
}
