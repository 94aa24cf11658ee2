package s3

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"net"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

func TestATrailerIsReadAsLenientlyAsAHeader(t *testing.T) {
	f := start(t)
	for _, encoding := range []string{signedTrailer, unsignedTrailer} {
		for _, form := range []string{"X-Amz-Checksum-Crc32:%s\r\n", "x-amz-checksum-crc32: %s \r\n", "X-AMZ-CHECKSUM-CRC32:\t%s\n\r\n"} {
			// The data looks like the end of a body, and must stay as it is.
			data := append(random(100_000), "\r\n0\r\nX-Amz-Checksum-Crc32: AAAAAA==\r\n\r\n"...)
			send := func(crc string) reply {
				r, body := f.chunked(encoding, data, crc)
				body = bytes.Replace(body, []byte("x-amz-checksum-crc32:"+crc+"\r\n"), fmt.Appendf(nil, form, crc), 1)
				return f.sendWith(r, bytes.Replace(body, []byte("x-amz-trailer-signature:"), []byte("X-Amz-Trailer-Signature: "), 1))
			}
			if got := send(crcOf(data)); got.StatusCode != 200 {
				t.Fatalf("%s as %q: %s", encoding, form, got.body)
			}
			f.holds("/k", data)
			f.want(204, "DELETE", "/k", nil)
			f.archive.writes.Store(0)
			f.rejects(form, "BadDigest", send(crcOf(nil)))
		}
	}
}

func TestATrailerIsFoundHoweverTheBodyArrives(t *testing.T) {
	const chunks = "3;chunk-signature=ab\r\n0\r\n\r\nA\r\nName: 12\r\n\r\n0;chunk-signature=cd\r\n"
	conn, _ := net.Pipe()
	for _, arrive := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
		sent := chunks + "Name: Value\r\n\r\n"
		w := &wire{
			stream: arrive(strings.NewReader(sent)), conn: conn, pace: pace{timeout: time.Hour},
			left: int64(len(sent)), allowed: math.MaxInt, seated: true,
		}
		if got, err := io.ReadAll(&trailerReader{wire: w}); err != nil || string(got) != chunks+"name:Value\r\n\r\n" {
			t.Errorf("got %q, %v", got, err)
		}
	}
}

// As the SDK for Java is reported to send it.
func TestAChecksumThatIsAnnouncedAsATrailerMayComeAsAHeader(t *testing.T) {
	f := start(t)
	data := random(200_000)
	send := func(header, crc string) reply {
		return f.sendWith(f.chunked(signedChunks, data, "", "X-Amz-Trailer", "x-amz-checksum-crc32", header, crc))
	}
	f.rejects("a wrong checksum", "BadDigest", send("X-Amz-Checksum-Crc32", crcOf(nil)))
	f.rejects("another checksum", "InvalidArgument", send("X-Amz-Checksum-Crc32c", crcOf(data)))
	if got := send("X-Amz-Checksum-Crc32", crcOf(data)); got.StatusCode != 200 {
		t.Fatalf("%s", got.body)
	}
	f.holds("/k", data)
	if h := f.want(200, "HEAD", "/k", nil, "X-Amz-Checksum-Mode", "ENABLED").Header; h.Get("X-Amz-Checksum-Crc32") != crcOf(data) {
		t.Errorf("it is kept with %v", h)
	}
}
