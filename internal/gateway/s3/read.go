package s3

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// maxRereads bounds how often a read starts again because its object was replaced under it.
const maxRereads = 4

// A chooser picks the span of a version, or refuses that version. It may be called on any goroutine, at any time.
type chooser func(*catalog.Object) (span, error)

// reading is a span of one version on its way from the archive. Its body and err are valid once done is closed.
type reading struct {
	object *catalog.Object
	cancel context.CancelFunc
	done   chan struct{}

	span    span
	left    int64 // in body, which may hold only the span's first step
	refused bool  // by the chooser
	body    io.ReadCloser
	err     error
}

func (s *server) startReading(ctx context.Context, bucket string, o *catalog.Object, choose chooser) *reading {
	ctx, cancel := context.WithCancel(ctx)
	r := &reading{object: o, cancel: cancel, done: make(chan struct{}), body: http.NoBody}
	r.span, r.err = choose(o)
	r.refused = r.err != nil
	go func() {
		defer close(r.done)
		if r.refused || r.span.length == 0 {
			return
		}
		r.left = r.span.step(0)
		wholes, offset, err := s.Catalog.Wholes(ctx, bucket, o, r.span.offset, r.left)
		r.err = err
		if err != nil {
			return
		}
		if body, err := s.Archive.Read(stripe.Within(ctx, wholes), stripe.ExtentsOf(wholes), offset, r.left); err != nil {
			r.err = err
		} else {
			r.body = body
		}
	}()
	return r
}

func (r *reading) authenticated() bool {
	body, ok := r.body.(Stream)
	return ok && body.Authenticated()
}

// Close may be called before the reading is done.
func (r *reading) Close() error {
	r.cancel()
	<-r.done
	return r.body.Close()
}

// lookup finds the version that a read asks for.
func (s *server) lookup(r *request) (*catalog.Object, error) {
	n := r.named()
	if o := s.final(r.ctx, n); o != nil {
		return o, nil
	}
	o, err := s.Catalog.LookupVersion(r.ctx, n.bucket, n.key, n.version)
	return o, r.missing(err)
}

// final gives an object of a write-once bucket, where all versions are null, or nil.
func (s *server) final(ctx context.Context, n objectName) *catalog.Object {
	if n.version != "" && n.version != catalog.NullVersion {
		return nil
	}
	return s.Catalog.Final(ctx, n.bucket, n.key)
}

// lookAhead is lookup, which may also have begun to read. If a quorum must be asked, the fetch begins from this
// site's copy of the catalog, which is nearly always right, and is thrown away unless they name the same version.
func (s *server) lookAhead(ctx context.Context, n objectName, choose chooser) (*catalog.Object, *reading, error) {
	if o := s.final(ctx, n); o != nil {
		return o, nil, nil
	}
	var r *reading
	var race sync.Once
	go func() {
		if guess := s.Catalog.Peek(ctx, n.bucket, n.key); guess != nil && (n.version == "" || n.version == versionOf(guess)) {
			race.Do(func() { r = s.startReading(ctx, n.bucket, guess, choose) })
		}
	}()
	o, err := s.Catalog.LookupVersion(ctx, n.bucket, n.key, n.version)
	race.Do(func() {})
	if r != nil && (err != nil || !r.object.SameRecord(o)) {
		go r.Close()
		r = nil
	}
	return o, r, err
}

// open starts to read a version. If the chooser refuses it, open returns the reading with the error, closed.
// Otherwise it calls accepted, before it waits for the first bytes.
func (s *server) open(ctx context.Context, n objectName, choose chooser, accepted func(*catalog.Object)) (*reading, error) {
	o, r, err := s.lookAhead(ctx, n, choose)
	for rereads := 0; err == nil; rereads++ {
		if r == nil {
			r = s.startReading(ctx, n.bucket, o, choose)
		}
		r.object = o // a guess does not know whether its bucket has versioning
		if !r.refused {
			accepted(o)
		}
		<-r.done
		if r.err == nil {
			return r, nil
		}
		r.Close()
		if r.refused {
			return r, r.err
		}
		// The stripes of a version that was replaced or recoded since the lookup may have been freed.
		switch o, err = s.Catalog.LookupVersion(ctx, n.bucket, n.key, n.version); {
		case err != nil:
		case o.SameRecord(r.object):
			err = r.err
		case rereads == maxRereads:
			err = errOvertaken
		}
		r = nil
	}
	return nil, err
}

