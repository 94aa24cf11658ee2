package s3

import (
	"crypto/tls"
	"net"
	"path/filepath"
	"testing"
	"time"
)

func TestAStopDoesNotWaitForAHandshakeThatNeverComes(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "s3.pem")
	writeCertificate(file, 1)
	f := start(t, func(o *Options) { o.Certificate = loadCertificate(t, file) })
	silent, err := net.Dial("tcp", f.addr)
	f.must(err)
	defer silent.Close()
	later, err := tls.Dial("tcp", f.addr, &tls.Config{InsecureSkipVerify: true}) // so the first has been accepted
	f.must(err)
	defer later.Close()
	began := time.Now()
	f.must(f.stop())
	if took := time.Since(began); took >= drainTimeout {
		t.Errorf("with no request under way, it took %v", took)
	}
}
