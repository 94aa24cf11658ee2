package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/etcd/ledgerapi"
	"github.com/regrow-archive/regrow/internal/ledger/ledgertest"
)

func etagOf(data []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(data)) }

func TestObjectsOfEverySizeComeBack(t *testing.T) {
	f := start(t)
	for _, size := range []int{0, 1, prefetched, prefetched + 1, hashBlock, hashBlock + 1, 3 * hashBlock, 5<<20 + 7} {
		data := random(size)
		if got := f.want(200, "PUT", "/k", data).Header.Get("ETag"); got != etagOf(data) {
			t.Errorf("%d bytes: ETag %s, want %s", size, got, etagOf(data))
		}
		f.holds("/k", data)
		if head := f.want(200, "HEAD", "/k", nil); head.ContentLength != int64(size) {
			t.Errorf("HEAD says %d bytes, want %d", head.ContentLength, size)
		}
	}
	f.want(204, "DELETE", "/k", nil)
	f.want(204, "DELETE", "/k", nil)
	f.want(404, "GET", "/k", nil)
}

func TestKeysAreNotPaths(t *testing.T) {
	f := start(t)
	keys := []string{"a", "a/", "/a", "a//b", "a/../b", "b", ".", "a b", "a+b", "a%2Fb", "ü?#&=", strings.Repeat("k", 1024)}
	for _, key := range keys {
		f.must(second(f.PutObject(t.Context(),
			&sdk.PutObjectInput{Bucket: new(bucket), Key: &key, Body: strings.NewReader(key)})))
	}
	for _, key := range keys {
		o, err := f.GetObject(t.Context(), &sdk.GetObjectInput{Bucket: new(bucket), Key: &key})
		f.must(err)
		if got, _ := io.ReadAll(o.Body); string(got) != key {
			t.Errorf("key %q holds %q", key, got)
		}
	}
	f.want(400, "PUT", "/"+strings.Repeat("k", 1025), nil)
	f.want(400, "PUT", "/%FF", nil)
}

func TestHeadersAreKept(t *testing.T) {
	f := start(t)
	headers := []string{
		"Content-Type", "image/tiff", "Content-Encoding", "gzip", "Content-Disposition", "inline",
		"Content-Language", "en", "Cache-Control", "max-age=5", "Expires", "0", "X-Amz-Meta-Scene", "LC08 ü",
	}
	f.want(200, "PUT", "/k", []byte("x"), headers...)
	f.want(200, "PUT", "/copy", nil, "X-Amz-Copy-Source", bucket+"/k")
	for _, r := range []reply{f.want(200, "GET", "/k", nil), f.want(200, "HEAD", "/copy", nil)} {
		for i := 0; i < len(headers); i += 2 {
			if got := r.Header.Get(headers[i]); got != headers[i+1] {
				t.Errorf("%s is %q, want %q", headers[i], got, headers[i+1])
			}
		}
	}
	if got := f.want(200, "GET", "/k?response-content-type=a/b", nil).Header.Get("Content-Type"); got != "a/b" {
		t.Errorf("overridden type is %q", got)
	}
	f.want(400, "PUT", "/k", nil, "X-Amz-Meta-Big", strings.Repeat("x", 3000))
	f.want(400, "PUT", "/k", nil, "X-Amz-Meta-Latin", "\xfc")
}

