package s3

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/gateway/checksum"
)

var b64 = base64.StdEncoding

// claim is the x-amz-checksum that is to be taken of some bytes. The zero value takes none.
type claim struct {
	algorithm string
	value     string // in base64; empty if it comes in a trailer or is only to be computed
	trailer   bool
}

// claim reads what the request says about its own body.
func (r *request) claim() (c claim, err error) {
	values, err := utils.ParseCalculatedChecksumHeaders(r.fiber)
	if err != nil {
		return c, err
	}
	trailer := strings.TrimPrefix(strings.ToLower(r.header("X-Amz-Trailer")), "x-amz-checksum-")
	c.trailer = trailer != ""
	names := []string{trailer, r.header("X-Amz-Sdk-Checksum-Algorithm"), r.header("X-Amz-Checksum-Algorithm")}
	for algorithm, value := range values { // at most one
		if c.trailer || value == "" {
			return c, s3err.GetInvalidChecksumHeaderErr("x-amz-checksum-" + strings.ToLower(string(algorithm)))
		}
		c.value, names = value, append(names, string(algorithm))
	}
	c.algorithm = strings.ToUpper(cmp.Or(names...))
	if slices.ContainsFunc(names, func(n string) bool { return n != "" && !strings.EqualFold(n, c.algorithm) }) {
		return c, s3err.GetAPIError(s3err.ErrMultipleChecksumHeaders)
	}
	return c, utils.IsChecksumAlgorithmValid(types.ChecksumAlgorithm(c.algorithm))
}

// checked takes the MD5 and the claimed checksum of what it passes on, and ends in an error if either is wrong.
type checked struct {
	source    io.Reader
	md5       sideHash
	crc       catalog.CRC
	size      int64 // so far
	wantMD5   []byte
	algorithm string
	checksum  func() string // valid after io.EOF
	err       error
	yield     func() // optional
}

func newChecked(source io.Reader, c claim) (*checked, error) {
	k := &checked{source: source, md5: sideHash{hash: md5.New()}, algorithm: c.algorithm}
	if d, ok := source.(*download); ok {
		k.yield = d.yield
	}
	if c.algorithm != "" && !c.trailer {
		hashed, err := utils.NewHashReader(source, c.value, utils.HashType(strings.ToLower(c.algorithm)))
		if err != nil {
			return nil, err
		}
		k.source, k.checksum = hashed, hashed.Sum
	}
	return k, nil
}

// checkedBody is the request's body, which must match its Content-MD5 and the claim.
func (r *request) checkedBody(c claim) (*checked, error) { return r.checked(&r.body, c) }

func (r *request) checked(body io.Reader, c claim) (*checked, error) {
	k, err := newChecked(body, c)
	if err != nil {
		return nil, err
	}
	if c.trailer {
		k.checksum = r.body.decoder.(middlewares.ChecksumReader).Checksum // which the decoder verifies
	}
	if text := r.header("Content-Md5"); r.hasHeader("Content-Md5") {
		if k.wantMD5, err = b64.DecodeString(text); err != nil || len(k.wantMD5) != md5.Size {
			return nil, s3err.GetInvalidDigestErr(text)
		}
	}
	return k, nil
}

func (k *checked) Read(p []byte) (n int, _ error) {
	if k.err != nil {
		return 0, k.err
	}
	n, k.err = k.source.Read(p)
	k.md5.write(p[:n])
	k.size += int64(n)
	k.crc = k.crc.With(p[:n])
	if k.err == io.EOF && k.wantMD5 != nil {
		if got := k.md5.sum(); !bytes.Equal(got, k.wantMD5) {
			k.err = s3err.GetBadDigestErr(b64.EncodeToString(got), b64.EncodeToString(k.wantMD5))
		}
	}
	return n, k.err
}

// Yield has the source of a copy give back its memory, until the next Read.
func (k *checked) Yield() {
	if k.yield != nil {
		k.yield()
	}
}

// finish must be called once reading has stopped. Its results mean something only after io.EOF.
func (k *checked) finish() (sum [md5.Size]byte, checksum catalog.Checksum) {
	if k.checksum != nil {
		checksum.Algorithm = k.algorithm
		checksum.Value, _ = b64.DecodeString(k.checksum())
	}
	return [md5.Size]byte(k.md5.sum()), checksum
}

// joinChecksums gives a multipart object's checksum, of the kind that its upload asked for.
func joinChecksums(kind catalog.Checksum, parts []catalog.Part) (catalog.Checksum, error) {
	if kind.Algorithm == "" {
		return kind, nil
	}
	if kind.Composite {
		joined, err := checksum.NewSummer(kind.Algorithm)
		if err != nil {
			return kind, err
		}
		for _, p := range parts {
			joined.Add(p.Checksum.Value)
		}
		kind.Value = joined.Checksum().Value
		return kind, nil
	}
	var err error
	crc := b64.EncodeToString(parts[0].Checksum.Value)
	for _, p := range parts[1:] {
		next := b64.EncodeToString(p.Checksum.Value)
		if crc, err = utils.AddCRCChecksum(types.ChecksumAlgorithm(kind.Algorithm), crc, next, p.Size); err != nil {
			return kind, err
		}
	}
	kind.Value, err = b64.DecodeString(crc)
	return kind, err
}

func checksumText(c catalog.Checksum, parts int) string {
	if c.Composite {
		return b64.EncodeToString(c.Value) + "-" + strconv.Itoa(parts)
	}
	return b64.EncodeToString(c.Value)
}

func checksumType(c catalog.Checksum) string {
	switch {
	case c.Algorithm == "":
		return ""
	case c.Composite:
		return string(types.ChecksumTypeComposite)
	}
	return string(types.ChecksumTypeFullObject)
}

func (r *request) setChecksum(c catalog.Checksum, parts int) {
	r.set("x-amz-checksum-"+strings.ToLower(c.Algorithm), checksumText(c, parts))
}

// element is an XML element whose name varies, as in ChecksumCRC32 and ChecksumSHA256.
type element struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

func checksumElement(c catalog.Checksum, parts int) *element {
	if c.Algorithm == "" {
		return nil
	}
	return &element{xml.Name{Local: "Checksum" + c.Algorithm}, checksumText(c, parts)}
}
