package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"
	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

const (
	maxWriteBytes    = 5 << 30 // of one PUT, copy or part
	maxMetadataBytes = 2 << 10 // of user metadata, and as much again of content headers
	unknownSize      = -1
)

// stored is bytes that are durable, and that the catalog does not know yet.
type stored struct {
	size     int64
	md5      [md5.Size]byte
	crc      catalog.CRC
	checksum catalog.Checksum
	extents  []stripe.Extent
	label    stripe.Label // that they were written under, which may be an earlier try's
}

// draft is the outcome of a write to the archive. It must be published or given up, even after an error.
type draft struct {
	stored
	written stripe.Written
	err     error
	done    context.CancelFunc // ends the write's context, if it had one
}

// content is the bytes of an object or a part: a request's body, or a copy's source.
type content struct {
	size  int64
	write func(stripe.Label) draft
}

func (s *server) contentOf(ctx context.Context, body *checked, size int64) content {
	return content{size, func(label stripe.Label) draft { return s.write(ctx, label, body, size) }}
}

func (s *server) write(ctx context.Context, label stripe.Label, body *checked, size int64) draft {
	label.Sum = body.algorithm
	// The stripes cannot be buried until this ends, and ctx may last as long as the client's connection.
	writing, done := context.WithCancel(ctx)
	w, err := s.Archive.Write(writing, s.Catalog.Group(label.Bucket, label.Key), label, body, size)
	sum, checksum := body.finish()
	if size == unknownSize {
		size = body.size
	}
	var written int64
	for _, e := range w.Extents {
		written += int64(e.Length)
	}
	if err == nil && (body.err != io.EOF || written != size) {
		err = fmt.Errorf("the archive took %d of %d bytes, and left the body at %w", written, size, body.err)
	}
	return draft{stored{size, sum, body.crc, checksum, w.Extents, label}, w, err, done}
}

// store writes content to the archive and publishes it, or leaves nothing behind.
func (s *server) store(ctx context.Context, label stripe.Label, c content, publish func(stored) error) error {
	d := c.write(label)
	if d.done != nil {
		defer d.done()
	}
	err := cmp.Or(d.err, ctx.Err())
	if err == nil {
		err = publish(d.stored)
	}
	if err == nil || len(d.extents) == 0 {
		return err
	}
	if ctx.Err() != nil && !inDoubt(err) && !isRefusal(err) {
		err = ctx.Err()
	}
	return s.giveUp(d.label, d.written, err)
}

// giveUp releases a write that has failed and may be whole, and gives the error for its client. A restore may take such a write
// for an object unless it has been released and refused in the catalog, so only then may the client hear that it will never take effect.
func (s *server) giveUp(label stripe.Label, w stripe.Written, cause error) error {
	if w.Stray {
		cause = fmt.Errorf("%w: the write failed (%v), but another gateway may have stored it too", catalog.ErrUnknown, cause)
	}
	extents := w.Extents
	if !isRefusal(cause) {
		go s.Catalog.GiveUp(s.ctx, extents) // the healers' audit finds what this misses
		return unrecorded{cause}
	}
	var both errgroup.Group
	both.Go(func() error { return s.Catalog.Refuse(s.ctx, label) })
	both.Go(func() error { return s.Catalog.GiveUp(s.ctx, extents) })
	if err := both.Wait(); err != nil {
		return fmt.Errorf("%w: the write was refused (%v), but that could not be recorded: %v", catalog.ErrUnknown, cause, err)
	}
	return cause
}

// unrecorded is the error of a write that a restore may yet make current.
type unrecorded struct{ error }

func (u unrecorded) Unwrap() error { return u.error }

// inDoubt says that a change may still take effect, so that no refusal may be put in the place of its error.
func inDoubt(err error) bool {
	_, is := errors.AsType[unrecorded](err)
	return is || errors.Is(err, catalog.ErrUnknown)
}