func TestRangesAndConditionalReads(t *testing.T) {
	f := start(t)
	data := random(3 << 20)
	etag := f.want(200, "PUT", "/k", data).Header.Get("ETag")
	modified := f.want(200, "HEAD", "/k", nil).Header.Get("Last-Modified")
	earlier := time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat)
	for _, c := range []struct {
		headers []string
		status  int
		want    []byte
	}{
		{[]string{"Range", "bytes=0-0"}, 206, data[:1]},
		{[]string{"Range", "bytes=1048570-2097160"}, 206, data[1048570:2097161]},
		{[]string{"Range", "bytes=-5"}, 206, data[len(data)-5:]},
		{[]string{"Range", "bytes=3145720-9999999"}, 206, data[3145720:]},
		{[]string{"Range", "bytes=3145728-"}, 416, nil},
		{[]string{"Range", "bytes=5-", "If-Range", etag}, 206, data[5:]},
		{[]string{"Range", "bytes=5-", "If-Range", `"old"`}, 200, data},
		{[]string{"If-Match", `"old", ` + etag}, 200, data},
		{[]string{"If-Match", `"old"`}, 412, nil},
		{[]string{"If-None-Match", etag}, 304, nil},
		{[]string{"If-None-Match", `"old"`, "If-Modified-Since", modified}, 200, data},
		{[]string{"If-Modified-Since", modified}, 304, nil},
		{[]string{"If-Modified-Since", earlier}, 200, data},
		{[]string{"If-Unmodified-Since", modified}, 200, data},
		{[]string{"If-Unmodified-Since", earlier}, 412, nil},
		{[]string{"If-Unmodified-Since", earlier, "If-Match", etag}, 200, data},
	} {
		f.want(c.status, "HEAD", "/k", nil, c.headers...)
		if r := f.want(c.status, "GET", "/k", nil, c.headers...); c.want != nil && !bytes.Equal(r.body, c.want) {
			t.Errorf("%q: wrong bytes", c.headers)
		}
	}
}

func TestConditionalWrites(t *testing.T) {
	f := start(t)
	var winners atomic.Int64
	var racers sync.WaitGroup
	for i := range 16 {
		racers.Go(func() {
			if f.send(f.request("PUT", "/k", []byte{byte(i)}, "If-None-Match", "*")).StatusCode == 200 {
				winners.Add(1)
			}
		})
	}
	racers.Wait()
	if winners.Load() != 1 {
		t.Fatalf("%d writers created the same key", winners.Load())
	}
	etag := f.want(200, "HEAD", "/k", nil).Header.Get("ETag")
	f.want(412, "PUT", "/k", []byte("no"), "If-Match", `"old"`)
	f.want(412, "PUT", "/k", []byte("no"), "If-Match", `""`)
	f.want(412, "PUT", "/k", []byte("no"), "If-None-Match", etag)
	f.want(404, "PUT", "/absent", []byte("no"), "If-Match", etag)
	f.want(200, "PUT", "/k", []byte("new"), "If-Match", etag)
	f.want(412, "DELETE", "/k", nil, "If-Match", etag)
	f.holds("/k", []byte("new"))
	f.want(204, "DELETE", "/k", nil, "If-Match", etagOf([]byte("new")))
}

func TestAWriteThatLosesItsCommitIsReleased(t *testing.T) {
	f := start(t)
	f.archive.onWrite.Store(new(func() error {
		return f.catalog.Commit(t.Context(), bucket, &catalog.Object{Key: "k"}, catalog.Condition{})
	}))
	f.want(412, "PUT", "/k", random(100), "If-None-Match", "*")
	if refs, _, err := f.catalog.Released(t.Context(), catalog.Cursor{}, time.Now().Add(time.Hour), 10); err != nil || len(refs) != 1 {
		t.Errorf("once the client has heard, the log has %v, error %v", refs, err)
	}
}

func TestWriteOnceBucket(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("first"))
	f.want(200, "PUT", "/other", []byte("second"))
	u := f.createUpload("k", "", "")
	u.put(1, []byte("second"))
	f.must(f.catalog.SetWriteOnce(t.Context(), bucket))

	f.want(403, "PUT", "/k", []byte("second"))
	f.want(403, "PUT", "/k", nil, "X-Amz-Copy-Source", bucket+"/other")
	f.refused("AccessDenied", second(u.complete()))
	f.want(403, "DELETE", "/k", nil)
	batch := f.want(200, "POST", "?delete", []byte("<Delete><Object><Key>k</Key></Object></Delete>"))
	if !bytes.Contains(batch.body, []byte("AccessDenied")) {
		t.Errorf("batch delete answered %s", batch.body)
	}
	f.want(409, "DELETE", "", nil)
	f.holds("/k", []byte("first"))
	f.want(200, "PUT", "/new", []byte("fine"))
}

