package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newCluster(t testing.TB, name string, https bool) (file string, c *topology.Cluster) {
	c = &topology.Cluster{
		Name: name,
		Sites: []*topology.Site{{
			Nodes:    []*topology.Process{{Name: "n1", Role: topology.Node, Addr: "10.0.0.1:1"}},
			Gateways: []*topology.Process{{Name: "g1", Role: topology.Gateway, Addr: "10.0.0.2:1", S3Addr: "s3.example.org:443"}},
		}},
		Groups: []*topology.Group{{
			Members: []*topology.Process{{Name: "m1", Role: topology.Meta, Addr: "10.0.0.3:1", PeerAddr: "peer.example.org:2"}},
		}},
	}
	file = filepath.Join(t.TempDir(), "cluster.yaml")
	must(Init(Beside(file), c, https))
	return file, c
}

type countedConn struct {
	net.Conn
	bytes int
}

func (c *countedConn) Write(b []byte) (int, error) { c.bytes += len(b); return c.Conn.Write(b) }

// shake connects the two, and returns what each saw and the bytes that both sent.
func shake(server, client *tls.Config) (atServer, atClient tls.ConnectionState, sent int, err error) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	near := &countedConn{Conn: must(net.Dial("tcp", l.Addr().String()))}
	far := &countedConn{Conn: must(l.Accept())}
	s, c := tls.Server(far, server), tls.Client(near, client)
	done := make(chan error)
	go func() {
		_, err := s.Write([]byte{1})
		far.Close()
		done <- err
	}()
	_, err = io.ReadFull(c, make([]byte, 1))
	near.Close()
	err = errors.Join(err, <-done)
	return s.ConnectionState(), c.ConnectionState(), near.bytes + far.bytes, err
}

func TestPeersKnowEachOtherAlsoWhenResumed(t *testing.T) {
	file, _ := newCluster(t, "x", false)
	server, client := must(Load(Beside(file), "n1")).Server(), must(Load(Beside(file), "admin"))
	for _, resumed := range []bool{false, true} {
		atServer, atClient, _, err := shake(server, client.Client("n1"))
		if err != nil || atServer.DidResume != resumed {
			t.Fatalf("resumed %v, want %v: %v", atServer.DidResume, resumed, err)
		}
		if name, role := PeerOf(&atServer); name != "admin" || role != topology.Admin {
			t.Errorf("the server saw %q, %q", name, role)
		}
		if name, role := PeerOf(&atClient); name != "n1" || role != topology.Node {
			t.Errorf("the client saw %q, %q", name, role)
		}
	}
}

func TestStrangersAreRefused(t *testing.T) {
	file, _ := newCluster(t, "x", true)
	otherFile, _ := newCluster(t, "x", true)
	node, gateway := must(Load(Beside(file), "n1")), must(Load(Beside(file), "g1"))
	showing := func(path string) *tls.Config {
		pair := &tls.Certificate{}
		if path != "" {
			pair = must(LoadKeyPair(path, path)).Current()
		}
		get := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return pair, nil }
		return &tls.Config{InsecureSkipVerify: true, GetClientCertificate: get}
	}
	if _, _, _, err := shake(node.Server(), showing(Beside(file).pair("g1", forCluster))); err != nil {
		t.Fatalf("a member was refused: %v", err)
	}
	for what, client := range map[string]*tls.Config{
		"no certificate":                   showing(""),
		"another cluster's certificate":    showing(Beside(otherFile).pair("g1", forCluster)),
		"an etcd certificate":              showing(Beside(file).pair("g1", forEtcd)),
		"an S3 certificate":                showing(Beside(file).pair("g1", forS3)),
		"a server that has the wrong name": gateway.Client("m1"),
	} {
		if _, _, _, err := shake(node.Server(), client); err == nil {
			t.Errorf("%s was accepted", what)
		}
	}
}

