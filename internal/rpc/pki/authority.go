package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
)

const (
	authorityLife   = 20 * 365 * 24 * time.Hour
	certificateLife = 365 * 24 * time.Hour
	clockSkew       = time.Hour

	secretMode = 0o600
	publicMode = 0o644
)

// authority signs the certificates for one purpose.
type authority struct {
	purpose purpose
	cert    *x509.Certificate
	key     crypto.Signer
}

// createAuthority writes the key first, so an authority whose certificate exists is whole.
func (f Folder) createAuthority(cluster string, p purpose) error {
	key, err := newKey(p)
	if err != nil {
		return err
	}
	secret, err := keyPEM(key)
	if err != nil {
		return err
	}
	now := time.Now()
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: cluster + " " + string(p)},
		NotBefore: now.Add(-clockSkew), NotAfter: now.Add(authorityLife),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	if err := write(f.signer(p), secret, secretMode); err != nil {
		return err
	}
	return write(f.trust(p), certificatePEM(der), publicMode)
}

func (f Folder) loadAuthority(p purpose) (*authority, error) {
	pair, err := tls.LoadX509KeyPair(f.trust(p), f.signer(p))
	if err != nil {
		return nil, fmt.Errorf("load the %s authority: %w; run this where `regrow init` was run", p, err)
	}
	return &authority{purpose: p, cert: pair.Leaf, key: pair.PrivateKey.(crypto.Signer)}, nil
}

// issue writes a key and a certificate for it to one file. It keeps the key if it has certified that for this subject before,
// so that the process needs only the certificate.
func (a *authority) issue(path string, template *x509.Certificate) error {
	var key crypto.Signer
	old, err := tls.LoadX509KeyPair(path, path)
	if err == nil && old.Leaf.CheckSignatureFrom(a.cert) == nil && old.Leaf.Subject.String() == template.Subject.String() {
		key = old.PrivateKey.(crypto.Signer)
	} else if key, err = newKey(a.purpose); err != nil {
		return err
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key.Public(), a.key)
	if err != nil {
		return err
	}
	return writePair(path, der, key)
}

func writePair(path string, certificate []byte, key crypto.Signer) error {
	text, err := keyPEM(key)
	if err != nil {
		return err
	}
	return write(path, append(certificatePEM(certificate), text...), secretMode)
}

// newKey makes an Ed25519 key, the smallest on the wire, except for S3: browsers do not take those.
func newKey(p purpose) (crypto.Signer, error) {
	if p == forS3 {
		return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	}
	_, key, err := ed25519.GenerateKey(rand.Reader)
	return key, err
}

func keyPEM(key crypto.Signer) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

func certificatePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// readCertificate returns the first certificate in a PEM file.
func readCertificate(path string) (*x509.Certificate, error) {
	rest, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for {
		var block *pem.Block
		block, rest = pem.Decode(rest)
		if block == nil {
			return nil, fmt.Errorf("%s holds no certificate", path)
		}
		if block.Type == "CERTIFICATE" {
			return x509.ParseCertificate(block.Bytes)
		}
	}
}

func write(path string, data []byte, mode fs.FileMode) error {
	if err := atomicfile.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(path, data, mode)
}

func missing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