func TestCopy(t *testing.T) {
	f := start(t)
	data := random(2<<20 + 1)
	f.want(200, "PUT", "/a%20b%2B", data, "X-Amz-Meta-Old", "1")
	from := []string{"X-Amz-Copy-Source", "/" + bucket + "/a%20b%2B"}
	f.want(412, "PUT", "/copy", nil, append(from, "X-Amz-Copy-Source-If-None-Match", etagOf(data))...)
	f.want(400, "PUT", "/a%20b%2B", nil, from...)
	f.want(404, "PUT", "/copy", nil, "X-Amz-Copy-Source", bucket+"/absent")
	f.want(200, "PUT", "/copy", nil, append(from, "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-New", "2")...)
	f.holds("/copy", data)
	h := f.want(200, "HEAD", "/copy", nil).Header
	if h.Get("X-Amz-Meta-Old") != "" || h.Get("X-Amz-Meta-New") != "2" || h.Get("ETag") != etagOf(data) {
		t.Errorf("the copy has %v", h)
	}
}

func TestBatchDelete(t *testing.T) {
	f := start(t)
	var batch types.Delete
	for i := range 150 {
		f.want(200, "PUT", fmt.Sprint("/k", i), []byte("x"))
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: new(fmt.Sprint("k", i))})
	}
	batch.Objects[7].ETag = new(`"old"`)
	out, err := f.DeleteObjects(t.Context(), &sdk.DeleteObjectsInput{Bucket: new(bucket), Delete: &batch})
	f.must(err)
	if len(out.Deleted) != 149 || len(out.Errors) != 1 || *out.Errors[0].Code != "PreconditionFailed" {
		t.Fatalf("deleted %d, refused %d", len(out.Deleted), len(out.Errors))
	}
	f.want(409, "DELETE", "", nil)
	f.want(204, "DELETE", "/k7", nil)
	f.want(204, "DELETE", "", nil)
	// An SDK's answer would begin after a second, and could then only be broken off.
	if r := f.want(404, "POST", "?delete", batchOf(150)); r.code != "NoSuchBucket" {
		t.Errorf("a batch in a deleted bucket gets %s", r.code)
	}
}

func TestAReadStartsAgainWhenItsVersionIsFreed(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("old"))
	f.archive.onRead.Store(new(func(io.Reader) (io.Reader, error) {
		f.archive.onRead.Store(nil)
		f.want(200, "PUT", "/k", []byte("newer"))
		return nil, stripe.ErrUnreadable
	}))
	f.holds("/k", []byte("newer"))
}

func TestAReadUnderWayFollowsARecodedObject(t *testing.T) {
	f := start(t)
	data := bytes.Repeat([]byte("0123456"), 100_000)
	f.want(200, "PUT", "/k", data)
	breakMidway := func(meanwhile func()) {
		f.archive.onRead.Store(new(func(r io.Reader) (io.Reader, error) {
			f.archive.onRead.Store(nil)
			meanwhile()
			return io.MultiReader(io.LimitReader(r, 300_001), iotest.ErrReader(stripe.ErrUnreadable)), nil
		}))
	}
	recode := func() {
		time.Sleep(100 * time.Millisecond) // for the lookup to confirm the old version
		o, err := f.catalog.Lookup(t.Context(), bucket, "k")
		if err == nil {
			copied, _ := f.archive.Write(t.Context(), f.catalog.Group(bucket, "k"), stripe.Label{}, bytes.NewReader(data), -1)
			err = f.catalog.Relocate(t.Context(), bucket, o, catalog.Write{Extents: o.Extents}, copied.Extents)
		}
		if err != nil {
			t.Error(err)
		}
	}
	breakMidway(recode)
	f.holds("/k", data)
	breakMidway(recode)
	source := new(bucket + "/k")
	if _, err := f.CopyObject(t.Context(), &sdk.CopyObjectInput{Bucket: new(bucket), Key: new("c"), CopySource: source}); err != nil {
		t.Fatal(err)
	}
	f.holds("/c", data)

	// It must not follow an overwrite, and mix two versions.
	newer := bytes.Repeat([]byte("x"), len(data))
	breakMidway(func() { f.want(200, "PUT", "/k", newer) })
	if got, err := f.GetObject(t.Context(), &sdk.GetObjectInput{Bucket: new(bucket), Key: new("k")}); err == nil {
		defer got.Body.Close()
		if body, err := io.ReadAll(got.Body); err == nil && !bytes.Equal(body, newer) {
			t.Error("a read went on in another version")
		}
	}
}