// isRefusal says that an error's answer promises that nothing has changed. A request that was given up gets SlowDown or 499.
func isRefusal(err error) bool {
	told := translate(err).BaseError()
	return told.HTTPStatusCode < http.StatusInternalServerError || told.HTTPStatusCode == http.StatusInsufficientStorage ||
		told.Code == "SlowDown" || errors.Is(err, context.Canceled) && !inDoubt(err)
}

// storeObject makes a body the new version of the request's key.
func (s *server) storeObject(r *request, p catalog.Properties, a *catalog.Admission, c content) (*catalog.Object, error) {
	if err := s.checkRoom(r, a.Quota, c.size); err != nil {
		return nil, err
	}
	o := &catalog.Object{Key: r.key, Headers: p.Headers, Tags: p.Tags, Lock: p.Lock}
	label := stripe.Label{Bucket: r.bucket, Key: r.key, Meta: a.Meta(p).Encode(), Life: a.Life, IfMatch: a.Condition.Matches()}
	return o, s.store(r.ctx, label, c, func(b stored) error {
		o.Size, o.MD5, o.Checksum, o.Extents = b.size, b.md5, b.checksum, b.extents
		o.CRC = b.crc
		if !bytes.Equal(b.label.Meta, label.Meta) {
			a.Adopt(b.label.Meta)
			label.Meta = b.label.Meta
		}
		commit := func() error { return a.Commit(r.commit, o) }
		if o.Size == 0 {
			return s.storeTrace(r.ctx, label, o, nil, commit)
		}
		return commit()
	})
}

// storeTrace publishes an object that could not be recovered from its own stripes alone.
func (s *server) storeTrace(
	ctx context.Context, label stripe.Label, o *catalog.Object, chosen []catalog.Part, publish func() error,
) error {
	trace := catalog.EncodeTrace(o, chosen)
	body, err := newChecked(bytes.NewReader(trace), claim{})
	if err != nil {
		return err
	}
	label.Part = catalog.TracePart
	if !catalog.PartsEncrypted(chosen) {
		label.Framing = stripe.Authenticated
	}
	return s.store(ctx, label, s.contentOf(ctx, body, int64(len(trace))), func(b stored) error {
		o.Trace = b.extents
		return publish()
	})
}

// admit reads what a write says about its object, and refuses early what the commit would refuse.
func (s *server) admit(r *request) (p catalog.Properties, a *catalog.Admission, err error) {
	if err = s.checkEncryption(r); err != nil {
		return p, nil, err
	} else if p.Headers, err = r.objectHeaders(); err != nil {
		return p, nil, err
	} else if p.Tags, err = r.headerTags(); err != nil {
		return p, nil, err
	} else if p.Lock, err = r.headerLock(); err != nil {
		return p, nil, err
	}
	c, err := s.condition(r)
	if err != nil {
		return p, nil, err
	}
	p.Imported = c.Import.Imported
	if a, err = s.Catalog.Admit(r.ctx, r.bucket, r.key, c); err != nil {
		return p, nil, err
	}
	return p, a, a.Allows(r.ctx, p)
}

func (s *server) putObject(r *request) error {
	if err := r.checkLength(); err != nil {
		return err
	}
	claim, err := r.claim()
	if err != nil {
		return err
	}
	body, err := r.checkedBody(claim)
	if err != nil {
		return err
	}
	asked, admission, err := s.admit(r)
	if err != nil {
		return err
	}
	o, err := s.storeObject(r, asked, admission, s.contentOf(r.ctx, body, r.body.size))
	if err == nil {
		s.describeWritten(r, o)
	}
	return err
}

func (s *server) describeWritten(r *request, o *catalog.Object) {
	r.set("ETag", quoted(o.ETag()))
	r.set(versionHeader, writtenVersion(o.VersionID))
	r.setEncrypted(o.Encrypted())
	s.describeExpiration(r, o)
	r.setChecksum(o.Checksum, 0)
	r.set("x-amz-checksum-type", checksumType(o.Checksum))
}

type contentHeader struct {
	name, override string // the header, and the query parameter that replaces it in a GET
	value          *string
}

