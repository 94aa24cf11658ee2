package load

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"
)

// Credentials sign requests.
type Credentials struct{ AccessKey, SecretKey, Region string }

// Client talks to one bucket at one endpoint, path-style. It is safe for concurrent use.
type Client struct {
	endpoint string
	bucket   string
	creds    Credentials
	signer   *v4.Signer
	http     *http.Client
	balanced Clients // share the parts of its uploads
	retry    Retry
}

// NewClient makes a client for an endpoint such as http://127.0.0.1:9000.
func NewClient(endpoint, bucket string, creds Credentials) *Client {
	c := &Client{
		endpoint: strings.TrimSuffix(endpoint, "/"),
		bucket:   bucket,
		creds:    creds,
		signer:   v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }),
		http: &http.Client{Transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: 10 * time.Second}).DialContext,
			MaxIdleConnsPerHost: maxInFlight,
			IdleConnTimeout:     20 * time.Second,
			DisableCompression:  true,
			WriteBufferSize:     64 << 10,
		}},
	}
	c.balanced = Clients{c}
	return c
}

// Balance spreads the parts of each client's uploads over all of these, as a load balancer in front of them would.
// It must come before the first request.
func (cs Clients) Balance() {
	for _, c := range cs {
		c.balanced = cs
	}
}

// DialWith replaces TCP. It must come before the first request.
func (c *Client) DialWith(dial func(ctx context.Context, network, addr string) (net.Conn, error)) {
	c.http.Transport.(*http.Transport).DialContext = dial
}

// Close drops the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Error is a refusal by the server.
type Error struct {
	Status  int `xml:"-"`
	Code    string
	Message string
}

func (e *Error) Error() string { return fmt.Sprintf("%d %s: %s", e.Status, e.Code, e.Message) }

// StatusOf gives the HTTP status of a refusal, or 0 for any other error.
func StatusOf(err error) int {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Status
	}
	return 0
}

// Request is any S3 request on the client's bucket.
type Request struct {
	Method string
	Key    string // empty for the bucket itself
	Query  url.Values
	Header http.Header
	Body   io.Reader
	Size   int64 // of Body
}

// Do signs and sends a request. Any status but success is an *Error. The caller closes the answer's body.
func (c *Client) Do(ctx context.Context, r Request) (*http.Response, error) {
	target := c.endpoint + "/" + c.bucket
	if r.Key != "" {
		target += "/" + httpbinding.EscapePath(r.Key, false)
	}
	req, err := http.NewRequestWithContext(ctx, r.Method, target, nil)
	if err != nil {
		return nil, err
	}
	if r.Size > 0 {
		req.Body, req.ContentLength = io.NopCloser(r.Body), r.Size
	}
	if r.Header != nil {
		req.Header = r.Header.Clone()
	}
	req.URL.RawQuery = r.Query.Encode()

	// Hashing the body would measure the client. Reading it back checks it instead.
	const unsigned = "UNSIGNED-PAYLOAD"
	req.Header.Set("X-Amz-Content-Sha256", unsigned)
	key := aws.Credentials{AccessKeyID: c.creds.AccessKey, SecretAccessKey: c.creds.SecretKey}
	if err := c.signer.SignHTTP(ctx, key, req, unsigned, "s3", c.creds.Region, time.Now()); err != nil {
		return nil, err
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode >= 300 {
		defer resp.Body.Close()
		refusal := &Error{Status: resp.StatusCode}
		_ = xml.NewDecoder(io.LimitReader(resp.Body, 64<<10)).Decode(refusal) // a HEAD's refusal has no body
		refusal.Code = cmp.Or(refusal.Code, http.StatusText(resp.StatusCode))
		return nil, refusal
	}
	return resp, nil
}

// call sends a request and decodes its XML answer into result, unless that is nil.
func (c *Client) call(ctx context.Context, r Request, result any) (http.Header, error) {
	resp, err := c.Do(ctx, r)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if result != nil {
		if err := xml.NewDecoder(resp.Body).Decode(result); err != nil {
			return nil, err
		}
	}
	_, err = io.Copy(io.Discard, resp.Body)
	return resp.Header, err
}

// CreateBucket makes the client's bucket, unless it is there already.
func (c *Client) CreateBucket(ctx context.Context) error {
	_, err := c.call(ctx, Request{Method: http.MethodPut}, nil)
	if StatusOf(err) == http.StatusConflict {
		return nil
	}
	return err
}

// Put writes an object.
func (c *Client) Put(ctx context.Context, o Object) error {
	if o.Parts != Whole {
		return c.putInParts(ctx, o)
	}
	return c.try(ctx, Write, o, func(ctx context.Context) error {
		_, err := c.call(ctx, Request{Method: http.MethodPut, Key: o.Key, Body: o.Reader(0, o.Size), Size: o.Size}, nil)
		return err
	})
}

// Get reads a whole object and verifies it.
func (c *Client) Get(ctx context.Context, o Object) error {
	_, err := c.GetRange(ctx, o, 0, o.Size)
	return err
}

// GetRange reads part of an object, verifies it, and says when its first byte came.
func (c *Client) GetRange(ctx context.Context, o Object, offset, length int64) (firstByte time.Time, err error) {
	r := Request{Method: http.MethodGet, Key: o.Key}
	if length != o.Size {
		r.Header = http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)}}
	}
	var body timedReader
	err = c.try(ctx, Read, o, func(ctx context.Context) error {
		resp, err := c.Do(ctx, r)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		body = timedReader{Reader: resp.Body}
		return o.Verify(&body, offset, length)
	})
	return body.first, err
}

// timedReader notes when its first read returned: headers alone are not a first byte.
type timedReader struct {
	io.Reader
	first time.Time
}

func (t *timedReader) Read(p []byte) (int, error) {
	n, err := t.Reader.Read(p)
	if t.first.IsZero() {
		t.first = time.Now()
	}
	return n, err
}

// Delete removes a key.
func (c *Client) Delete(ctx context.Context, key string) error {
	_, err := c.call(ctx, Request{Method: http.MethodDelete, Key: key}, nil)
	return err
}

// List gives every key under a prefix, in order.
func (c *Client) List(ctx context.Context, prefix string) ([]string, error) {
	var keys []string
	query := url.Values{"list-type": {"2"}, "prefix": {prefix}}
	for {
		var page struct {
			Keys                  []string `xml:"Contents>Key"`
			NextContinuationToken string
		}
		if _, err := c.call(ctx, Request{Method: http.MethodGet, Query: query}, &page); err != nil {
			return nil, err
		}
		keys = append(keys, page.Keys...)
		if page.NextContinuationToken == "" {
			return keys, nil
		}
		query.Set("continuation-token", page.NextContinuationToken)
	}
}
