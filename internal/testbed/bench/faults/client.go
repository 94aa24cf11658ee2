package faults

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

const (
	partSize      = 5 << 20
	versionHeader = "X-Amz-Meta-Version"
)

// content is what one version must read as.
type content struct {
	load.Object
	version version
	etag    string
}

// ledger remembers every version before it is sent, so that any answer can be traced to a write.
type ledger struct {
	seed uint64
	last atomic.Uint64
	mu   sync.Mutex
	keys map[string][]content
}

func (l *ledger) issue(key string, size int64, multipart bool) content {
	c := content{version: version(l.last.Add(1))}
	c.Object = load.Object{Key: key, Seed: l.seed<<24 + uint64(c.version), Size: size}
	c.etag = fmt.Sprintf(`"%x"`, c.md5(0, size))
	if multipart {
		var sums []byte
		for at := int64(0); at < size; at += partSize {
			sums = append(sums, c.md5(at, min(partSize, size-at))...)
		}
		c.etag = fmt.Sprintf(`"%x-%d"`, md5.Sum(sums), len(sums)/md5.Size)
	}
	l.add(key, c)
	return c
}

func (l *ledger) add(key string, c content) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keys[key] = append(l.keys[key], c)
}

func (c content) md5(offset, length int64) []byte {
	sum := md5.New()
	_, _ = io.Copy(sum, c.Reader(offset, length)) // neither side can fail
	return sum.Sum(nil)
}

func (l *ledger) of(key string) []content {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.keys[key]
}

// identify finds the write that an answer describes.
func (l *ledger) identify(key, etag string, size int64) (content, error) {
	for _, c := range l.of(key) {
		if c.etag == etag && c.Size == size {
			return c, nil
		}
	}
	return content{}, fmt.Errorf("%w: nobody wrote %s with ETag %s and %d bytes", load.ErrWrong, key, etag, size)
}

// client sends requests to one gateway, once each, and records them.
type client struct {
	lab.Gateway
	s3      *load.Client
	final   *load.Client // of the write-once bucket
	ledger  *ledger
	history *history
}

// blameless are the codes under 500 that a correct request may get from a server that was held up.
var blameless = []string{"RequestTimeout", "OperationAborted", "ConditionalRequestConflict"}

// record runs a request, and decides what its answer allows the client to conclude.
func (c *client) record(e event, request func(*event) error) event {
	e.Gateway, e.Call = c.Name, c.history.now()
	err := request(&e)
	if err == nil {
		e.Outcome = succeeded
		return c.history.add(e)
	}
	e.Outcome, e.Status, e.Text, e.Wrong = unknown, load.StatusOf(err), err.Error(), errors.Is(err, load.ErrWrong)
	switch refusal, _ := errors.AsType[*load.Error](err); {
	case e.Verb == create && e.Status == http.StatusPreconditionFailed:
		e.Outcome = exists
	case e.Status/100 == 4:
		e.Outcome, e.Wrong = refused, e.Verb != tear && !slices.Contains(blameless, refusal.Code)
	case e.Status == http.StatusInsufficientStorage || errors.Is(err, errOutrun):
		e.Outcome = refused
	}
	return c.history.add(e)
}

// do sends a request to the bucket that its key belongs in.
func (c *client) do(ctx context.Context, r load.Request) (*http.Response, error) {
	if isFinal(r.Key) {
		return c.final.Do(ctx, r)
	}
	return c.s3.Do(ctx, r)
}

// call sends a request, and decodes the answer into result unless that is nil.
func (c *client) call(ctx context.Context, r load.Request, result any) (http.Header, error) {
	resp, err := c.do(ctx, r)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if result == nil {
		return resp.Header, nil
	}
	return resp.Header, xml.NewDecoder(resp.Body).Decode(result)
}

func (c content) request(method string) load.Request {
	return load.Request{Method: method, Key: c.Key, Header: http.Header{versionHeader: {fmt.Sprint(c.version)}}}
}

func (c content) event(v verb) event {
	return event{Verb: v, Key: c.Key, Version: c.version, Size: c.Size}
}

