package meta

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/tlsutil"

	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

const peerWriteTimeout = 5 * time.Second

// credentials are a process's certificate from the etcd authority, which signs no storage node's.
type credentials struct {
	pair  *pki.KeyPair
	roots *x509.CertPool
}

func loadCredentials(id *pki.Identity) (*credentials, error) {
	certFile, keyFile, caFile := id.Etcd()
	pair, err := pki.LoadKeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load the certificate for etcd: %w", err)
	}
	roots, err := tlsutil.NewCertPool([]string{caFile})
	if err != nil {
		return nil, fmt.Errorf("load etcd's authority: %w", err)
	}
	return &credentials{pair, roots}, nil
}

func (c *credentials) server() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519},
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: c.roots,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.pair.Current(), nil },
		SessionTicketsDisabled: true, // no client resumes, and a ticket holds its whole certificate
	}
}

// client verifies a member by its name, or, given none, the user's own etcd by its host.
func (c *credentials) client(member string) *tls.Config {
	config := &tls.Config{
		ServerName: member, RootCAs: c.roots,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.pair.Current(), nil },
	}
	if member != "" {
		config.MinVersion, config.CurvePreferences = tls.VersionTLS13, []tls.CurveID{tls.X25519}
	}
	return config
}

// listenToPeers also gives writes the deadline by which etcd's streams notice a peer that has stalled.
func (c *credentials) listenToPeers(l net.Listener) net.Listener {
	return tls.NewListener(impatientListener{l}, c.server())
}

type impatientListener struct{ net.Listener }

func (l impatientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return impatientConn{conn}, nil
}

type impatientConn struct{ net.Conn }

func (c impatientConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(peerWriteTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}
