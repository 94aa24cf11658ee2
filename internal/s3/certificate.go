package s3

import (
	"crypto/tls"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// certificate follows a pair of files. While they disagree, halfway through a renewal, it keeps the last good pair.
type certificate struct {
	certFile, keyFile string
	current           atomic.Pointer[tls.Certificate]
	reload            rate.Sometimes
}

func loadCertificate(certFile, keyFile string) (*certificate, error) {
	c := &certificate{certFile: certFile, keyFile: keyFile, reload: rate.Sometimes{Interval: time.Second}}
	return c, c.load()
}

func (c *certificate) load() error {
	pair, err := tls.LoadX509KeyPair(c.certFile, c.keyFile)
	if err == nil {
		c.current.Store(&pair)
	}
	return err
}

func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.reload.Do(func() { c.load() })
	return c.current.Load(), nil
}
