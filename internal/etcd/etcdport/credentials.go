package etcdport

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"go.etcd.io/etcd/client/pkg/v3/tlsutil"

	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// Credentials are a process's certificate from the etcd authority, which signs no storage node's.
type Credentials struct {
	Pair  *pki.KeyPair
	Roots *x509.CertPool
}

// LoadCredentials reads them from beside the identity.
func LoadCredentials(id *pki.Identity) (*Credentials, error) {
	_, _, caFile := id.Etcd()
	pair, err := id.EtcdPair()
	if err != nil {
		return nil, fmt.Errorf("load the certificate for etcd: %w", err)
	}
	roots, err := tlsutil.NewCertPool([]string{caFile})
	if err != nil {
		return nil, fmt.Errorf("load etcd's authority: %w", err)
	}
	return &Credentials{pair, roots}, nil
}

// Server demands a certificate of the same authority.
func (c *Credentials) Server() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519},
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: c.Roots,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.Pair.Current(), nil },
		SessionTicketsDisabled: true, // no client resumes, and a ticket holds its whole certificate
	}
}

// Client verifies a member by its name, or, given none, the user's own etcd by its host.
func (c *Credentials) Client(member string) *tls.Config {
	config := &tls.Config{
		ServerName: member, RootCAs: c.Roots,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.Pair.Current(), nil },
	}
	if member != "" {
		config.MinVersion, config.CurvePreferences = tls.VersionTLS13, []tls.CurveID{tls.X25519}
	}
	return config
}
