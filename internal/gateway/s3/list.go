package s3

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"net/url"
	"strings"
	"unicode/utf8"

	"github.com/regrow-archive/regrow/internal/catalog"
)

const (
	maxPage      = 1000
	storageClass = "STANDARD"
)

// listHead is what all listings of keys say.
type listHead struct {
	Prefix         keyText
	Delimiter      keyText `xml:",omitempty"`
	EncodingType   string  `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []commonPrefix
}

type commonPrefix struct{ Prefix keyText }

// keyText is a key, or part of one, in an answer. A character that XML 1.0 cannot hold is written by its number, as S3 does.
// The client's parser then reads it or fails. encoding/xml would put U+FFFD in its place, which names another key.
type keyText string

func (k keyText) MarshalXML(e *xml.Encoder, start xml.StartElement) error {
	var escaped struct {
		Text []byte `xml:",innerxml"`
	}
	var text bytes.Buffer
	for rest := string(k); rest != ""; {
		at := strings.IndexFunc(rest, beyondXML)
		if at < 0 {
			xml.EscapeText(&text, []byte(rest))
			break
		}
		c, size := utf8.DecodeRuneInString(rest[at:])
		xml.EscapeText(&text, []byte(rest[:at]))
		fmt.Fprintf(&text, "&#x%x;", c)
		rest = rest[at+size:]
	}
	escaped.Text = text.Bytes()
	return e.EncodeElement(escaped, start)
}

func beyondXML(c rune) bool {
	return c < ' ' && c != '\t' && c != '\n' && c != '\r' || c == 0xfffe || c == 0xffff
}

// echo is for a key that the client has just named, in an answer that has no encoding. If XML cannot hold it, it is left out.
func echo(key string) keyText {
	if strings.ContainsFunc(key, beyondXML) {
		return ""
	}
	return keyText(key)
}

// encode gives a key in the encoding that the client asked for, since XML cannot hold every character.
func (h *listHead) encode(key string) keyText {
	if h.EncodingType == "" {
		return keyText(key)
	}
	return keyText(urlEncoding.Replace(url.QueryEscape(key)))
}

var urlEncoding = strings.NewReplacer("+", "%20", "%2F", "/")

// page is a page of keys or uploads, ready to be told.
type page[T any] struct {
	*catalog.Page[T]
	head  listHead
	limit int
}

// fetchPage completes q from the request, and runs it.
func fetchPage[T any](s *server, r *request, limitParam string, q catalog.Query,
	list func(context.Context, string, catalog.Query) (*catalog.Page[T], error),
) (p page[T], err error) {
	if err := s.roomForListing(); err != nil {
		return p, err
	}
	q.Prefix, q.Delimiter = r.query("prefix"), r.query("delimiter")
	if q.Limit, err = r.count(limitParam, maxPage); err != nil {
		return p, err
	}
	h := listHead{EncodingType: r.query("encoding-type")}
	if h.EncodingType != "" && h.EncodingType != "url" {
		return p, invalidArgument("encoding-type can only be url.")
	}
	if h.EncodingType == "" && !utf8.ValidString(q.Delimiter) { // it would cut keys inside a character
		return p, invalidArgument("A delimiter that is not UTF-8 needs encoding-type=url.")
	}
	found := &catalog.Page[T]{}
	if q.Limit == 0 {
		_, err = s.Catalog.Bucket(r.ctx, r.bucket)
	} else {
		found, err = list(r.ctx, r.bucket, q)
	}
	if err != nil {
		return p, err
	}
	if !r.signed() && len(found.Entries)+len(found.Prefixes) > 0 && !r.permitsListing(catalog.ListBucket) { // it may learn only that a folder is absent
		return p, errAccessDenied
	}
	h.Prefix, h.Delimiter, h.IsTruncated = h.encode(q.Prefix), h.encode(q.Delimiter), found.Truncated
	for _, prefix := range found.Prefixes {
		h.CommonPrefixes = append(h.CommonPrefixes, commonPrefix{h.encode(prefix)})
	}
	if !found.Truncated {
		found.Next, found.NextUpload, found.NextVersion = "", "", ""
	}
	return page[T]{found, h, q.Limit}, nil
}

type objectEntry struct {
	Key                             keyText
	LastModified, ETag              string
	ChecksumAlgorithm, ChecksumType string `xml:",omitempty"`
	Size                            int64
	StorageClass                    string
	Owner                           *owner
}

func newObjectEntry(key keyText, o *catalog.Object, owner *owner) objectEntry {
	return objectEntry{
		Key: key, LastModified: xmlTime(o.Date()), ETag: quoted(o.ETag()),
		ChecksumAlgorithm: o.Checksum.Algorithm, ChecksumType: checksumType(o.Checksum),
		Size: o.Size, StorageClass: storageClass, Owner: owner,
	}
}

func objectEntries(p page[*catalog.Object], owner *owner) []objectEntry {
	entries := make([]objectEntry, len(p.Entries))
	for i, o := range p.Entries {
		entries[i] = newObjectEntry(p.head.encode(o.Key), o, owner)
	}
	return entries
}

func (s *server) listObjects(r *request) error {
	after := r.query("marker")
	p, err := fetchPage(s, r, "max-keys", catalog.Query{After: after}, s.Catalog.List)
	if err != nil {
		return err
	}
	// Some clients decode this one and ask for the next page by it, and others do not decode it. Both can read most as they are.
	if prefix := r.query("prefix"); utf8.ValidString(prefix) && !strings.ContainsAny(prefix, "+%") {
		p.head.Prefix = cmp.Or(echo(prefix), p.head.Prefix)
	}
	return r.writeXML("ListBucketResult", struct {
		Name string
		listHead
		Marker     keyText
		NextMarker keyText `xml:",omitempty"`
		MaxKeys    int
		Contents   []objectEntry
	}{r.bucket, p.head, p.head.encode(after), p.head.encode(p.Next), p.limit, objectEntries(p, theOwner)})
}

func (s *server) listObjectsV2(r *request) error {
	if r.query("list-type") != "2" {
		return invalidArgument("list-type can only be 2.")
	}
	after, token := r.query("start-after"), r.query("continuation-token")
	resume, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		return invalidArgument("The continuation token is not one of ours.")
	}
	p, err := fetchPage(s, r, "max-keys", catalog.Query{After: max(after, string(resume))}, s.Catalog.List)
	if err != nil {
		return err
	}
	result := struct {
		Name string
		listHead
		ContinuationToken     *string
		StartAfter            keyText `xml:",omitempty"`
		NextContinuationToken string  `xml:",omitempty"`
		KeyCount, MaxKeys     int
		Contents              []objectEntry
	}{
		Name: r.bucket, listHead: p.head, StartAfter: p.head.encode(after),
		NextContinuationToken: base64.RawURLEncoding.EncodeToString([]byte(p.Next)),
		KeyCount:              len(p.Entries) + len(p.Prefixes), MaxKeys: p.limit,
	}
	if r.hasQuery("continuation-token") {
		result.ContinuationToken = &token
	}
	var owner *owner
	if strings.EqualFold(r.query("fetch-owner"), "true") {
		owner = theOwner
	}
	result.Contents = objectEntries(p, owner)
	return r.writeXML("ListBucketResult", result)
}

// uploadEntry is what both listings of an upload say about it.
type uploadEntry struct {
	Key                             keyText `xml:",omitempty"`
	UploadId, Initiated             string
	Initiator, Owner                *owner
	StorageClass                    string
	ChecksumAlgorithm, ChecksumType string `xml:",omitempty"`
}

func newUploadEntry(key keyText, u *catalog.Upload) uploadEntry {
	return uploadEntry{
		key, u.ID, xmlTime(u.Started), theOwner, theOwner, storageClass, u.Checksum.Algorithm, checksumType(u.Checksum),
	}
}

func (s *server) listUploads(r *request) error {
	q := catalog.Query{After: r.query("key-marker")}
	if q.After != "" {
		q.AfterUpload = r.query("upload-id-marker")
	}
	p, err := fetchPage(s, r, "max-uploads", q, s.Catalog.ListUploads)
	if err != nil {
		return err
	}
	entries := make([]uploadEntry, len(p.Entries))
	for i, u := range p.Entries {
		entries[i] = newUploadEntry(p.head.encode(u.Key), u)
	}
	return r.writeXML("ListMultipartUploadsResult", struct {
		Bucket string
		listHead
		KeyMarker          keyText
		UploadIdMarker     string
		NextKeyMarker      keyText
		NextUploadIdMarker string
		MaxUploads         int
		Upload             []uploadEntry
	}{r.bucket, p.head, p.head.encode(q.After), q.AfterUpload, p.head.encode(p.Next), p.NextUpload, p.limit, entries})
}
