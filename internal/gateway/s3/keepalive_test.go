package s3

import (
	"bufio"
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ledger/etcdapi"
	"github.com/regrow-archive/regrow/internal/ledger/kv"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

// slowNodes are a ledger that applies changes, and answers none until the test says how the storing of its log has gone.
type slowNodes struct {
	etcdapi.Ledger
	slow    atomic.Bool
	waiting atomic.Int64
	ended   chan struct{}
	err     error
	status  atomic.Int64 // that was last observed
}

func newSlowNodes(t *testing.T) (*slowNodes, *catalog.Catalog) {
	n := &slowNodes{Ledger: ledgertest.Alone(t), ended: make(chan struct{})}
	return n, catalog.New([]*clientv3.Client{ledgertest.Serve(t, n)})
}

func (n *slowNodes) Commit(ctx context.Context, c kv.Command) (kv.Result, error) {
	r, err := n.Ledger.Commit(ctx, c)
	if err != nil || !n.slow.Load() {
		return r, err
	}
	n.waiting.Add(1)
	select {
	case <-n.ended:
		return r, n.err
	case <-ctx.Done():
		return r, ctx.Err()
	}
}

func (n *slowNodes) end(err error) {
	n.err = err
	close(n.ended)
}

var fromSDK = []string{"User-Agent", "aws-cli/2.36.47", "Origin", "https://maps.example.org"}

// startSlow gives a request of each kind that may take long, by the root of its answer.
func startSlow(t *testing.T, headers ...string) (*fixture, *slowNodes, map[string]*http.Request) {
	t.Parallel()
	n, slow := newSlowNodes(t)
	f := start(t, func(o *Options) {
		o.Catalog = slow
		o.Observe = func(_ string, status int, _ time.Duration) { n.status.Store(int64(status)) }
	})
	f.want(200, "PUT", "?cors", []byte("<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>"+
		"<AllowedMethod>PUT</AllowedMethod><AllowedMethod>POST</AllowedMethod></CORSRule></CORSConfiguration>"))
	f.want(200, "PUT", "/k", []byte("scene"))
	upload := "/up?uploadId=" + f.beginUpload(root, "up")
	tag := f.want(200, "PUT", upload+"&partNumber=1", []byte("part")).Header.Get("ETag")
	n.slow.Store(true)
	copying := append([]string{"X-Amz-Copy-Source", bucket + "/k"}, headers...)
	oneIsRefused := bytes.Replace(batchOf(longBatch), []byte("<Object>"), []byte("<Object><Key/></Object><Object>"), 1) // so it cannot fail as a whole
	return f, n, map[string]*http.Request{
		"CopyObjectResult": f.request("PUT", "/copy", nil, copying...),
		"CopyPartResult":   f.request("PUT", upload+"&partNumber=1", nil, copying...),
		"DeleteResult":     f.request("POST", "?delete", oneIsRefused, headers...),
		"CompleteMultipartUploadResult": f.request("POST", upload,
			[]byte("<C><Part><PartNumber>1</PartNumber><ETag>"+tag+"</ETag></Part></C>"), headers...),
	}
}

// longBatch has an answer of more than keptBytes.
const longBatch = 101

func batchOf(keys int) []byte {
	batch := []byte("<Delete>")
	for i := range keys {
		batch = fmt.Appendf(batch, "<Object><Key>%0200d</Key></Object>", i)
	}
	return append(batch, "</Delete>"...)
}

// awaitSpaces returns once an answer has begun and been kept alive. Its whole body is still to be read.
func (f *fixture) awaitSpaces(answer *http.Response, err error) *http.Response {
	f.Helper()
	f.must(err)
	body := bufio.NewReader(answer.Body)
	if start, _ := body.Peek(len(xml.Header) + 2); answer.StatusCode != 200 || string(start) != xml.Header+"  " {
		f.Fatalf("the answer begins with %s %q", answer.Status, start)
	}
	answer.Body = io.NopCloser(body)
	return answer
}

func TestAnEarlyAnswerTellsOfExpiryAndEncryption(t *testing.T) {
	t.Parallel()
	n, slow := newSlowNodes(t)
	f := start(t, func(o *Options) {
		encrypting := &upgrading{Archive: o.Archive}
		encrypting.finished.Store(true)
		o.Catalog, o.Archive, o.Encrypts = slow, encrypting, true
	})
	f.want(200, "PUT", "?lifecycle", rulesDocument("<ID>tagged</ID><Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>"+enabled+
		"<Expiration><Date>2130-01-31T00:00:00Z</Date></Expiration>"))
	expiry := f.want(200, "PUT", "/k", []byte("scene"), taggingHeader, "a=b").Header.Get("x-amz-expiration")
	var begun struct{ UploadId string }
	f.must(xml.Unmarshal(f.want(200, "POST", "/up?uploads", nil, taggingHeader, "a=b").body, &begun))
	upload := "/up?uploadId=" + begun.UploadId
	tag := f.want(200, "PUT", upload+"&partNumber=1", []byte("part")).Header.Get("ETag")
	copying := append([]string{"X-Amz-Copy-Source", bucket + "/k"}, fromSDK...)
	n.slow.Store(true)
	defer n.end(nil)
	for request, want := range map[*http.Request]string{
		f.request("PUT", "/copy", nil, copying...):                                                                          expiry,
		f.request("PUT", "/untagged", nil, append(copying, "X-Amz-Tagging-Directive", "REPLACE")...):                        "",
		f.request("POST", upload, []byte("<C><Part><PartNumber>1</PartNumber><ETag>"+tag+"</ETag></Part></C>"), fromSDK...): expiry,
	} {
		answer, err := f.Options().HTTPClient.Do(request)
		f.must(err)
		defer answer.Body.Close()
		if h := answer.Header; expiry == "" || answer.ContentLength >= 0 || h.Get("x-amz-expiration") != want || h.Get(encryptionHeader) != aes256 {
			t.Errorf("%s is answered with %v, want the expiry %q", request.URL, h, want)
		}
	}
}

func TestALongAnswerIsKeptAliveAndThenTellsTheOutcome(t *testing.T) {
	for _, result := range []string{"CopyObjectResult", "CopyPartResult", "CompleteMultipartUploadResult", "DeleteResult"} {
		for _, failure := range []error{nil, stripe.ErrNoPlacement} {
			t.Run(fmt.Sprint(result, " ", failure), func(t *testing.T) {
				f, nodes, requests := startSlow(t, fromSDK...)
				answer := f.awaitSpaces(f.Options().HTTPClient.Do(requests[result]))
				if h := answer.Header; h.Get("Access-Control-Allow-Origin") != "*" || h.Get("X-Amz-Request-Id") == "" {
					t.Errorf("its headers are %v", h)
				}
				nodes.end(failure)
				var doc struct {
					XMLName        xml.Name
					Code, ETag     string
					Deleted, Error []struct{}
				}
				f.must(xml.Unmarshal(f.read(answer, nil).body, &doc))
				right := doc.XMLName.Local == result && nodes.status.Load() == 200
				switch {
				case failure == nil:
					right = right && (doc.ETag != "" || len(doc.Deleted) == longBatch)
				case result == "DeleteResult":
					right = right && len(doc.Error) == longBatch+1
				default:
					right = doc.XMLName.Local == "Error" && doc.Code == "ServiceUnavailable" && nodes.status.Load() == 503
				}
				if !right {
					t.Errorf("it says %+v, and counts as %d", doc, nodes.status.Load())
				}
				f.holds("/k", []byte("scene")) // on the same connection
			})
		}
	}
}

func TestAClientThatMayLookOnlyAtTheStatusWaitsForIt(t *testing.T) {
	f, nodes, requests := startSlow(t, "User-Agent", "GDAL/3.9.0", "Amz-Sdk-Invocation-Id", "1")
	time.AfterFunc(3*keepAliveEvery, func() { nodes.end(stripe.ErrNoPlacement) })
	if r := f.send(requests["CopyObjectResult"]); r.StatusCode != 503 {
		t.Errorf("got %s", r.Status)
	}
}

// Older SDKs would read an Error document as a batch in which no key has failed.
func TestABatchThatFailsAsAWholeAfterItsAnswerHasBegunBreaksTheConnection(t *testing.T) {
	f := start(t, func(o *Options) { _, o.Catalog = newSlowNodes(t) })
	f.answers(root, 200, "PUT -new")
	// This takes all places in catalog.InBulk, so the batch's keys have to wait.
	const places = 1024
	var taken atomic.Int64
	free := make(chan struct{})
	go f.options.Catalog.InBulk(places, func(int) { taken.Add(1); <-free })
	f.eventually("all are taken", func() bool { return taken.Load() == places })
	answer := f.awaitSpaces(f.Options().HTTPClient.Do(f.request("POST", "-new?delete", batchOf(longBatch), fromSDK...)))
	f.answers(root, 204, "DELETE -new")
	close(free)
	if body, err := io.ReadAll(answer.Body); !errors.Is(err, io.ErrUnexpectedEOF) || bytes.Contains(body, []byte("<Error")) {
		t.Errorf("got %q, %v", body, err)
	}
}

// An SDK takes a whole answer for a success, whatever it says of each key, and does not try again.
func TestABatchThatTheCatalogFailsInFullAfterItsAnswerHasBegunBreaksTheConnection(t *testing.T) {
	f, nodes, _ := startSlow(t)
	answer := f.awaitSpaces(f.Options().HTTPClient.Do(f.request("POST", "?delete", batchOf(longBatch), fromSDK...)))
	nodes.end(stripe.ErrNoPlacement)
	if body, err := io.ReadAll(answer.Body); !errors.Is(err, io.ErrUnexpectedEOF) || bytes.Contains(body, []byte("<Error")) {
		t.Errorf("got %.200q, %v", body, err)
	}
	if got := nodes.status.Load(); got != 503 {
		t.Errorf("it counts as %d", got)
	}
}

func TestAnAnswerThatIsKeptAliveKeepsItsPlaceInAPipeline(t *testing.T) {
	f, nodes, requests := startSlow(t, "User-Agent", "rclone/v1.60.1")
	var pipeline bytes.Buffer
	for _, r := range []*http.Request{f.request("GET", "/k", nil), requests["CopyObjectResult"], f.request("GET", "/copy", nil)} {
		f.must(r.Write(&pipeline))
	}
	c := f.dial(f.request("GET", "/k", nil))
	f.must(second(c.Write(pipeline.Bytes())))
	answers := bufio.NewReader(c)
	for _, want := range []string{"scene", "scene", "</CopyObjectResult>", "scene"} {
		answer, err := http.ReadResponse(answers, nil)
		if want != "scene" {
			answer = f.awaitSpaces(answer, err)
			nodes.end(nil)
		}
		if got := f.read(answer, err).body; !bytes.HasSuffix(got, []byte(want)) {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
}

func TestACopyThatIsKeptAliveEndsWhenItsClientHasGone(t *testing.T) {
	f, archive := startStuck(t, func(*Options) {})
	copying := append([]string{"X-Amz-Copy-Source", bucket + "/free"}, fromSDK...)
	f.want(404, "PUT", "/copy", nil, copying...)
	f.want(200, "PUT", "/free", []byte("scene"))
	f.want(412, "PUT", "/copy", nil, append(copying, "X-Amz-Copy-Source-If-Match", "other")...)
	c := f.dial(f.request("PUT", "/copy", nil, copying...)) // which waits for its source's first bytes
	<-archive.entered
	f.awaitSpaces(http.ReadResponse(bufio.NewReader(c), nil))
	f.must(c.Close())
	<-archive.ended
	f.eventually("its place is free", func() bool { return f.options.Gate.State().Admitted == 0 })
	f.want(404, "HEAD", "/copy", nil)
}

// onAnswer is an HTTP client that shows each answer to a test before the SDK reads it.
type onAnswer func(*http.Response, error) *http.Response

func (see onAnswer) Do(r *http.Request) (*http.Response, error) {
	return see(http.DefaultClient.Do(r)), nil
}

func TestAnSDKReportsALateFailureByItsCode(t *testing.T) {
	f, nodes, _ := startSlow(t)
	in := &sdk.CopyObjectInput{Bucket: new(bucket), Key: new("copy"), CopySource: new(bucket + "/k")}
	f.refused("ServiceUnavailable", second(f.CopyObject(t.Context(), in, func(o *sdk.Options) {
		o.HTTPClient = onAnswer(func(answer *http.Response, err error) *http.Response {
			defer nodes.end(stripe.ErrNoPlacement)
			return f.awaitSpaces(answer, err)
		})
	})))
}
