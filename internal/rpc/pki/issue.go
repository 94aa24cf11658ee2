package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// All as the window of Renew renews every certificate, however new.
const All = 2 * certificateLife

const parallelIssues = 32 // each waits for the disk

// Issued describes a certificate that was just written.
type Issued struct {
	Name    string    `json:"name"`
	File    string    `json:"file"`
	Expires time.Time `json:"expires"`
}

// Init makes whatever the cluster still lacks: the authorities, the first S3 key, the key ring, and certificates for its
// processes and for operators. It replaces no key that works, and writes nothing if an authority has lost its
// certificate. Without https, gateways serve plain HTTP.
func Init(f Folder, c *topology.Cluster, https bool) ([]Issued, error) {
	wanted := []purpose{forCluster, forEtcd}
	if https {
		wanted = append(wanted, forS3)
	}
	for _, p := range wanted {
		if missing(f.trust(p)) && !missing(f.signer(p)) {
			return nil, fmt.Errorf("%s is there, but %s is not; copy pki/trust from any machine of the cluster, "+
				"or remove that key if no cluster has ever used it", f.signer(p), f.trust(p))
		}
	}
	for _, p := range wanted {
		if missing(f.trust(p)) {
			if err := f.createAuthority(c.Name, p); err != nil {
				return nil, err
			}
		}
	}
	issued, err := Renew(f, c, 0)
	if err == nil {
		err = f.initRootKey()
	}
	if err == nil {
		err = InitKeyRing(f, c.Name)
	}
	return issued, err
}

// Renew issues the certificates that are missing, that no longer fit their process's
// role or hosts, or that expire within the window. It leaves alone those that the user's own authority signed.
func Renew(f Folder, c *topology.Cluster, window time.Duration) ([]Issued, error) {
	var authorities []*authority
	for _, p := range purposes {
		if p != forCluster && missing(f.signer(p)) {
			continue // plain HTTP, or the user's own etcd authority
		}
		a, err := f.loadAuthority(p)
		if err != nil {
			return nil, err
		}
		authorities = append(authorities, a)
	}
	if err := f.initArchiveKey(c); err != nil {
		return nil, err
	}
	if err := f.initViewer(); err != nil {
		return nil, err
	}
	issued := []Issued{}
	var g errgroup.Group
	g.SetLimit(parallelIssues)
	now := time.Now()
	unlisted := func(r topology.Role) *topology.Process { return &topology.Process{Name: string(r), Role: r} }
	for _, p := range append(c.Processes(), unlisted(topology.Admin), unlisted(topology.Console)) {
		for _, a := range authorities {
			path, want := f.pair(p.Name, a.purpose), templateFor(p, a.purpose, c.Domains, now)
			if want != nil && a.due(path, want, now.Add(window)) {
				issued = append(issued, Issued{Name: p.Name, File: path, Expires: want.NotAfter})
				g.Go(func() error { return a.issue(path, want) })
			}
		}
	}
	return issued, g.Wait()
}

// Certified says that a certificate was once issued to this name.
func Certified(f Folder, name string) bool { return !missing(f.pair(name, forCluster)) }

// CertifiedProcesses names, in order, the processes that are Certified.
func CertifiedProcesses(f Folder) (names []string) {
	entries, _ := os.ReadDir(filepath.Join(string(f), "identity")) // what cannot be listed is not known
	for _, e := range entries {
		if name := e.Name(); name != string(topology.Admin) && name != string(topology.Console) && Certified(f, name) {
			names = append(names, name)
		}
	}
	return names
}

// RoleOf gives the role in a process's certificate, if the folder has that.
func RoleOf(f Folder, name string) (role topology.Role, known bool) {
	id, err := Load(f, name)
	if err != nil {
		return role, false
	}
	_, role = PeerOf(&tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{id.pair.Current().Leaf}}})
	return role, true
}

// ForgotEdition says that an authority which issued certificates here is gone, and has left no edition for the next to follow.
func ForgotEdition(f Folder) bool {
	return Certified(f, string(topology.Admin)) && !CanIssue(f) && missing(EditionFile(f))
}

// CanIssue says that the folder has the key of the cluster's authority.
func CanIssue(f Folder) bool { return !missing(f.signer(forCluster)) }

// HasIdentity says that a process has its folder here, whatever is in it.
func HasIdentity(f Folder, name string) bool { return !missing(filepath.Dir(f.pair(name, forCluster))) }

// due reports whether the certificate at path should be replaced with one like want.
func (a *authority) due(path string, want *x509.Certificate, validUntil time.Time) bool {
	have, err := readCertificate(path)
	if err != nil {
		return !os.IsPermission(err)
	}
	if have.CheckSignatureFrom(a.cert) != nil {
		// Under our authority's name it is left over from an earlier authority, and useless.
		return have.Issuer.String() == a.cert.Subject.String()
	}
	return have.NotAfter.Before(validUntil) || have.Subject.String() != want.Subject.String() ||
		!slices.Equal(have.DNSNames, want.DNSNames) || !slices.EqualFunc(have.IPAddresses, want.IPAddresses, net.IP.Equal)
}

// templateFor describes a process's certificate for a purpose, or returns nil if it must not have one.
func templateFor(p *topology.Process, use purpose, domains []string, now time.Time) *x509.Certificate {
	t := &x509.Certificate{
		Subject:   pkix.Name{CommonName: p.Name, OrganizationalUnit: []string{string(p.Role)}},
		NotBefore: now.Add(-clockSkew), NotAfter: now.Add(certificateLife).Truncate(time.Second),
	}
	switch {
	case use == forCluster:
		t.DNSNames = []string{p.Name}
	case use == forEtcd && p.Role == topology.Meta:
		t.DNSNames = []string{p.Name}
		addHosts(t, p.Addr, p.PeerAddr)
	case use == forEtcd && p.Role != topology.Node && p.Role != topology.Console:
		t.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	case use == forS3 && p.Role == topology.Gateway:
		t.ExtKeyUsage, t.KeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, x509.KeyUsageDigitalSignature
		t.DNSNames = []string{p.Name}
		for _, domain := range domains {
			t.DNSNames = append(t.DNSNames, domain, "*."+domain)
		}
		addHosts(t, p.S3Addr, p.Addr)
	default:
		return nil
	}
	return t
}

func addHosts(t *x509.Certificate, addrs ...string) {
	for _, addr := range addrs {
		host, _, _ := net.SplitHostPort(addr)
		switch ip := net.ParseIP(host); {
		case ip == nil && host != "" && !slices.Contains(t.DNSNames, host):
			t.DNSNames = append(t.DNSNames, host)
		case ip != nil && !ip.IsUnspecified() && !slices.ContainsFunc(t.IPAddresses, ip.Equal):
			t.IPAddresses = append(t.IPAddresses, ip)
		}
	}
}