func (c content) wantETag(etag string) error {
	if etag != c.etag {
		return fmt.Errorf("%w: ETag %s for %s", load.ErrWrong, etag, c.etag)
	}
	return nil
}

// put does a put or a create.
func (c *client) put(ctx context.Context, v verb, key string, size int64) event {
	o := c.ledger.issue(key, size, false)
	r := o.request(http.MethodPut)
	r.Body, r.Size = o.Reader(0, size), size
	if v == create {
		r.Header.Set("If-None-Match", "*")
	}
	return c.record(o.event(v), func(*event) error {
		header, err := c.call(ctx, r, nil)
		if err != nil {
			return err
		}
		return o.wantETag(header.Get("ETag"))
	})
}

// tear hangs up after so many bytes. If that is all of them, it sends a wrong checksum instead.
func (c *client) tear(ctx context.Context, key string, size, after int64) event {
	o := c.ledger.issue(key, size, false)
	r := o.request(http.MethodPut)
	r.Body, r.Size = o.Reader(0, after), size
	if after == size {
		r.Header.Set("Content-Md5", base64.StdEncoding.EncodeToString(o.md5(1, size-1)))
	}
	return c.record(o.event(tear), func(*event) error {
		if _, err := c.call(ctx, r, nil); err != nil {
			return err
		}
		return fmt.Errorf("%w: a torn upload was acknowledged", load.ErrWrong)
	})
}

// sendPart gives the ETag of the i-th part. A spoilt one is first sent with other bytes, and then cut short.
func (c *client) sendPart(ctx context.Context, o content, upload string, i int, spoilt bool) (string, error) {
	at := int64(i) * partSize
	size := min(partSize, o.Size-at)
	send := func(body io.Reader) (http.Header, error) {
		query := url.Values{"uploadId": {upload}, "partNumber": {fmt.Sprint(i + 1)}}
		return c.call(ctx, load.Request{Method: http.MethodPut, Key: o.Key, Query: query, Body: body, Size: size}, nil)
	}
	if spoilt {
		if _, err := send(o.Reader(at+1, size)); err != nil {
			return "", err
		}
		if _, err := send(o.Reader(at, size/2)); err == nil {
			return "", fmt.Errorf("%w: a torn part was acknowledged", load.ErrWrong)
		}
	}
	header, err := send(o.Reader(at, size))
	return header.Get("ETag"), err
}

// upload sends parts together, and spoils one if it has that index. It then completes the upload,
// or else abandons it.
func (c *client) upload(ctx context.Context, key string, size int64, spoilt int, finish bool) event {
	o := c.ledger.issue(key, size, true)
	var id url.Values
	var parts bytes.Buffer
	sent := c.record(o.event(tear), func(e *event) error {
		var started struct{ UploadId string }
		r := o.request(http.MethodPost)
		r.Query = url.Values{"uploads": {""}}
		if _, err := c.call(ctx, r, &started); err != nil {
			return err
		}
		id = url.Values{"uploadId": {started.UploadId}}
		tags := make([]string, (size+partSize-1)/partSize)
		var sends errgroup.Group
		for i := range tags {
			sends.Go(func() (err error) {
				tags[i], err = c.sendPart(ctx, o, started.UploadId, i, i == spoilt)
				return err
			})
		}
		if err := sends.Wait(); err != nil {
			return err
		}
		for i, tag := range tags {
			fmt.Fprintf(&parts, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", i+1, tag)
		}
		if finish {
			e.Verb, e.Text = note, "sent the parts"
		}
		return nil
	})
	if sent.Verb == tear {
		return sent
	}
	return c.record(o.event(complete), func(*event) error {
		body := "<CompleteMultipartUpload>" + parts.String() + "</CompleteMultipartUpload>"
		r := load.Request{Method: http.MethodPost, Key: key, Query: id, Body: strings.NewReader(body), Size: int64(len(body))}
		var result struct{ ETag, Code string }
		if _, err := c.call(ctx, r, &result); err != nil {
			return err
		} else if result.Code != "" { // S3 may report a failure in the body of a 200
			return errors.New(result.Code)
		}
		return o.wantETag(result.ETag)
	})
}

func (c *client) remove(ctx context.Context, key string) event {
	return c.record(event{Verb: remove, Key: key}, func(*event) error { return c.s3.Delete(ctx, key) })
}

// read does a get or a head. A length of zero asks for the whole object.
func (c *client) read(ctx context.Context, v verb, key string, offset, length int64) event {
	e, r := event{Verb: v, Key: key}, load.Request{Method: strings.ToUpper(string(v)), Key: key}
	if length > 0 {
		e.Range = fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)
		r.Header = http.Header{"Range": {e.Range}}
	}
	return c.record(e, func(e *event) error {
		resp, err := c.do(ctx, r)
		switch refusal, _ := errors.AsType[*load.Error](err); {
		case load.StatusOf(err) == http.StatusNotFound && (v == head || refusal.Code == "NoSuchKey"):
			return nil
		case load.StatusOf(err) == http.StatusRequestedRangeNotSatisfiable &&
			slices.ContainsFunc(c.ledger.of(key), func(o content) bool { return o.Size <= offset }):
			return errors.New("the range is past the end of some version")
		case err != nil:
			return err
		}
		defer resp.Body.Close()
		return c.verify(e, resp, offset, length)
	})
}