func contentHeaders(h *catalog.Headers) [6]contentHeader {
	return [...]contentHeader{
		{"Content-Type", "response-content-type", &h.ContentType},
		{"Content-Encoding", "response-content-encoding", &h.ContentEncoding},
		{"Content-Disposition", "response-content-disposition", &h.ContentDisposition},
		{"Content-Language", "response-content-language", &h.ContentLanguage},
		{"Cache-Control", "response-cache-control", &h.CacheControl},
		{"Expires", "response-expires", &h.Expires},
	}
}

// objectHeaders reads the headers that are kept with an object.
func (r *request) objectHeaders() (h catalog.Headers, err error) {
	size := 0
	for _, f := range contentHeaders(&h) {
		*f.value = r.header(f.name)
		size += len(*f.value)
		if size > maxMetadataBytes {
			return h, s3err.GetMetadataTooLargeErr(size, maxMetadataBytes)
		}
		if !utf8.ValidString(*f.value) || !httpguts.ValidHeaderFieldValue(*f.value) { // a link's parameter has passed no parser of headers
			return h, invalidArgument("%s must be in UTF-8, with no control characters.", f.name)
		}
	}
	// aws-chunked describes the request, not the object.
	encodings := slices.DeleteFunc(strings.Split(h.ContentEncoding, ","), func(e string) bool {
		return strings.TrimSpace(e) == "aws-chunked"
	})
	h.ContentEncoding = strings.TrimSpace(strings.Join(encodings, ","))

	h.User, err = r.userMetadata()
	return h, err
}

func (r *request) userMetadata() (map[string]string, error) {
	user, size := map[string]string{}, 0
	for header, value := range r.http.Request.Header.All() {
		name, ok := strings.CutPrefix(strings.ToLower(string(header)), "x-amz-meta-")
		if !ok {
			continue
		}
		size += len(name) + len(value)
		if size > maxMetadataBytes {
			return nil, s3err.GetMetadataTooLargeErr(size, maxMetadataBytes)
		}
		if !httpguts.ValidHeaderFieldName(name) || !utf8.Valid(value) || !httpguts.ValidHeaderFieldValue(string(value)) {
			return nil, invalidArgument("x-amz-meta-%s must be a valid header, in UTF-8.", name)
		}
		user[name] = string(value)
	}
	return user, nil
}

// source is what x-amz-copy-source names.
func (r *request) source() (objectName, error) {
	path, version, hasVersion := strings.Cut(r.header("X-Amz-Copy-Source"), "?versionId=")
	path, err := url.QueryUnescape(path) // S3 takes a plus for a space here
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	switch {
	case err != nil || key == "" || checkNames(bucket, key) != nil:
		return objectName{}, invalidArgument("x-amz-copy-source must be a URL-encoded bucket/key.")
	case hasVersion && version == "": // an id that was lost must not stand for the current version
		return objectName{}, errVersionID
	case r.hasBody():
		return objectName{}, s3err.GetAPIError(s3err.ErrNonEmptyRequestBody)
	}
	r.copied = bucket + "/" + key
	if !r.mayRead(objectName{bucket, key, version}) {
		return objectName{}, errAccessDenied
	}
	return objectName{bucket, key, version}, checkVersion(version)
}

type copyResult struct {
	ETag, LastModified string
	Checksum           *element
	ChecksumType       string `xml:",omitempty"`
}

