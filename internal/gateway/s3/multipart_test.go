package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

type testUpload struct {
	f         *fixture
	key, id   string
	algorithm types.ChecksumAlgorithm
	parts     []types.CompletedPart
}

func (f *fixture) createUpload(key string, algorithm types.ChecksumAlgorithm, kind types.ChecksumType) *testUpload {
	out, err := f.CreateMultipartUpload(f.Context(), &sdk.CreateMultipartUploadInput{
		Bucket: new(bucket), Key: &key, ContentType: new("image/tiff"), ChecksumAlgorithm: algorithm, ChecksumType: kind,
	})
	f.must(err)
	return &testUpload{f: f, key: key, id: *out.UploadId, algorithm: algorithm}
}

func (u *testUpload) put(n int32, data []byte) {
	out, err := u.f.UploadPart(u.f.Context(), &sdk.UploadPartInput{
		Bucket: new(bucket), Key: &u.key, UploadId: &u.id, PartNumber: &n, Body: bytes.NewReader(data),
		ChecksumAlgorithm: u.algorithm,
	})
	u.f.must(err)
	u.parts = append(u.parts, types.CompletedPart{
		PartNumber: &n, ETag: out.ETag, ChecksumCRC32: out.ChecksumCRC32, ChecksumSHA256: out.ChecksumSHA256,
	})
}

func (u *testUpload) complete(change ...func(*sdk.CompleteMultipartUploadInput)) (
	*sdk.CompleteMultipartUploadOutput, error,
) {
	in := &sdk.CompleteMultipartUploadInput{
		Bucket: new(bucket), Key: &u.key, UploadId: &u.id,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: slices.Clone(u.parts)},
	}
	for _, c := range change {
		c(in)
	}
	return u.f.CompleteMultipartUpload(u.f.Context(), in)
}

func TestMultipart(t *testing.T) {
	f := start(t)
	original, first, last := random(6<<20), random(catalog.MinPartBytes), random(10)
	middle := original[3 : catalog.MinPartBytes+4]
	f.want(200, "PUT", "/original", original)
	u := f.createUpload("k", "", "")
	u.put(1, []byte("replaced"))
	u.put(9, []byte("left out"))
	u.parts = nil
	u.put(1, first)
	copied, err := f.UploadPartCopy(t.Context(), &sdk.UploadPartCopyInput{
		Bucket: new(bucket), Key: &u.key, UploadId: &u.id, PartNumber: new(int32(4)),
		CopySource: new(bucket + "/original"), CopySourceRange: new(fmt.Sprint("bytes=3-", catalog.MinPartBytes+3)),
	})
	f.must(err)
	u.parts = append(u.parts, types.CompletedPart{PartNumber: new(int32(4)), ETag: copied.CopyPartResult.ETag})
	u.put(7, last)

	var listed []int32
	for pages := sdk.NewListPartsPaginator(f, &sdk.ListPartsInput{
		Bucket: new(bucket), Key: &u.key, UploadId: &u.id, MaxParts: new(int32(3)),
	}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		f.must(err)
		for _, p := range page.Parts {
			listed = append(listed, *p.PartNumber)
		}
	}
	if !slices.Equal(listed, []int32{1, 4, 7, 9}) {
		t.Errorf("listed parts %v", listed)
	}
	f.want(404, "GET", "/k", nil)

	a, b, c := md5.Sum(first), md5.Sum(middle), md5.Sum(last)
	etag := fmt.Sprintf(`"%x-3"`, md5.Sum(slices.Concat(a[:], b[:], c[:])))
	for range 2 { // the second stands for a client that missed the first answer
		out, err := u.complete()
		if f.must(err); *out.ETag != etag {
			t.Errorf("ETag %s, want %s", *out.ETag, etag)
		}
	}
	u.parts = u.parts[:2]
	f.refused("NoSuchUpload", second(u.complete()))

	f.holds("/k", slices.Concat(first, middle, last))
	part := f.want(206, "GET", "/k?partNumber=2", nil)
	if !bytes.Equal(part.body, middle) || part.Header.Get("X-Amz-Mp-Parts-Count") != "3" ||
		part.Header.Get("Content-Type") != "image/tiff" {
		t.Errorf("part 2 came with %v", part.Header)
	}
	f.want(416, "GET", "/k?partNumber=4", nil)
}

