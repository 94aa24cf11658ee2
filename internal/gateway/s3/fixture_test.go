package s3

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

const (
	region   = "us-east-1"
	bucket   = "images"
	unsigned = "UNSIGNED-PAYLOAD"

	stallSeats, slowSeats = 48, 16
)

var root = aws.Credentials{AccessKeyID: "ROOT", SecretAccessKey: "the-root-secret"}

// memory is an Archive of 1 MiB stripes.
type memory struct {
	stripes sync.Map // stripe.ID to []byte
	writes  atomic.Int64
	onRead  atomic.Pointer[func(io.Reader) (io.Reader, error)]
	onWrite atomic.Pointer[func() error]
	open    atomic.Int64 // readers not yet closed
}

func (m *memory) Write(_ context.Context, g stripe.Group, _ stripe.Label, body io.Reader, _ int64) (w stripe.Written, _ error) {
	if hook := m.onWrite.Load(); hook != nil {
		if err := (*hook)(); err != nil {
			return w, err
		}
	}
	data, err := io.ReadAll(body)
	if err != nil {
		return w, errors.Join(errors.New("reading the body"), err)
	}
	m.writes.Add(1)
	for blob := stripe.NewBlob(g, time.Now()); len(data) > 0; {
		n, id := min(len(data), 1<<20), blob.Stripe(uint16(len(w.Extents)))
		m.stripes.Store(id, data[:n])
		w.Extents, data = append(w.Extents, stripe.Extent{Stripe: id, Volume: 1, PartSize: 1, Length: uint32(n)}), data[n:]
	}
	return w, nil
}

func (m *memory) Read(_ context.Context, extents []stripe.Extent, offset, length int64) (_ io.ReadCloser, err error) {
	var data []byte
	for _, e := range extents {
		b, ok := m.stripes.Load(e.Stripe)
		if !ok {
			return nil, stripe.ErrUnreadable
		}
		data = append(data, b.([]byte)...)
	}
	var r io.Reader = bytes.NewReader(data[offset : offset+length])
	if hook := m.onRead.Load(); hook != nil {
		if r, err = (*hook)(r); err != nil {
			return nil, err
		}
	}
	m.open.Add(1)
	return memoryReader{r, m}, nil
}

type memoryReader struct {
	io.Reader
	m *memory
}

func (r memoryReader) Close() error { r.m.open.Add(-1); return nil }

// fixture is a server with one empty bucket, over a real catalog.
type fixture struct {
	testing.TB
	*sdk.Client
	addr    string
	catalog *catalog.Catalog
	archive *memory
	options Options
	stop    func() error
}

func start(t testing.TB, configure ...func(*Options)) *fixture {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{TB: t, addr: l.Addr().String(), archive: &memory{}}
	healthy := func() error { return nil }
	o := Options{
		Cluster: func() *topology.Cluster { return &topology.Cluster{Timing: topology.Timing{AbandonAfter: time.Hour}} },
		Archive: f.archive, Region: region, RootAccess: root.AccessKeyID, RootSecret: root.SecretAccessKey,
		Gate: admission.New(func() int { return maxConnections }), RoundTrip: func() time.Duration { return 0 },
		SlowUploads: stallSeats, SlowDownloads: slowSeats, SlowAnswers: 1 << 30,
		Ready: healthy, Live: healthy, Connected: healthy, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	for _, c := range configure {
		c(&o)
	}
	if o.Catalog == nil {
		o.Catalog = catalog.New([]*clientv3.Client{ledgertest.Start(t)})
		o.Catalog.SetPatience(5 * time.Minute) // a busy machine must fail no change
	}
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- Serve(ctx, l, o) }()
	f.options, f.catalog, f.Client = o, o.Catalog, f.as(root)
	f.stop = sync.OnceValue(func() error { cancel(); return <-served })
	t.Cleanup(func() {
		f.must(f.stop())
		f.eventually("every reader is closed", func() bool { return f.archive.open.Load() == 0 })
	})
	f.must(f.catalog.Format(t.Context()))
	f.must(f.catalog.CreateBucket(t.Context(), bucket, false))
	return f
}

