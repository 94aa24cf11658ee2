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
//	identity/NAME/https.pem           the user's own, which is served in its place; regrow never writes it
//	identity/console/login            a hash of the first S3 key, by which the console knows it
//	identity/console/password         that of the console's own login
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

func (f Folder) ownS3(gateway string) string {
	return filepath.Join(string(f), "identity", gateway, "https.pem")
}

// Identity is what one process, or an operator, shows to the others.
type Identity struct {
	name         string
	cluster      string
	folder       Folder
	roots        *x509.CertPool
	authority    string
	pair         *KeyPair
	etcd, s3     *KeyPair // nil if it has none
	noEtcd, noS3 error    // why not
	sessions     tls.ClientSessionCache
	taking       sync.Mutex // a renewal
}

// Load reads the identity of the named process, or of operators or the console if the name is "admin" or "console".
// New connections use a renewed certificate as soon as it is in place, unless it is one that would not work.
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
	id.cluster = strings.TrimSuffix(authority.Subject.CommonName, " "+string(forCluster))
	if id.pair, err = loadFirst(id.checkOwn, f.pair(name, forCluster)); err != nil {
		return fail(err)
	}
	id.etcd, id.noEtcd = loadFirst(id.checkRenewal(forEtcd), f.pair(name, forEtcd)) // whoever needs it says what is wrong
	id.s3, id.noS3 = loadFirst(id.checkRenewal(forS3), f.ownS3(name), f.pair(name, forS3))
	return id, nil
}

// checkOwn holds the certificate for regrow's own ports to what its peers will ask of it.
func (id *Identity) checkOwn(_, next *x509.Certificate) error {
	_, err := next.Verify(x509.VerifyOptions{Roots: id.roots, DNSName: id.name})
	return err
}

// checkRenewal is for the certificates that may come from the user's own authority, of which regrow knows little.
func (id *Identity) checkRenewal(p purpose) check {
	return func(last, next *x509.Certificate) error {
		if last == nil {
			return nil
		}
		authority, err := readCertificate(id.folder.trust(p))
		switch {
		case !id.issued(next) && (p == forS3 || err != nil || !id.issued(authority)):
			return nil
		case !id.issued(last) && id.issued(next):
			return errors.New("it is regrow's, and would replace one from your own authority; put that back, or restart to use this")
		case err != nil:
			return err
		case next.CheckSignatureFrom(authority) != nil:
			return fmt.Errorf("the authority in %s has not signed it", id.folder.trust(p))
		case next.Subject.CommonName != id.name && next.Subject.CommonName != last.Subject.CommonName:
			return fmt.Errorf("it is that of %s", next.Subject.CommonName)
		}
		return nil
	}
}

// issued says that a certificate names one of this cluster's authorities as its issuer.
func (id *Identity) issued(c *x509.Certificate) bool {
	return slices.ContainsFunc(purposes, func(p purpose) bool {
		return c.Issuer.CommonName == id.cluster+" "+string(p)
	})
}

// Refused says that a certificate's file has changed to something that the process cannot use.
func (id *Identity) Refused() bool {
	return slices.ContainsFunc([]*KeyPair{id.pair, id.etcd, id.s3}, func(k *KeyPair) bool { return k != nil && k.Refused() })
}

// EtcdPair is the certificate for serving or reaching etcd.
func (id *Identity) EtcdPair() (*KeyPair, error) { return id.etcd, id.noEtcd }

// S3Pair is the certificate with which a gateway serves HTTPS. It is nil, with no error, if the gateway serves plain HTTP.
func (id *Identity) S3Pair() (*KeyPair, error) {
	if _, _, https := S3(id.folder, id.name); !https {
		return nil, nil
	} else if id.noS3 != nil {
		return nil, fmt.Errorf("load the certificate for S3: %w", id.noS3)
	}
	return id.s3, nil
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
	return id.etcd.NotAfter()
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
	return pair, pair, !missing(pair) || !missing(f.ownS3(gateway)) || !missing(f.trust(forS3))
}

// S3Authority names the file that clients must trust, unless the gateways have the user's own certificates.
func S3Authority(f Folder) string { return f.trust(forS3) }