func TestWhatEachAuthorityVouchesFor(t *testing.T) {
	file, _ := newCluster(t, "x", true)
	f := Beside(file)
	for _, c := range []struct {
		name           string
		shows, trusted purpose
		host           string // "" is as a client
		want           bool
	}{
		{"g1", forEtcd, forEtcd, "", true},
		{"admin", forEtcd, forEtcd, "", true},
		{"n1", forCluster, forEtcd, "", false},
		{"m1", forEtcd, forEtcd, "10.0.0.3", true},
		{"m1", forEtcd, forEtcd, "peer.example.org", true},
		{"m1", forEtcd, forEtcd, "m1", true},
		{"g1", forEtcd, forEtcd, "g1", false},
		{"g1", forS3, forS3, "s3.example.org", true},
		{"g1", forCluster, forS3, "g1", false},
	} {
		options := x509.VerifyOptions{Roots: x509.NewCertPool(), DNSName: c.host}
		options.Roots.AddCert(must(readCertificate(f.trust(c.trusted))))
		if c.host == "" {
			options.KeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
		}
		if _, err := must(readCertificate(f.pair(c.name, c.shows))).Verify(options); (err == nil) != c.want {
			t.Errorf("%+v: %v", c, err)
		}
	}
	if !missing(f.pair("n1", forEtcd)) {
		t.Error("a node has an etcd certificate")
	}
}

func TestSecretsArePrivateAndNeverTheSame(t *testing.T) {
	file, c := newCluster(t, "x", true)
	_, secret, _ := RootKey(Beside(file))
	secrets := 0
	filepath.WalkDir(filepath.Dir(file), func(path string, e fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("PRIVATE")) || bytes.Contains(data, []byte(secret)) {
			if secrets++; must(e.Info()).Mode() != 0o600 {
				t.Errorf("%s has mode %v", path, must(e.Info()).Mode())
			}
		}
		return nil
	})
	otherFile, _ := newCluster(t, "x", true)
	if _, other, _ := RootKey(Beside(otherFile)); secrets != 13 || len(secret) != 40 || other == secret {
		t.Errorf("found %d secret files, and the keys %q and %q", secrets, secret, other)
	}
	issued := must(Init(Beside(file), c, true))
	if _, again, _ := RootKey(Beside(file)); len(issued) > 0 || again != secret {
		t.Errorf("a second Init replaced something: %v", issued)
	}
}

func TestAProcessNeedsOnlyItsOwnFiles(t *testing.T) {
	file, c := newCluster(t, "x", true)
	there := t.TempDir()
	for _, dir := range []string{"pki/trust", "pki/identity/n1"} {
		if err := os.CopyFS(filepath.Join(there, dir), os.DirFS(filepath.Join(filepath.Dir(file), dir))); err != nil {
			t.Fatal(err)
		}
	}
	file = filepath.Join(there, "cluster.yaml")
	must(Load(Beside(file), "n1"))
	if _, err := Init(Beside(file), c, true); err == nil || !missing(Beside(file).rootKey()) {
		t.Error("Init made secrets away from the authority")
	}
	if _, _, https := S3(Beside(file), "g1"); !https {
		t.Error("a gateway without its certificate would serve plain HTTP")
	}
}

func TestRenewalNeedsNoRestart(t *testing.T) {
	file, c := newCluster(t, "x", false)
	server := must(Load(Beside(file), "n1")).Server()
	serial := func() string {
		_, state, _, err := shake(server, must(Load(Beside(file), "g1")).Client("n1"))
		return must(state, err).PeerCertificates[0].SerialNumber.String()
	}
	before := serial()
	must(Renew(Beside(file), c, All))
	after := serial()
	os.WriteFile(Beside(file).pair("n1", forCluster), []byte("-----BEGIN CERT"), 0o600)
	if halfCopied := serial(); before == after || halfCopied != after {
		t.Errorf("serials %s, %s, %s", before, after, halfCopied)
	}
}

