package s3

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
)

func TestHealthAndObservation(t *testing.T) {
	observed := make(chan string, 10)
	f := start(t, func(o *Options) {
		o.Ready = func() error { return errors.New("two sites are out") }
		o.Observe = func(op string, status int, _ time.Duration) { observed <- op + " " + http.StatusText(status) }
	})
	for path, status := range map[string]int{"/healthz": 503, "/livez": 200} {
		if r := f.read(http.Get("http://" + f.addr + path)); r.StatusCode != status {
			t.Errorf("%s: %s", path, r.Status)
		}
	}
	f.want(404, "GET", "/k", nil)
	if got := <-observed; got != "GetObject Not Found" {
		t.Errorf("observed %q", got)
	}
}

func startWithDescriptors(t *testing.T, limit uint64) *fixture {
	var was syscall.Rlimit
	if err := errors.Join(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was), syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: was.Max})); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was) // the clients are in this process too
	f := start(t)
	f.want(404, "GET", "/k", nil)
	return f
}

func TestClientsLeaveHalfOfTheDescriptorsForCallsToNodes(t *testing.T) {
	const limit = 400
	f := startWithDescriptors(t, limit)
	answers := func(c net.Conn) bool {
		fmt.Fprintf(c, "GET /livez HTTP/1.1\r\nHost: %s\r\n\r\n", f.addr)
		answer, err := http.ReadResponse(bufio.NewReader(c), nil)
		return err == nil && f.read(answer, nil).StatusCode == http.StatusOK
	}
	var opened []net.Conn
	for range limit * 3 / 4 {
		c, err := net.Dial("tcp", f.addr)
		f.must(err)
		defer c.Close()
		answers(c)
		opened = append(opened, c)
	}
	served := 0
	for _, c := range opened {
		if answers(c) {
			served++
		}
	}
	if served > limit/2 || served < limit/4 {
		t.Errorf("%d connections are kept, with %d descriptors", served, limit)
	}
}

func TestStoppingLetsRequestsFinish(t *testing.T) {
	f := start(t)
	data := random(1 << 20)
	begun := make(chan struct{})
	f.archive.onWrite.Store(new(func() error { close(begun); return nil }))
	c := f.dial(f.request("PUT", "/k", data))
	f.must(second(c.Write(data[:100_000])))
	<-begun
	go f.stop()
	f.eventually("new connections are refused", func() bool {
		other, err := net.Dial("tcp", f.addr)
		return err != nil || other.Close() != nil
	})
	f.must(second(c.Write(data[100_000:])))
	if r := f.answerOn(c); r.Header.Get("ETag") != etagOf(data) {
		t.Errorf("got %s %s", r.Status, r.body)
	}
}

func writeCertificate(file string, serial int64) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
	cert, _ := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	private, _ := x509.MarshalPKCS8PrivateKey(key)
	os.WriteFile(file, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...), 0o600)
}

func loadCertificate(t testing.TB, file string) *pki.KeyPair {
	pair, err := pki.LoadKeyPair(file, file)
	if err != nil {
		t.Fatal(err)
	}
	return pair
}

func TestARenewedCertificateIsServed(t *testing.T) {
	file := filepath.Join(t.TempDir(), "s3.pem")
	writeCertificate(file, 1)
	f := start(t, func(o *Options) { o.Certificate = loadCertificate(t, file) })
	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true,
	}}
	data := random(1 << 20)
	for serial := int64(1); serial <= 2; serial++ {
		writeCertificate(file, serial)
		f.eventually("the certificate is served", func() bool {
			request := f.request("PUT", "/k", data)
			request.URL.Scheme = "https"
			r := f.read(client.Do(request))
			return r.StatusCode == 200 && r.TLS.PeerCertificates[0].SerialNumber.Int64() == serial
		})
	}
}

// void is an Archive that keeps nothing and reads zeros, so that what is measured is this package.
type void struct{}

var zeros [1 << 20]byte

func (void) Write(_ context.Context, g stripe.Group, _ stripe.Label, body io.Reader, size int64) (w stripe.Written, _ error) {
	if _, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, body, make([]byte, min(size+1, 1<<20))); err != nil {
		return w, err
	}
	for blob := stripe.NewBlob(g, time.Now()); size > 0; size -= 16 << 20 {
		id := blob.Stripe(uint16(len(w.Extents)))
		w.Extents = append(w.Extents, stripe.Extent{Stripe: id, Volume: 1, PartSize: 1, Length: uint32(min(size, 16<<20))})
	}
	return w, nil
}

func (void) Read(_ context.Context, _ []stripe.Extent, _, length int64) (io.ReadCloser, error) {
	return io.NopCloser(blank(length)), nil
}

func blank(length int64) io.Reader {
	var pieces []io.Reader
	for ; length > 0; length -= int64(len(zeros)) {
		pieces = append(pieces, bytes.NewReader(zeros[:min(length, int64(len(zeros)))]))
	}
	if len(pieces) == 1 {
		return pieces[0]
	}
	return io.MultiReader(pieces...)
}

// transfer puts or gets an object of zeros.
func (f *fixture) transfer(method, path string, size int64) {
	r := f.request(method, path, nil)
	if method == "PUT" {
		r.Body, r.ContentLength = io.NopCloser(blank(size)), size
	}
	response, err := f.Options().HTTPClient.Do(r)
	f.must(err)
	defer response.Body.Close()
	n, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, response.Body, make([]byte, min(size, 256<<10)))
	if f.must(err); response.StatusCode != 200 || method == "GET" && n != size {
		f.Fatalf("%s: %s, %d bytes", method, response.Status, n)
	}
}

func TestLargeObjectsAreStreamed(t *testing.T) {
	f := start(t, func(o *Options) { o.Archive = void{} })
	heap := func() int64 {
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return int64(m.HeapSys)
	}
	before := heap()
	f.transfer("PUT", "/k", 1<<30)
	f.transfer("GET", "/k", 1<<30)
	if grown := heap() - before; grown > 128<<20 {
		t.Errorf("the heap grew by %d MiB", grown>>20)
	}
}

func BenchmarkRequests(b *testing.B) {
	f := start(b, func(o *Options) { o.Archive = void{} })
	for _, size := range []int64{4e3, 60e6} {
		f.transfer("PUT", "/k", size)
		for _, method := range []string{"PUT", "GET"} {
			send := func() { f.transfer(method, map[string]string{"PUT": "/" + rand.Text(), "GET": "/k"}[method], size) }
			b.Run(fmt.Sprint(method, "/", size, "/one"), func(b *testing.B) {
				for b.SetBytes(size); b.Loop(); {
					send()
				}
			})
			b.Run(fmt.Sprint(method, "/", size, "/many"), func(b *testing.B) {
				b.SetBytes(size)
				b.RunParallel(func(pb *testing.PB) {
					for pb.Next() {
						send()
					}
				})
			})
		}
	}
}