func (f *fixture) as(key aws.Credentials) *sdk.Client {
	transport := &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 100}
	return sdk.New(sdk.Options{
		BaseEndpoint: new("http://" + f.addr), UsePathStyle: true, Region: region, Retryer: aws.NopRetryer{},
		Credentials: credentials.StaticCredentialsProvider{Value: key}, HTTPClient: &http.Client{Transport: transport},
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// refused demands an S3 error with this code.
func (f *fixture) refused(code string, err error) {
	f.Helper()
	if e, ok := errors.AsType[smithy.APIError](err); !ok || e.ErrorCode() != code {
		f.Fatalf("got %v, want %s", err, code)
	}
}

func (f *fixture) eventually(what string, met func() bool) {
	f.Helper()
	for limit := time.Now().Add(time.Minute); !met(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			f.Fatalf("never came true: %s", what)
		}
	}
}

func second[T any](_ T, err error) error { return err }

func random(size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(rand.Int()), byte(rand.Int()), byte(rand.Int())}).Read(b)
	return b
}

// request makes a signed request for a path under the bucket, with headers given as name, value, name, value...
func (f *fixture) request(method, path string, body []byte, headers ...string) *http.Request {
	r, err := http.NewRequest(method, "http://"+f.addr+"/"+bucket+path, bytes.NewReader(body))
	f.must(err)
	r.Header.Set("X-Amz-Content-Sha256", unsigned)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	return f.sign(r, root, time.Now())
}

// signer is new each time, since one remembers keys by their ids and would never use a wrong secret.
func signer() *v4.Signer {
	return v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
}

func (f *fixture) sign(r *http.Request, key aws.Credentials, at time.Time) *http.Request {
	f.must(signer().SignHTTP(f.Context(), key, r, r.Header.Get("X-Amz-Content-Sha256"), "s3", region, at))
	return r
}

// reply is an answer that was read to its end.
type reply struct {
	*http.Response
	body []byte
	code string // of an S3 error
}

var errorCode = regexp.MustCompile(`<Error><Code>(\w+)</Code>`)

func (f *fixture) read(response *http.Response, err error) reply {
	f.Helper()
	f.must(err)
	defer response.Body.Close()
	r := reply{Response: response}
	r.body, err = io.ReadAll(response.Body)
	f.must(err)
	if r.StatusCode >= 300 {
		if m := errorCode.FindSubmatch(r.body); m != nil {
			r.code = string(m[1])
		}
	}
	return r
}

func (f *fixture) send(r *http.Request) reply {
	f.Helper()
	return f.read(f.Options().HTTPClient.Do(r))
}

// want sends a request and demands a status.
func (f *fixture) want(status int, method, path string, body []byte, headers ...string) reply {
	f.Helper()
	r := f.send(f.request(method, path, body, headers...))
	if r.StatusCode != status {
		f.Fatalf("%s %s %q: got %s %.300s, want %d", method, path, headers, r.Status, r.body, status)
	}
	return r
}

func (f *fixture) holds(path string, want []byte) {
	f.Helper()
	if got := f.want(200, "GET", path, nil).body; !bytes.Equal(got, want) {
		f.Fatalf("%s holds %d bytes that are not the %d written", path, len(got), len(want))
	}
}

// dial sends a request's head by hand, and leaves the body to the caller.
func (f *fixture) dial(r *http.Request) *net.TCPConn {
	c, err := net.Dial("tcp", f.addr)
	f.must(err)
	f.Cleanup(func() { c.Close() })
	var whole bytes.Buffer
	r.Write(&whole) // fails after the head if the request promises more than its body holds
	head, _, _ := bytes.Cut(whole.Bytes(), []byte("\r\n\r\n"))
	f.must(second(c.Write(append(head, "\r\n\r\n"...))))
	return c.(*net.TCPConn)
}

func (f *fixture) answerOn(c net.Conn) reply {
	f.Helper()
	return f.read(http.ReadResponse(bufio.NewReader(c), nil))
}