func TestRenewIssuesWhatIsDue(t *testing.T) {
	file, c := newCluster(t, "x", true)
	renew := func(window time.Duration) string {
		var files []string
		for _, i := range must(Renew(Beside(file), c, window)) {
			files = append(files, i.Name+"/"+filepath.Base(i.File))
		}
		return strings.Join(files, " ")
	}
	c.Sites[0].Nodes = append(c.Sites[0].Nodes, &topology.Process{Name: "n2", Role: topology.Node})
	c.Groups[0].Members[0].Addr = "10.0.0.9:1"
	if got := renew(30 * 24 * time.Hour); got != "n2/cluster.pem m1/etcd.pem" {
		t.Errorf("issued %q", got)
	}
	ownFile, _ := newCluster(t, "the user's own", true)
	os.Rename(Beside(ownFile).pair("g1", forS3), Beside(file).pair("g1", forS3))
	if got := renew(All); strings.Contains(got, "s3.pem") || !strings.Contains(got, "g1/cluster.pem") {
		t.Errorf("issued %q", got)
	}
}

func BenchmarkHandshake(b *testing.B) {
	file, _ := newCluster(b, "tidewater", false)
	for name, change := range map[string]func(*tls.Config){
		"resumed":               func(*tls.Config) {},
		"resumed, Go's tickets": func(c *tls.Config) { c.WrapSession, c.UnwrapSession = nil, nil },
		"full":                  func(c *tls.Config) { c.SessionTicketsDisabled = true },
		"full, default curves":  func(c *tls.Config) { c.SessionTicketsDisabled, c.CurvePreferences = true, nil },
	} {
		b.Run(name, func(b *testing.B) {
			server, client := must(Load(Beside(file), "n1")).Server(), must(Load(Beside(file), "g1")).Client("n1")
			change(server)
			change(client)
			var sent int
			for b.Loop() {
				_, _, n, err := shake(server, client)
				sent = must(n, err)
			}
			b.ReportMetric(float64(sent), "wire-bytes")
		})
	}
}

// An operator may have backed up only pki/authority, which holds only keys. With that put back on a new machine,
// init "never replaces a key that works". It may refuse, or make the
// authorities' certificates again, but the keys that the running cluster trusts must stay.
func TestInitKeepsTheAuthoritiesKeysWhenTheirCertificatesAreMissing(t *testing.T) {
	file, c := newCluster(t, "x", true)
	keys := Beside(file)
	before := map[purpose][]byte{}
	for _, p := range []purpose{forCluster, forEtcd, forS3} {
		before[p] = must(os.ReadFile(keys.signer(p)))
	}
	must(0, os.RemoveAll(filepath.Join(string(keys), "trust")))

	_, err := Init(keys, c, true)
	for p, key := range before {
		if !bytes.Equal(must(os.ReadFile(keys.signer(p))), key) {
			t.Errorf("the key of the %s authority was overwritten, and Init gave the error %v", p, err)
		}
	}
}

// The operator has an etcd of their own, and so no key for its authority.
func TestAnInitThatIsRefusedWritesNothing(t *testing.T) {
	file, c := newCluster(t, "x", true)
	keys := Beside(file)
	must(0, errors.Join(os.Remove(keys.signer(forEtcd)), os.Remove(keys.trust(forEtcd)), os.Remove(keys.trust(forS3))))
	if _, err := Init(keys, c, true); err == nil || !strings.Contains(err.Error(), "copy pki/trust") {
		t.Errorf("Init gave %v", err)
	}
	if !missing(keys.trust(forEtcd)) || !missing(keys.trust(forS3)) {
		t.Error("it made an authority that the cluster does not trust")
	}
}

func TestTheViewersPasswordLastsUntilItIsRemoved(t *testing.T) {
	file, c := newCluster(t, "x", false)
	keys := Beside(file)
	password := strings.TrimSpace(string(must(os.ReadFile(ViewerFile(keys)))))
	must(Renew(keys, c, All))
	if !IsViewer(keys, "Viewer", password) || IsViewer(keys, "admin", password) || IsViewer(keys, Viewer, password[1:]) {
		t.Error("it is not just the viewer's password that fits")
	}
	must(0, os.Remove(ViewerFile(keys)))
	if IsViewer(keys, Viewer, "") {
		t.Error("an empty password fits a missing file")
	}
	if must(Renew(keys, c, 0)); missing(ViewerFile(keys)) || IsViewer(keys, Viewer, password) {
		t.Error("no new password was made")
	}
}
