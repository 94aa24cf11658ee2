package s3

import (
	"strings"

	"cmp"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3response"

	"github.com/regrow-archive/regrow/internal/catalog"
)

type objectAttributes struct {
	ETag         string `xml:",omitempty"`
	Checksum     *checksumAttribute
	ObjectParts  *partsAttribute
	StorageClass string `xml:",omitempty"`
	ObjectSize   *int64
}

type checksumAttribute struct {
	Checksum     *element
	ChecksumType string
}

type partsAttribute struct {
	PartsCount, PartNumberMarker, NextPartNumberMarker, MaxParts int
	IsTruncated                                                  bool
	Part                                                         []partAttribute
}

// partAttribute has no checksum: the catalog keeps only the whole object's.
type partAttribute struct {
	PartNumber int
	Size       int64
}

func (s *server) getAttributes(r *request) error {
	const list = "X-Amz-Object-Attributes"
	r.http.Request.Header.Set(list, strings.Join(strings.Fields(r.header(list)), "")) // versitygw allows no space after a comma
	wanted, err := utils.ParseObjectAttributes(r.fiber)
	if err != nil {
		return err
	}
	o, err := s.lookup(r)
	if err != nil {
		return err
	}
	r.identify(o)
	if err := r.preconditions("").check(o, r.named().version); err != nil {
		return err
	}
	r.response.Header.Del("ETag") // by which clients tell a server that has answered a plain GET
	var a objectAttributes
	for name := range wanted {
		switch {
		case name == s3response.ObjectAttributesEtag:
			a.ETag = o.ETag()
		case name == s3response.ObjectAttributesObjectSize:
			a.ObjectSize = &o.Size
		case name == s3response.ObjectAttributesStorageClass:
			a.StorageClass = storageClass
		case name == s3response.ObjectAttributesChecksum && o.Checksum.Algorithm != "":
			bare := o.Checksum
			bare.Composite = false // here S3 gives the number of parts in a field of its own
			a.Checksum = &checksumAttribute{checksumElement(bare, 0), checksumType(o.Checksum)}
		case name == s3response.ObjectAttributesObjectParts && len(o.Parts) > 0:
			if a.ObjectParts, err = r.pageOfParts(o.Parts); err != nil {
				return err
			}
		}
	}
	return r.writeXML("GetObjectAttributesResponse", a)
}

func (r *request) pageOfParts(parts []catalog.PartSize) (*partsAttribute, error) {
	limit, badLimit := parseCount("x-amz-max-parts", r.header("X-Amz-Max-Parts"), maxPage)
	after, badMarker := parseCount("x-amz-part-number-marker", cmp.Or(r.header("X-Amz-Part-Number-Marker"), "0"), catalog.MaxParts)
	page := &partsAttribute{PartsCount: len(parts), PartNumberMarker: after, NextPartNumberMarker: after, MaxParts: limit}
	for i, p := range parts {
		switch number := i + 1; { // as partSpan counts, whatever gaps the upload left
		case number <= after:
		case len(page.Part) == limit:
			page.IsTruncated = limit > 0
		default:
			page.Part, page.NextPartNumberMarker = append(page.Part, partAttribute{number, p.Size}), number
		}
	}
	return page, cmp.Or(badLimit, badMarker)
}
