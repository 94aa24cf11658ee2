// Package pki makes and loads a cluster's certificates and its first S3 key.
//
// They live in a folder named pki, which the operator has beside the cluster file:
//
//	authority/{cluster,etcd,s3}.key   sign everything else; they stay with the operator
//	trust/{cluster,etcd,s3}.crt       the three authorities; public
//	trust/topology                    an edition of the topology, to start from; public
//	identity/NAME/cluster.pem         a process's key and certificate for regrow's own ports
//	identity/NAME/etcd.pem            the same for etcd; no storage node has one, nor the console
//	identity/NAME/s3.pem              the same for a gateway's HTTPS
//	identity/console/login            a hash of the first S3 key, by which the console knows it
//	root-key.json                     the first S3 key; gateways and operators only
//	keyring                           the keys of the data; gateways and operators only
//	root-key.used                     the same hash of every such key so far; it stays with the operator
//
// A machine needs trust/ and the identities of its own processes. A key and its certificate share a
// file, so that one rename renews both. A certificate's common name is the process's name, and its
// organisational unit is the role. Secrets have mode 0600.
package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// purpose names one of the three authorities, and the certificates that it signs.
type purpose string

const (
	forCluster purpose = "cluster"
	forEtcd    purpose = "etcd"
	forS3      purpose = "s3"
)

const rememberedSessions = 2048

// Folder is a cluster's pki folder, or the part of it that one machine has.
type Folder string

// Beside gives the folder that goes with an operator's cluster file.
func Beside(clusterFile string) Folder {
	return Folder(filepath.Join(filepath.Dir(clusterFile), "pki"))
}

func (f Folder) signer(p purpose) string {
	return filepath.Join(string(f), "authority", string(p)+".key")
}
func (f Folder) trust(p purpose) string { return filepath.Join(string(f), "trust", string(p)+".crt") }
func (f Folder) rootKey() string        { return filepath.Join(string(f), "root-key.json") }
func (f Folder) pair(name string, p purpose) string {
	return filepath.Join(string(f), "identity", name, string(p)+".pem")
}

// Identity is what one process, or an operator, shows to the others.
type Identity struct {
	name      string
	folder    Folder
	roots     *x509.CertPool
	authority string
	pair      *KeyPair
	etcd      *KeyPair // nil if it has none
	sessions  tls.ClientSessionCache
}

// Load reads the identity of the named process, or of operators or the console if the name is "admin" or "console".
// New connections use a renewed certificate as soon as it is in place.
func Load(f Folder, name string) (*Identity, error) {
	fail := func(err error) (*Identity, error) {
		if errors.Is(err, os.ErrPermission) {
			return nil, fmt.Errorf("load the certificate of %s: %w; give the file and its folder to the user that this runs as", name, err)
		}
		return nil, fmt.Errorf("load the certificate of %s: %w; run `regrow certs renew` where the authority is kept, "+
			"and copy pki/trust and pki/identity/%[1]s to this machine", name, err)
	}
	authority, err := readCertificate(f.trust(forCluster))
	if err != nil {
		return fail(err)
	}
	id := &Identity{name: name, folder: f, roots: x509.NewCertPool()}
	id.roots.AddCert(authority)
	id.authority = fmt.Sprintf("%.8x", sha256.Sum256(authority.RawSubjectPublicKeyInfo))
	id.sessions = tls.NewLRUClientSessionCache(rememberedSessions)
	if id.pair, err = LoadKeyPair(f.pair(name, forCluster), f.pair(name, forCluster)); err != nil {
		return fail(err)
	}
	if _, err := id.pair.Current().Leaf.Verify(x509.VerifyOptions{Roots: id.roots, DNSName: name}); err != nil {
		return fail(err)
	}
	id.etcd, _ = LoadKeyPair(f.pair(name, forEtcd), f.pair(name, forEtcd)) // whoever needs it says what is wrong
	return id, nil
}

// Authority is a short name for the key of the cluster's authority. It tells two clusters of one name apart.
func (id *Identity) Authority() string { return id.authority }

// Server returns the settings for a port that only this cluster's processes and operators may use.
func (id *Identity) Server() *tls.Config {
	c := baseConfig()
	c.ClientAuth, c.ClientCAs = tls.RequireAndVerifyClientCert, id.roots
	c.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.pair.Current(), nil }
	keepSessions(c)
	return c
}

