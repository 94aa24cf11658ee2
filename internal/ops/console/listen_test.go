package console

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrow-archive/regrow/internal/ops/web"
)

func TestPlainHTTPIsForLoopbackOnly(t *testing.T) {
	for addr, allowed := range map[string]bool{"127.0.0.1:0": true, "localhost:0": true, ":0": false, "0.0.0.0:0": false} {
		l, _, err := Listen(addr, "", "")
		if err == nil {
			l.Close()
		}
		if (err == nil) != allowed || err != nil && !strings.Contains(err.Error(), "--tls-cert") {
			t.Errorf("%s: %v", addr, err)
		}
	}
}

func TestACertificateGivesHTTPS(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // has a certificate for loopback, and a client that trusts it
	defer lender.Close()
	file := filepath.Join(t.TempDir(), "console.pem")
	writePair(t, file, lender.TLS.Certificates[0])
	l, url, err := Listen("127.0.0.1:0", file, "")
	if err != nil {
		t.Fatal(err)
	}
	go web.Serve(t.Context(), l, visit(rackDown()).console, slog.New(slog.DiscardHandler))
	answer, err := lender.Client().Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if answer.TLS == nil || answer.StatusCode != http.StatusOK {
		t.Errorf("%s answered %s", url, answer.Status)
	}
}

func writePair(t *testing.T, file string, pair tls.Certificate) {
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	data := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	if err := os.WriteFile(file, data, 0o600); err != nil {
		t.Fatal(err)
	}
}
