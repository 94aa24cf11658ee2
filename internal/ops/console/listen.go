package console

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"

	"github.com/regrow-archive/regrow/internal/ops/web"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

// Listen opens the console's port, and gives its URL. The login may be the root key, so without a
// certificate only loopback will do. An empty keyFile means that certFile holds the key too.
func Listen(addr, certFile, keyFile string) (l net.Listener, url string, err error) {
	var pair *pki.KeyPair
	if certFile != "" {
		if pair, err = pki.LoadKeyPair(certFile, cmp.Or(keyFile, certFile)); err != nil {
			return nil, "", fmt.Errorf("load the console's certificate: %w", err)
		}
	}
	if l, err = web.Listen(addr); err != nil {
		return nil, "", fmt.Errorf("%w; choose another address with --listen", err)
	}
	switch bound := l.Addr().(*net.TCPAddr); {
	case pair != nil:
		current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return pair.Current(), nil }
		return tls.NewListener(l, &tls.Config{GetCertificate: current}), "https://" + bound.String(), nil
	case bound.IP.IsLoopback():
		return l, "http://" + bound.String(), nil
	}
	l.Close()
	return nil, "", fmt.Errorf("on %s the root key would cross the network in the clear; "+
		"give --tls-cert, or listen on 127.0.0.1 and reach it through ssh", addr)
}
