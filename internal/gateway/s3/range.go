package s3

import (
	"fmt"
	"math"
	"regexp"
	"strconv"

	"github.com/versity/versitygw/s3err"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// span is the bytes of an object that are wanted.
type span struct {
	offset, length int64
	partial        bool
	open           bool // it is a range up to the object's end
}

// A client that seeks in a file asks for an open range, and hangs up when it has enough. So that is fetched in steps, each of
// which begins once the client has taken the last. Any other client has said how much it wants. See journal/open-ranges.md.
const (
	firstStep = 2 << 20
	// The rest comes at once after so much, since a stripe is cheapest to read whole. A shorter range is not cut up either:
	// the aws CLI ends each download with one.
	steppedBytes = 8 << 20
	// unsentBytes keeps the kernel from taking megabytes on a client's behalf, which would begin the next steps.
	unsentBytes = 128 << 10
)

// step is how much of the span to fetch, for a client that has taken so many bytes before it.
func (sp span) step(taken int64) int64 {
	if !sp.open || taken >= steppedBytes || taken+sp.length <= steppedBytes {
		return sp.length
	}
	return min(max(firstStep, taken), sp.length)
}

var oneRange = regexp.MustCompile(`(?i)^bytes\s*=[\s,]*(\d*)\s*-\s*(\d*)[\s,]*$`)

// rangeSpan follows RFC 9110, section 14. As in S3, a header that is not one valid range asks for the whole object.
func rangeSpan(size int64, byteRange string) (span, error) {
	whole, ends := span{length: size}, oneRange.FindStringSubmatch(byteRange)
	if ends == nil || ends[1]+ends[2] == "" {
		return whole, nil
	}
	// A number that is too large becomes the largest, which is past the end of every object too.
	first, _ := strconv.ParseInt(ends[1], 10, 64)
	last, _ := strconv.ParseInt(ends[2], 10, 64)
	switch suffix := ends[1] == ""; {
	case suffix && last > 0 && size == 0: // which no Content-Range can describe
		return whole, nil
	case suffix:
		first, last = max(size-last, 0), math.MaxInt64
	case ends[2] == "":
		last = math.MaxInt64
	case last < first:
		return whole, nil
	}
	if first >= size {
		return span{}, s3err.GetInvalidRangeErr(byteRange, size)
	}
	return span{offset: first, length: min(last, size-1) - first + 1, partial: true, open: last >= size-1}, nil
}

func contentRange(sp span, size int64) string {
	return fmt.Sprintf("bytes %d-%d/%d", sp.offset, sp.offset+sp.length-1, size)
}

// partSpan finds the nth part. An object that was written in one piece has one.
func partSpan(o *catalog.Object, n int) (span, error) {
	parts := o.Parts
	if len(parts) == 0 {
		parts = []catalog.PartSize{{Size: o.Size}}
	}
	if n > len(parts) {
		return span{}, s3err.GetInvalidPartNumberRangeErr(int32(len(parts)), int32(n))
	}
	sp := span{length: parts[n-1].Size, partial: parts[n-1].Size > 0}
	for _, p := range parts[:n-1] {
		sp.offset += p.Size
	}
	return sp, nil
}

func copySpan(size int64, byteRange string) (span, error) {
	sp := span{length: size}
	if byteRange != "" {
		var first, last int64
		fmt.Sscanf(byteRange, "bytes=%d-%d", &first, &last)
		if first < 0 || last < first || byteRange != fmt.Sprintf("bytes=%d-%d", first, last) {
			return sp, s3err.GetInvalidArgumentErr(s3err.InvalidArgCopySourceRange, byteRange)
		}
		if last >= size {
			return sp, s3err.GetInvalidRangeErr(byteRange, size)
		}
		sp = span{offset: first, length: last - first + 1}
	}
	if sp.length > maxWriteBytes {
		return sp, s3err.GetCopySourceObjectTooLargeErr(maxWriteBytes)
	}
	return sp, nil
}