// hooked is a ledger that first shows each call to a function.
type hooked struct {
	pb.KVClient
	before func(*pb.TxnRequest)
}

func (h hooked) Txn(ctx context.Context, q *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	h.before(q)
	return h.KVClient.Txn(ctx, q, options...)
}

func hookedCatalog(ledger *clientv3.Client, before func(*pb.TxnRequest)) *catalog.Catalog {
	return catalog.New([]*clientv3.Client{{KV: ledgerapi.NewKV(hooked{clientv3.RetryKVClient(ledger), before}, ledger, "")}})
}

// laggard has a ledger's own copy stop at a revision, and can hold up its linearizable reads.
type laggard struct {
	revision atomic.Int64
	hold     atomic.Pointer[chan struct{}]
}

func (l *laggard) lag(q *pb.TxnRequest) {
	for _, op := range q.Success {
		if read := op.GetRequestRange(); read.GetSerializable() {
			read.Revision = l.revision.Load()
		} else if hold := l.hold.Load(); hold != nil {
			<-*hold
		}
	}
}

func TestAReadFetchesEarlyAndNeverServesItsGuess(t *testing.T) {
	ledger, member := ledgertest.Start(t), new(laggard)
	f := start(t, func(o *Options) { o.Catalog = hookedCatalog(ledger, member.lag) })
	for _, change := range []struct {
		method string
		status int
		body   string
	}{{"PUT", 200, "newer"}, {"DELETE", 404, ""}} {
		member.revision.Store(0)
		f.want(200, "PUT", "/k", []byte("old"))
		now, err := ledger.Get(t.Context(), "anything")
		f.must(err)
		f.send(f.request(change.method, "/k", []byte(change.body)))
		member.revision.Store(now.Header.Revision)

		// The lookup is answered only once the stale version has been fetched.
		fetched := make(chan struct{})
		member.hold.Store(&fetched)
		f.archive.onRead.Store(new(func(r io.Reader) (io.Reader, error) {
			f.archive.onRead.Store(nil)
			close(fetched)
			return r, nil
		}))
		if r := f.want(change.status, "GET", "/k", nil); r.code == "" && string(r.body) != change.body {
			t.Errorf("after a %s, read %q", change.method, r.body)
		}
	}
}

func TestArchiveFailuresAreExplained(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("x"))
	for cause, status := range map[error]int{stripe.ErrNoPlacement: 503, stripe.ErrNoSpace: 507} {
		f.archive.onWrite.Store(new(func() error { return fmt.Errorf("%w: the reason", cause) }))
		// A client that sends all of its body before it listens must still hear why.
		body := random(20 << 20)
		c := f.dial(f.request("PUT", "/k", body))
		f.must(second(c.Write(body)))
		if r := f.answerOn(c); r.StatusCode != status || !bytes.Contains(r.body, []byte("the reason")) {
			t.Errorf("%v: got %s %s", cause, r.Status, r.body)
		}
	}
	f.archive.stripes.Clear()
	f.want(503, "GET", "/k", nil)
}

func TestAFailureInMidBodyBreaksTheConnection(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", random(1<<20))
	f.archive.onRead.Store(new(func(r io.Reader) (io.Reader, error) {
		return io.MultiReader(io.LimitReader(r, 100_000), iotest.ErrReader(stripe.ErrUnreadable)), nil
	}))
	response, err := f.Options().HTTPClient.Do(f.request("GET", "/k", nil))
	f.must(err)
	defer response.Body.Close()
	if _, err := io.ReadAll(response.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the body ended with %v", err)
	}
	f.want(503, "PUT", "/copy", nil, "X-Amz-Copy-Source", bucket+"/k")
	f.want(404, "HEAD", "/copy", nil)
}

func TestARefusalThatCannotBeRecordedIsNotReported(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	s := &server{Options: Options{Catalog: start(t).catalog}, ctx: stopped}
	extents := []stripe.Extent{{Stripe: stripe.NewBlob(0, time.Now()).Stripe(0), Volume: 1}}
	if told := translate(s.giveUp(stripe.Label{}, stripe.Written{Extents: extents}, catalog.ErrPrecondition)).BaseError(); told.HTTPStatusCode != 503 {
		t.Errorf("the client hears %+v", told)
	}
}