// verify demands that the ETag, the size, the user's header and every byte belong to one write.
func (c *client) verify(e *event, resp *http.Response, offset, length int64) error {
	size, span := resp.ContentLength, resp.Header.Get("Content-Range")
	if length > 0 {
		size, _ = strconv.ParseInt(span[strings.LastIndex(span, "/")+1:], 10, 64)
	}
	o, err := c.ledger.identify(e.Key, resp.Header.Get("ETag"), size)
	if err != nil {
		return err
	}
	e.Version, e.Size = o.version, size
	if got := resp.Header.Get(versionHeader); got != fmt.Sprint(o.version) {
		return fmt.Errorf("%w: it came with the headers of version %q", load.ErrWrong, got)
	}
	switch {
	case e.Verb == head:
		return nil
	case length == 0:
		return o.Verify(resp.Body, 0, size)
	}
	length = min(length, size-offset)
	if span != fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, size) {
		return fmt.Errorf("%w: Content-Range %s", load.ErrWrong, span)
	}
	return o.Verify(resp.Body, offset, length)
}

func (c *client) list(ctx context.Context, prefix string, pageSize int) event {
	return c.record(event{Verb: list, Key: prefix, Listed: map[string]version{}}, func(e *event) error {
		query := url.Values{"list-type": {"2"}, "prefix": {prefix}, "max-keys": {fmt.Sprint(pageSize)}}
		for last := ""; ; {
			var page struct {
				NextContinuationToken string
				Contents              []struct {
					Key, ETag string
					Size      int64
				}
			}
			if _, err := c.call(ctx, load.Request{Method: http.MethodGet, Query: query}, &page); err != nil {
				return err
			}
			for _, entry := range page.Contents {
				if entry.Key <= last || !strings.HasPrefix(entry.Key, prefix) {
					return fmt.Errorf("%w: %s is listed after %q", load.ErrWrong, entry.Key, last)
				}
				o, err := c.ledger.identify(entry.Key, entry.ETag, entry.Size)
				if err != nil {
					return err
				}
				last, e.Listed[entry.Key] = entry.Key, o.version
			}
			if page.NextContinuationToken == "" {
				return nil
			}
			query.Set("continuation-token", page.NextContinuationToken)
		}
	})
}

// insist repeats a request until it has the wanted outcome, and gives the last answer.
func insist(ctx context.Context, want outcome, request func(context.Context) event) event {
	ctx, cancel := context.WithTimeout(ctx, servePatience)
	defer cancel()
	var last event
	for {
		attempt, stop := context.WithTimeout(ctx, servePatience/2)
		e := request(attempt)
		stop()
		if ctx.Err() == nil || last.Verb == "" || e.Outcome == want {
			last = e
		}
		if e.Outcome == want || pace.Sleep(ctx, 200*time.Millisecond) != nil {
			return last
		}
	}
}