// keepSessions makes a ticket the short name of a session that the server remembers. Go's own tickets carry
// the client's certificates there and back, so that resuming takes more bytes than a full handshake.
func keepSessions(c *tls.Config) {
	sessions, _ := lru.New[string, []byte](rememberedSessions) // fails only for a size below 1
	c.WrapSession = func(_ tls.ConnectionState, s *tls.SessionState) ([]byte, error) {
		state, err := s.Bytes()
		if err != nil {
			return nil, err
		}
		ticket := rand.Text()
		sessions.Add(ticket, state)
		return []byte(ticket), nil
	}
	c.UnwrapSession = func(ticket []byte, _ tls.ConnectionState) (*tls.SessionState, error) {
		state, known := sessions.Get(string(ticket))
		if !known {
			return nil, nil // a full handshake follows
		}
		return tls.ParseSessionState(state)
	}
}

// Client returns the settings for reaching the named process, at whatever address.
func (id *Identity) Client(peerName string) *tls.Config {
	c := baseConfig()
	c.ServerName, c.RootCAs, c.ClientSessionCache = peerName, id.roots, id.sessions
	c.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.pair.Current(), nil }
	return c
}

// Handshakes cross billed links, and Go's default key exchange adds 2 kB to each.
func baseConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519}}
}

// NotAfter says when the certificate for regrow's own ports runs out.
func (id *Identity) NotAfter() time.Time { return id.pair.Current().Leaf.NotAfter }

// EtcdNotAfter says the same of the certificate for etcd. It is zero if there is none, or the cluster has no use for it.
func (id *Identity) EtcdNotAfter(c *topology.Cluster) time.Time {
	usesTLS := func(g *topology.Group) bool {
		return len(g.Members) > 0 || slices.ContainsFunc(g.Endpoints, func(url string) bool { return !strings.HasPrefix(url, "http:") })
	}
	if id.etcd == nil || !slices.ContainsFunc(c.Groups, usesTLS) {
		return time.Time{}
	}
	return id.etcd.Current().Leaf.NotAfter
}

// FirstNotAfter is the earlier of the two.
func (id *Identity) FirstNotAfter(c *topology.Cluster) time.Time {
	if etcd := id.EtcdNotAfter(c); !etcd.IsZero() && etcd.Before(id.NotAfter()) {
		return etcd
	}
	return id.NotAfter()
}

// Etcd names the files for serving or reaching etcd. They do not exist for a storage node.
func (id *Identity) Etcd() (certFile, keyFile, caFile string) {
	pair := id.folder.pair(id.name, forEtcd)
	return pair, pair, id.folder.trust(forEtcd)
}

// PeerOf says who is at the other end of a connection, or nothing if that was not verified.
func PeerOf(state *tls.ConnectionState) (name string, role topology.Role) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return "", ""
	}
	subject := state.VerifiedChains[0][0].Subject
	if len(subject.OrganizationalUnit) != 1 {
		return "", ""
	}
	return subject.CommonName, topology.Role(subject.OrganizationalUnit[0])
}

// S3 names the files with which a gateway serves HTTPS. It reports false only for a cluster that was
// made without HTTPS, as a lab is: a gateway that has lost its certificate must fail, not go plain.
func S3(f Folder, gateway string) (certFile, keyFile string, ok bool) {
	pair := f.pair(gateway, forS3)
	return pair, pair, !missing(pair) || !missing(f.trust(forS3))
}

// S3Authority names the file that clients must trust, unless the gateways have the user's own certificates.
func S3Authority(f Folder) string { return f.trust(forS3) }

// KeyPair is a certificate and its key, read again whenever the certificate's file changes.
type KeyPair struct {
	certFile, keyFile string

	mu      sync.Mutex
	seen    os.FileInfo
	current *tls.Certificate
	failing bool
}

// LoadKeyPair reads a pair of PEM files, which may be the same one.
func LoadKeyPair(certFile, keyFile string) (*KeyPair, error) {
	k := &KeyPair{certFile: certFile, keyFile: keyFile}
	if err := k.refresh(); err != nil {
		return nil, err
	}
	return k, nil
}

// Current returns the newest pair that could be read, so a half-copied file fails no handshake.
func (k *KeyPair) Current() *tls.Certificate {
	k.mu.Lock()
	defer k.mu.Unlock()
	err := k.refresh()
	if err != nil && !k.failing {
		slog.Warn("cannot read a certificate again, so the last one stays in use and a restart would fail", "error", err)
	}
	k.failing = err != nil
	return k.current
}

func (k *KeyPair) refresh() error {
	now, err := os.Stat(k.certFile)
	if err != nil || os.SameFile(k.seen, now) && k.seen.ModTime().Equal(now.ModTime()) {
		return err
	}
	pair, err := tls.LoadX509KeyPair(k.certFile, k.keyFile)
	if err != nil {
		return err
	}
	k.seen, k.current = now, &pair
	return nil
}