func TestABadCompletionLeavesTheUploadAlone(t *testing.T) {
	f := start(t)
	f.want(200, "PUT", "/k", []byte("old"))
	u := f.createUpload("k", "", "")
	u.put(1, random(catalog.MinPartBytes))
	u.put(2, []byte("small"))
	u.put(3, []byte("small"))
	f.refused("EntityTooSmall", second(u.complete()))
	u.parts = u.parts[:2]
	type input = sdk.CompleteMultipartUploadInput
	for code, spoil := range map[string]func(*input){
		"InvalidPartOrder":   func(in *input) { slices.Reverse(in.MultipartUpload.Parts) },
		"InvalidPart":        func(in *input) { in.MultipartUpload.Parts[1].ETag = new(etagOf(nil)) },
		"MalformedXML":       func(in *input) { in.MultipartUpload.Parts = nil },
		"InvalidRequest":     func(in *input) { in.MpuObjectSize = new(int64(1)) },
		"PreconditionFailed": func(in *input) { in.IfNoneMatch = new("*") },
	} {
		f.refused(code, second(u.complete(spoil)))
	}
	f.holds("/k", []byte("old"))
	f.want(204, "DELETE", "/k?uploadId="+u.id, nil)
	f.want(404, "PUT", "/k?partNumber=1&uploadId="+u.id, []byte("late"))
	f.refused("NoSuchUpload", second(u.complete()))
}

func TestMultipartChecksums(t *testing.T) {
	f := start(t)
	first, last := random(catalog.MinPartBytes), random(10)
	a, b := sha256.Sum256(first), sha256.Sum256(last)
	ofSums := sha256.Sum256(slices.Concat(a[:], b[:]))
	crc := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(slices.Concat(first, last)))
	for _, c := range []struct {
		algorithm types.ChecksumAlgorithm
		kind      types.ChecksumType
		want      string
	}{
		{"SHA256", "COMPOSITE", b64.EncodeToString(ofSums[:]) + "-2"},
		{"CRC32", "FULL_OBJECT", b64.EncodeToString(crc)},
	} {
		u := f.createUpload("k", c.algorithm, c.kind)
		u.put(1, first)
		u.put(2, last)
		claim := func(value string) func(*sdk.CompleteMultipartUploadInput) {
			return func(in *sdk.CompleteMultipartUploadInput) {
				if in.ChecksumSHA256 = &value; c.algorithm == "CRC32" {
					in.ChecksumSHA256, in.ChecksumCRC32 = nil, &value
				}
			}
		}
		f.refused("BadDigest", second(u.complete(claim("AAAAAA=="))))
		f.refused("InvalidPart", second(u.complete(func(in *sdk.CompleteMultipartUploadInput) {
			in.MultipartUpload.Parts[0].ChecksumCRC32 = new("AAAAAA==")
		})))
		f.must(second(u.complete(claim(c.want))))
		h := f.want(200, "HEAD", "/k", nil, "X-Amz-Checksum-Mode", "ENABLED").Header
		if h.Get("X-Amz-Checksum-"+string(c.algorithm)) != c.want || h.Get("X-Amz-Checksum-Type") != string(c.kind) {
			t.Errorf("%s: got %v, want %s", c.algorithm, h, c.want)
		}
	}
}

func TestAChecksumThatWouldNeverBeVerifiedBeginsNoUpload(t *testing.T) {
	f := start(t)
	f.answers(root, 501, "POST /k?uploads X-Amz-Checksum-Crc32 AAAAAQ==", "POST /k?uploads X-Amz-Checksum-Algorithm CRC32 X-Amz-Checksum-Crc32 AAAAAQ==")
	f.answers(root, 400, "POST /k?uploads X-Amz-Checksum-Unknown AAAAAQ==")
	if open := f.want(200, "GET", "?uploads", nil).body; bytes.Contains(open, []byte("<Upload>")) {
		t.Errorf("got %s", open)
	}
}

// An upload may leave gaps between its part numbers. However the object's parts are numbered afterwards, the
// attributes and a GET must mean the same part by a number.
func TestAttributesAndReadsNumberThePartsAlike(t *testing.T) {
	f := start(t)
	u := f.createUpload("k", "", "")
	u.put(2, random(catalog.MinPartBytes))
	u.put(3, random(catalog.MinPartBytes+1))
	u.put(7, random(10))
	f.must(second(u.complete()))

	attributes, err := f.GetObjectAttributes(t.Context(), &sdk.GetObjectAttributesInput{
		Bucket: new(bucket), Key: new("k"), ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesObjectParts},
	})
	f.must(err)
	for _, p := range attributes.ObjectParts.Parts {
		got := f.send(f.request("GET", fmt.Sprint("/k?partNumber=", *p.PartNumber), nil))
		if got.StatusCode != 206 || int64(len(got.body)) != *p.Size {
			t.Errorf("part %d is said to have %d bytes, and a GET of it gives %s with %d", *p.PartNumber, *p.Size, got.Status, len(got.body))
		}
	}
}

