package s3

import (
	"bytes"
	"io"
	"regexp"
	"strconv"
)

// trailerField also takes the line feed that minio-go puts before a field's end.
var trailerField = regexp.MustCompile(`(?m)^([\w-]+):[ \t]*(\S*)[ \t]*\n?\r\n`)

// canonicalTrailer writes a trailer's fields as they are signed: names in small letters, and no spaces around values.
func canonicalTrailer(sent []byte) []byte {
	return trailerField.ReplaceAllFunc(sent, func(field []byte) []byte {
		m := trailerField.FindSubmatch(field)
		return append(bytes.Join([][]byte{bytes.ToLower(m[1]), m[2]}, []byte(":")), "\r\n"...)
	})
}

// trailerReader passes an aws-chunked body on with its trailer in canonical form, which is the only one that the
// decoder reads. It follows the chunks' sizes just to find the trailer, and leaves all checks to the decoder.
type trailerReader struct {
	wire    *wire
	skip    uint64 // what is left of a chunk's data and of the line end after it
	line    []byte // the header of the next chunk, so far
	lost    bool   // a header made no sense
	trailer io.Reader
}

func (t *trailerReader) Read(p []byte) (int, error) {
	if t.trailer != nil {
		return t.trailer.Read(p)
	}
	n, err := t.wire.Read(p)
	end, found := t.findTrailer(p[:n])
	if !found || err != nil {
		return n, err
	}
	sent := bytes.Clone(p[end:n])
	for more := make([]byte, 256); !t.wire.ended; sent = append(sent, more[:n]...) { // the wire bounds this
		if n, err = t.wire.Read(more); err != nil {
			return 0, err
		}
	}
	t.trailer = io.MultiReader(bytes.NewReader(canonicalTrailer(sent)), t.wire)
	return end, nil
}

// findTrailer goes through the body's next bytes, and says where in them the last chunk's header ends.
func (t *trailerReader) findTrailer(p []byte) (at int, found bool) {
	for at < len(p) && !t.lost {
		if t.skip > 0 {
			step := min(t.skip, uint64(len(p)-at))
			at, t.skip = at+int(step), t.skip-step
			continue
		}
		part, _, whole := bytes.Cut(p[at:], []byte("\n"))
		if t.line = append(t.line, part...); !whole {
			t.lost = len(t.line) > framingSlack
			break
		}
		at += len(part) + 1
		digits, _, _ := bytes.Cut(t.line, []byte(";"))
		size, err := strconv.ParseUint(string(bytes.TrimSpace(digits)), 16, 63)
		if err == nil && size == 0 {
			return at, true
		}
		t.skip, t.line, t.lost = size+uint64(len("\r\n")), t.line[:0], err != nil
	}
	return 0, false
}