// chooser reads the conditions, the range and the part number of a GET or a HEAD.
func (r *request) chooser() (chooser, error) {
	conditions, byteRange, ifRange := r.preconditions(""), r.header("Range"), r.header("If-Range")
	version := r.named().version
	for _, f := range contentHeaders(new(catalog.Headers)) {
		if !httpguts.ValidHeaderFieldValue(r.query(f.override)) {
			return nil, invalidArgument("%s has a control character, which no header can hold.", f.override)
		}
	}
	var part int
	if r.query("partNumber") != "" {
		var err error
		if part, err = r.partNumber(); err != nil {
			return nil, err
		}
		if byteRange != "" {
			return nil, s3err.GetAPIError(s3err.ErrRangeAndPartNumber)
		}
	}
	return func(o *catalog.Object) (span, error) {
		if err := conditions.check(o, version); err != nil {
			return span{}, err
		}
		if part > 0 {
			return partSpan(o, part)
		}
		// Only a tag can vouch for a range: two versions may share a date.
		if ifRange != "" && unquoted(ifRange) != o.ETag() {
			return span{length: o.Size}, nil
		}
		return rangeSpan(o.Size, byteRange)
	}, nil
}

func (s *server) getObject(r *request) error {
	choose, err := r.chooser()
	if err != nil {
		return err
	}
	found, err := s.openPromptly(r, choose)
	if found != nil {
		r.identify(found.object)
		r.describeRefusal(found.object, err)
	}
	if err != nil {
		return r.missing(err)
	}
	r.describe(found.object, found.span)
	s.describeExpiration(r, found.object)
	if found.left < found.span.length {
		r.conn.limitUnsent(unsentBytes)
	}
	r.response.SetBodyStream(s.download(r.ctx, r.bucket, found).queue(), int(found.span.length))
	return nil
}

func (s *server) headObject(r *request) error {
	choose, err := r.chooser()
	if err != nil {
		return err
	}
	o, err := s.lookup(r)
	if err != nil {
		return err
	}
	r.identify(o)
	sp, err := choose(o)
	if err != nil {
		r.describeRefusal(o, err)
		return err
	}
	r.describe(o, sp)
	s.describeExpiration(r, o)
	r.response.Header.SetContentLength(int(sp.length))
	return nil
}

func (r *request) identify(o *catalog.Object) {
	r.set("ETag", quoted(o.ETag()))
	r.set("Last-Modified", o.Date().UTC().Format(http.TimeFormat))
	if r.signed() { // others cannot read by it
		r.set(versionHeader, o.VersionID)
	}
}

// describeRefusal adds what a client needs to act on a chooser's error: how long a cache may keep the object, or its size.
func (r *request) describeRefusal(o *catalog.Object, err error) {
	switch {
	case err == errNotModified:
		r.set("Cache-Control", cmp.Or(r.query("response-cache-control"), o.Headers.CacheControl))
		r.set("Expires", cmp.Or(r.query("response-expires"), o.Headers.Expires))
	case err != nil && translate(err).StatusCode() == http.StatusRequestedRangeNotSatisfiable:
		r.set("Content-Range", "bytes */"+strconv.FormatInt(o.Size, 10))
	}
}

func (r *request) describe(o *catalog.Object, sp span) {
	r.setEncrypted(o.Encrypted())
	r.set("Accept-Ranges", "bytes")
	h := o.Headers
	h.ContentType = cmp.Or(h.ContentType, "binary/octet-stream")
	for _, f := range contentHeaders(&h) {
		r.set(f.name, cmp.Or(r.query(f.override), *f.value))
	}
	for name, value := range h.User {
		r.response.Header.Set("x-amz-meta-"+name, headerValue(value))
	}
	r.describeProperties(o)
	if r.query("partNumber") != "" && len(o.Parts) > 0 {
		r.set("x-amz-mp-parts-count", strconv.Itoa(len(o.Parts)))
	}
	if sp.partial {
		r.response.SetStatusCode(http.StatusPartialContent)
		r.set("Content-Range", contentRange(sp, o.Size))
	}
	if sp.length == o.Size && strings.EqualFold(r.header("X-Amz-Checksum-Mode"), "ENABLED") {
		r.setChecksum(o.Checksum, len(o.Parts))
		r.set("x-amz-checksum-type", checksumType(o.Checksum))
	}
}

// listAnnotations says that an object has none. The aws CLI asks if it is told to copy all properties.
func (s *server) listAnnotations(r *request) error {
	if _, err := s.lookup(r); err != nil {
		return err
	}
	return r.writeXML("ListObjectAnnotationsOutput", struct {
		Annotations     struct{}
		AnnotationCount int
	}{})
}