// A part that was sent twice, after a timeout or as a hedge, may be committed again while the upload is being
// completed. The part that the client names is there all along, and InvalidPart would make it abort the upload.
func TestAPartThatIsSentAgainUnchangedDoesNotFailTheCompletion(t *testing.T) {
	f := start(t)
	data := random(1000)
	u := f.createUpload("k", "", "")
	u.put(1, data)

	again := f.request("PUT", "/k?partNumber=1&uploadId="+u.id, data)
	f.archive.onWrite.Store(new(func() error { // the completion's trace
		f.archive.onWrite.Store(nil)
		answer, err := f.Options().HTTPClient.Do(again)
		if err != nil {
			return err
		}
		return answer.Body.Close()
	}))
	manifest := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etagOf(data) + "</ETag></Part></CompleteMultipartUpload>"
	answer := f.send(f.request("POST", "/k?uploadId="+u.id, []byte(manifest)))
	if answer.StatusCode == 503 { // which an SDK retries
		answer = f.send(f.request("POST", "/k?uploadId="+u.id, []byte(manifest)))
	}
	if answer.StatusCode != 200 {
		t.Fatalf("a correct completion got %s %s", answer.Status, answer.code)
	}
	f.holds("/k", data)
}

func TestAPartThatChangesDuringTheCompletionFailsIt(t *testing.T) {
	f := start(t)
	u := f.createUpload("k", "", "")
	u.put(1, []byte("named"))
	again := func(text string) func() *http.Request {
		return func() *http.Request { return f.request("PUT", "/k?partNumber=1&uploadId="+u.id, []byte(text)) }
	}
	f.meanwhile(1+maxRereads, again("named"))
	f.refused("SlowDown", second(u.complete()))
	f.meanwhile(1, again("other"))
	f.refused("InvalidPart", second(u.complete()))
	f.want(404, "GET", "/k", nil)
}

func TestARepeatedCompletionThatIsOvertakenIsToldThatTheUploadHasEnded(t *testing.T) {
	f := start(t)
	u := f.createUpload("k", "", "")
	u.put(1, []byte("part"))
	f.must(second(u.complete()))
	f.must(second(u.complete()))
	f.must(f.catalog.Delete(t.Context(), bucket, "k", catalog.Condition{}))
	f.refused("NoSuchUpload", second(u.complete()))
}

// straying is an Archive whose writes may each have left a second copy.
type straying struct{ Archive }

func (s straying) Write(ctx context.Context, g stripe.Group, l stripe.Label, body io.Reader, size int64) (stripe.Written, error) {
	w, err := s.Archive.Write(ctx, g, l, body, size)
	w.Stray = true
	return w, err
}

func TestAPartWithAStrayCopyIsAcknowledgedOrInDoubt(t *testing.T) {
	f := start(t, func(o *Options) { o.Archive = straying{o.Archive} })
	upload := "/k?uploadId=" + f.beginUpload(root, "k")
	f.want(200, "PUT", upload+"&partNumber=1", []byte("first"))
	f.archive.onWrite.Store(new(func() error {
		f.answers(root, 204, "DELETE "+upload)
		return nil
	}))
	if r := f.want(503, "PUT", upload+"&partNumber=1", []byte("second")); r.code != "ServiceUnavailable" {
		t.Errorf("got %s", r.code)
	}
}

// telling is an Archive that gives out each write's context.
type telling struct {
	Archive
	contexts chan context.Context
}

func (a telling) Write(ctx context.Context, g stripe.Group, l stripe.Label, body io.Reader, size int64) (stripe.Written, error) {
	a.contexts <- ctx
	return a.Archive.Write(ctx, g, l, body, size)
}

func TestAWritesContextEndsWithItsRequest(t *testing.T) {
	contexts := make(chan context.Context, 1)
	f := start(t, func(o *Options) { o.Archive = telling{o.Archive, contexts} })
	f.want(200, "PUT", "/k?partNumber=1&uploadId="+f.beginUpload(root, "k"), []byte("part"))
	if (<-contexts).Err() == nil {
		t.Error("the write still counts as under way")
	}
}