func (s *server) copyObject(r *request) error {
	from, err := r.source()
	if err != nil {
		return err
	}
	claim, err := r.claim()
	if err != nil {
		return err
	}
	directive := cmp.Or(r.header("X-Amz-Metadata-Directive"), "COPY")
	tagDirective := strings.ToUpper(cmp.Or(r.header("X-Amz-Tagging-Directive"), "COPY"))
	keep := kept{headers: directive == "COPY", tags: tagDirective == "COPY"}
	switch {
	case !keep.tags && tagDirective != "REPLACE":
		return invalidArgument("x-amz-tagging-directive must be COPY or REPLACE.")
	case keep.tags && r.header("X-Amz-Tagging") != "" && !r.hasHeader("X-Amz-Tagging-Directive"):
		return invalidArgument("A copy takes x-amz-tagging only with x-amz-tagging-directive: REPLACE.")
	case directive != "COPY" && directive != "REPLACE":
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgMetadataDirective, directive)
	case keep.headers && keep.tags && claim.algorithm == "" && r.header(encryptionHeader) == "" && from == r.named():
		return s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	case r.header("X-Amz-Copy-Source-Range") != "":
		return invalidArgument("Only a part can be copied from a range.")
	}
	for range 1 + maxRereads {
		o, err := s.copyOnce(r, from, keep, claim)
		if errors.Is(err, catalog.ErrReplaced) {
			continue
		} else if err != nil {
			return err
		}
		r.set(versionHeader, writtenVersion(o.VersionID))
		r.setEncrypted(o.Encrypted())
		s.describeExpiration(r, o)
		return r.writeXML("CopyObjectResult", copyResult{
			quoted(o.ETag()), xmlTime(o.Modified), checksumElement(o.Checksum, len(o.Parts)), checksumType(o.Checksum),
		})
	}
	return errOvertaken
}

// copiesInPlace says whether a copy's source is whatever its own key now holds. A null version that is current counts,
// since a write may put other bytes under that id.
func (s *server) copiesInPlace(r *request, from objectName) (bool, error) {
	if from != (objectName{r.bucket, r.key, catalog.NullVersion}) {
		return from == r.named(), nil
	}
	newest, err := s.Catalog.Lookup(r.ctx, r.bucket, r.key)
	if deleted, ok := errors.AsType[*catalog.MarkerError](err); ok {
		newest, err = deleted.Marker, nil
	}
	return err == nil && versionOf(newest) == catalog.NullVersion, err
}

// kept says which of its source's properties a copy takes over. As in S3, the lock is never one.
type kept struct{ headers, tags bool }

// copyOnce gives ErrReplaced if a copy onto its own key would undo a change that was made meanwhile, or its source has just been replaced.
func (s *server) copyOnce(r *request, from objectName, keep kept, checksum claim) (*catalog.Object, error) {
	p, admission, err := s.admit(r)
	if err != nil {
		return nil, err
	}
	original, err := s.findOriginal(r, from, "")
	if err != nil {
		return nil, err
	}
	if inPlace, err := s.copiesInPlace(r, from); err != nil {
		return nil, err
	} else if inPlace {
		admission.Condition.Still = original.object
	}
	was := original.object
	admission.IsCopy = true
	if keep.headers {
		p.Headers = was.Headers.Own()
	}
	if keep.tags {
		if len(was.Tags) > 0 && !(r.permitsOn("s3:GetObjectTagging", from) && r.permitsOn("s3:PutObjectTagging", r.named())) {
			return nil, refusal(http.StatusForbidden, "AccessDenied", "The source has tags, and to copy those the policy must allow "+
				"s3:GetObjectTagging and s3:PutObjectTagging. With x-amz-tagging-directive: REPLACE they are left out.")
		}
		p.Tags = was.Tags
	}
	checksum.algorithm = cmp.Or(checksum.algorithm, was.Checksum.Algorithm)
	// A copy that changes nothing is a request to write the bytes anew, in today's format and under today's keys.
	sameBytes := checksum == claim{algorithm: was.Checksum.Algorithm} && (was.Encrypted() || r.header(encryptionHeader) == "")
	restamps := admission.MayRestamp() && sameBytes && !p.DescribeAlike(was)
	s.keepWriteAlive(r, admission.VersionID, admission.Foreseen(r.key, was.Size, p.Tags), restamps && was.Encrypted() || !restamps && s.Encrypts)
	if restamps {
		return s.restamp(r, admission, p)
	}
	return s.storeObject(r, p, admission, s.copyOf(r, original, checksum))
}

// restamp is a copy onto its own key that moves no data.
func (s *server) restamp(r *request, a *catalog.Admission, p catalog.Properties) (*catalog.Object, error) {
	if err := s.checkLogRoom(r, true); err != nil {
		return nil, err
	}
	return a.Restamp(r.commit, p)
}
