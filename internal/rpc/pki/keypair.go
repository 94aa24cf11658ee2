package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"
)

// KeyPair is a certificate and its key, read again whenever the certificate's file changes.
type KeyPair struct {
	certFiles []string // the first that exists counts
	keyFile   string   // empty if the key is with the certificate
	check     check

	mu      sync.Mutex
	seen    os.FileInfo
	current *tls.Certificate
	refused bool
}

// A check says why a certificate must not follow the last one, which is nil at a start.
type check func(last, next *x509.Certificate) error

// LoadKeyPair reads a pair of PEM files, which may be the same one.
func LoadKeyPair(certFile, keyFile string) (*KeyPair, error) {
	return load(&KeyPair{certFiles: []string{certFile}, keyFile: keyFile, check: func(_, _ *x509.Certificate) error { return nil }})
}

func loadFirst(c check, files ...string) (*KeyPair, error) {
	return load(&KeyPair{certFiles: files, check: c})
}

func load(k *KeyPair) (*KeyPair, error) {
	if err := k.refresh(); err != nil {
		return nil, err
	}
	return k, nil
}

// Current returns the newest pair that was fit for use, so a half-copied or mistaken file fails no handshake.
func (k *KeyPair) Current() *tls.Certificate {
	pair, _ := k.look()
	return pair
}

// Refused says that the file no longer holds the current pair, nor one that can take its place.
func (k *KeyPair) Refused() bool {
	_, refused := k.look()
	return refused
}

func (k *KeyPair) look() (_ *tls.Certificate, refused bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	err := k.refresh()
	if err != nil && !k.refused {
		slog.Warn("cannot use a certificate's file, so the last certificate stays in use and a restart may fail", "error", err)
	}
	k.refused = err != nil
	return k.current, k.refused
}

func (k *KeyPair) refresh() error {
	file := k.certFiles[0]
	for _, next := range k.certFiles[1:] {
		if missing(file) {
			file = next
		}
	}
	now, err := os.Stat(file)
	if err != nil || os.SameFile(k.seen, now) && k.seen.ModTime().Equal(now.ModTime()) {
		return err
	}
	pair, err := tls.LoadX509KeyPair(file, cmp.Or(k.keyFile, file))
	if err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	var last *x509.Certificate
	if k.current != nil {
		last = k.current.Leaf
	}
	if err := k.check(last, pair.Leaf); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	if last != nil && inForce(last) && !inForce(pair.Leaf) {
		return fmt.Errorf("%s is valid only from %v to %v", file, pair.Leaf.NotBefore, pair.Leaf.NotAfter)
	}
	k.seen, k.current = now, &pair
	return nil
}

func inForce(c *x509.Certificate) bool {
	now := time.Now()
	return !now.Before(c.NotBefore) && !now.After(c.NotAfter)
}

// NotAfter says when the current chain runs out.
func (k *KeyPair) NotAfter() time.Time {
	pair := k.Current()
	chain := []*x509.Certificate{pair.Leaf}
	for _, der := range pair.Certificate[1:] {
		if c, err := x509.ParseCertificate(der); err == nil {
			chain = append(chain, c)
		}
	}
	return FirstToEnd(chain).NotAfter
}

// FirstToEnd gives the certificate with which a chain runs out. That may be an intermediate.
func FirstToEnd(chain []*x509.Certificate) *x509.Certificate {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
}
