package s3

import (
	"bufio"
	"bytes"
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// rejects demands a refusal, and that the archive and the catalog took nothing.
func (f *fixture) rejects(what, code string, r reply) {
	f.Helper()
	if r.code != code {
		f.Errorf("%s: got %s %.300s, want %s", what, r.Status, r.body, code)
	}
	if n := f.archive.writes.Swap(0); n != 0 {
		f.Errorf("%s: the archive stored it", what)
	}
	f.want(404, "HEAD", "/k", nil)
}

func TestWrongChecksumsStoreNothing(t *testing.T) {
	f := start(t)
	for _, size := range []int{0, 10, 1 << 20} {
		data := random(size)
		zeros := func(n int) string { return b64.EncodeToString(bytes.Repeat([]byte{1}, n)) }
		for _, c := range [][3]string{
			{"Content-MD5", zeros(md5.Size), "BadDigest"},
			{"Content-MD5", "short", "InvalidDigest"},
			{"X-Amz-Content-Sha256", strings.Repeat("0", 64), "XAmzContentSHA256Mismatch"},
			{"X-Amz-Checksum-Crc32", zeros(4), "BadDigest"},
			{"X-Amz-Checksum-Crc32c", zeros(4), "BadDigest"},
			{"X-Amz-Checksum-Crc64nvme", zeros(8), "BadDigest"},
			{"X-Amz-Checksum-Sha1", zeros(20), "BadDigest"},
			{"X-Amz-Checksum-Sha256", zeros(32), "BadDigest"},
			{"X-Amz-Checksum-Sha512", zeros(64), "BadDigest"},
			{"X-Amz-Checksum-Xxhash64", zeros(8), "BadDigest"},
			{"X-Amz-Checksum-Crc99", zeros(4), "InvalidRequest"},
			{"X-Amz-Trailer", "x-amz-checksum-crc32", "InvalidArgument"},
		} {
			f.rejects(fmt.Sprint(c[0], " of ", size), c[2], f.send(f.request("PUT", "/k", data, c[0], c[1])))
		}
	}
}

func crcOf(data []byte) string {
	return b64.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)))
}

const (
	signedChunks    = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	unsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

// chunked frames data in one of the aws-chunked encodings. The request leaves its length open, so that a test can
// change the body as someone on the path could.
func (f *fixture) chunked(encoding string, data []byte, crc string, more ...string) (*http.Request, []byte) {
	headers := []string{
		"X-Amz-Content-Sha256", encoding, "Content-Encoding", "aws-chunked",
		"X-Amz-Decoded-Content-Length", strconv.Itoa(len(data)),
	}
	if encoding != signedChunks {
		headers = append(headers, "X-Amz-Trailer", "x-amz-checksum-crc32")
	}
	r := f.request("PUT", "/k", nil, append(headers, more...)...)
	_, previous, _ := strings.Cut(r.Header.Get("Authorization"), "Signature=")
	date := r.Header.Get("X-Amz-Date")
	scope := []string{date[:8], region, "s3", "aws4_request"}
	sign := func(kind, hashes string) string {
		text := strings.Join([]string{"AWS4-HMAC-SHA256-" + kind, date, strings.Join(scope, "/"), previous, hashes}, "\n")
		key := []byte("AWS4" + root.SecretAccessKey)
		for _, step := range append(scope, text) {
			mac := hmac.New(sha256.New, key)
			mac.Write([]byte(step))
			key = mac.Sum(nil)
		}
		previous = fmt.Sprintf("%x", key)
		return previous
	}

	var b []byte
	for _, chunk := range append(slices.Collect(slices.Chunk(data, 64<<10)), nil) {
		b = fmt.Appendf(b, "%x", len(chunk))
		if encoding != unsignedTrailer {
			b = fmt.Appendf(b, ";chunk-signature=%s",
				sign("PAYLOAD", fmt.Sprintf("%x\n%x", sha256.Sum256(nil), sha256.Sum256(chunk))))
		}
		if b = append(b, "\r\n"...); chunk != nil {
			b = append(append(b, chunk...), "\r\n"...)
		}
	}
	if encoding != signedChunks {
		b = fmt.Appendf(b, "x-amz-checksum-crc32:%s\r\n", crc)
	}
	if encoding == signedTrailer {
		b = fmt.Appendf(b, "x-amz-trailer-signature:%s\r\n",
			sign("TRAILER", fmt.Sprintf("%x", sha256.Sum256([]byte("x-amz-checksum-crc32:"+crc+"\n")))))
	}
	return r, append(b, "\r\n"...)
}

func (f *fixture) sendWith(r *http.Request, body []byte) reply {
	r.Body, r.GetBody, r.ContentLength = io.NopCloser(bytes.NewReader(body)), nil, int64(len(body))
	return f.send(r)
}

func TestChunkedUploads(t *testing.T) {
	f := start(t)
	for _, encoding := range []string{signedChunks, signedTrailer, unsignedTrailer} {
		for _, size := range []int{0, 1, 64 << 10, 1<<20 + 3} {
			data := random(size)
			r, body := f.chunked(encoding, data, crcOf(data))
			if size == 1 { // as clients do that send HTTP's chunks around these
				r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), -1
				f.send(r)
			} else if got := f.sendWith(r, body); got.StatusCode != 200 {
				t.Fatalf("%s of %d: %s", encoding, size, got.body)
			}
			f.holds("/k", data)
			h := f.want(200, "HEAD", "/k", nil, "X-Amz-Checksum-Mode", "ENABLED").Header
			if h.Get("Content-Encoding") != "" || encoding != signedChunks && h.Get("X-Amz-Checksum-Crc32") != crcOf(data) {
				t.Errorf("%s of %d is kept with %v", encoding, size, h)
			}
		}
	}
}

// As minio-go sends it.
func TestASignedTrailerMayEndInOneMoreLineFeed(t *testing.T) {
	f := start(t)
	send := func(data []byte, crc string) reply {
		r, body := f.chunked(signedTrailer, data, crc)
		return f.sendWith(r, bytes.Replace(body, []byte(crc+"\r\n"), []byte(crc+"\n\r\n"), 1))
	}
	f.rejects("a wrong trailer", "BadDigest", send([]byte("x"), crcOf(nil)))
	sizes := []int{0, 1, 1<<20 + 3}
	for size := prefetched - 330; size < prefetched-190; size++ { // so that a read ends at each place in the trailer
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
		data := bytes.Repeat([]byte("\n"), size)
		if got := send(data, crcOf(data)); got.StatusCode != 200 {
			t.Fatalf("%d bytes: %s", size, got.body)
		}
		f.holds("/k", data)
	}
}

func TestSpoiltChunksStoreNothing(t *testing.T) {
	f := start(t)
	data := random(200_000)
	for _, encoding := range []string{signedChunks, signedTrailer, unsignedTrailer} {
		altered := "SignatureDoesNotMatch"
		if encoding == unsignedTrailer {
			altered = "BadDigest"
		}
		r, body := f.chunked(encoding, data, crcOf(data))
		end := bytes.LastIndex(body, data[len(data)-16:]) + 16
		body[end-1]++
		f.rejects(encoding+" altered", altered, f.sendWith(r, body))
		f.rejects(encoding+" altered, without its end", "IncompleteBody", f.sendWith(r, body[:end]))
		f.rejects(encoding+" cut short", "IncompleteBody", f.sendWith(r, body[:end/2]))
		f.rejects(encoding+" of negative size", "IncompleteBody", f.sendWith(r, append([]byte("-"), body...)))
		if encoding != signedChunks {
			f.rejects(encoding+" with a wrong trailer", "BadDigest", f.sendWith(f.chunked(encoding, data, crcOf(nil))))
		}
	}
}

func TestAnEndlessTrailerIsCutOff(t *testing.T) {
	f := start(t)
	r, _ := f.chunked(unsignedTrailer, []byte("x"), "")
	r.Body, r.ContentLength = io.NopCloser(strings.NewReader("x")), 1<<40
	c := f.dial(r)
	f.must(second(io.WriteString(c, "1\r\nx\r\n0\r\n"+strings.Repeat("t", 1<<20))))
	f.rejects("an endless trailer", "IncompleteBody", f.answerOn(c))
}

func TestTruncatedUploadsStoreNothing(t *testing.T) {
	f := start(t)
	data := random(1 << 20)
	for _, payloadHash := range []string{unsigned, fmt.Sprintf("%x", sha256.Sum256(data))} {
		for _, sent := range []int{0, 100, prefetched, len(data) - 1} {
			c := f.dial(f.request("PUT", "/k", data, "X-Amz-Content-Sha256", payloadHash))
			f.must(second(c.Write(data[:sent])))
			f.must(c.CloseWrite())
			f.rejects(fmt.Sprint(sent, " bytes of ", len(data)), "IncompleteBody", f.answerOn(c))
		}
	}
}

func TestOversizedRequestsAreRefusedUnread(t *testing.T) {
	f := start(t)
	promise := func(method, path string, size int64) reply {
		r := f.request(method, path, []byte("x"))
		r.ContentLength = size
		c := f.dial(f.sign(r, root, time.Now()))
		f.must(second(c.Write(make([]byte, prefetched))))
		return f.answerOn(c)
	}
	f.rejects("an object", "EntityTooLarge", promise("PUT", "/k", maxWriteBytes+1))
	f.rejects("a batch", "MaxMessageLengthExceeded", promise("POST", "?delete", maxXMLBytes+1))
	f.rejects("a manifest", "MaxMessageLengthExceeded", promise("POST", "/k?uploadId=1", 1<<30))
	f.rejects("headers", "RequestHeaderSectionTooLarge",
		f.send(f.request("PUT", "/k", nil, "Padding", strings.Repeat("x", maxHeaderBytes))))
	f.rejects("too many keys", "MalformedXML", f.send(f.request("POST", "?delete",
		[]byte("<Delete>"+strings.Repeat("<Object><Key>k</Key></Object>", maxBatch+1)+"</Delete>"))))
}

func TestSlowClientsAreDropped(t *testing.T) {
	f := start(t, func(o *Options) { o.timeout = time.Second })
	trickle := func(c net.Conn) reply {
		go func() {
			for range time.Tick(50 * time.Millisecond) {
				if _, err := c.Write([]byte("x")); err != nil {
					return
				}
			}
		}()
		defer c.Close()
		return f.answerOn(c)
	}
	c, err := net.Dial("tcp", f.addr)
	f.must(err)
	f.must(second(io.WriteString(c, "PUT /images/k HTTP/1.1\r\nPadding: ")))
	f.rejects("trickled headers", "RequestTimeout", trickle(c))

	c = f.dial(f.request("PUT", "/k", make([]byte, 1<<20)))
	f.must(second(c.Write(make([]byte, 100_000))))
	f.rejects("a trickled body", "RequestTimeout", trickle(c))

	f.want(200, "PUT", "/k", make([]byte, 64<<20))
	c = f.dial(f.request("GET", "/k", nil))
	f.must(second(c.Read(make([]byte, 1))))
	f.eventually("a reader that stopped is dropped", func() bool { return f.archive.open.Load() == 0 })
}

func TestFewSlowReadersHoldTheArchivesMemory(t *testing.T) {
	f := start(t, func(o *Options) { o.timeout = time.Hour })
	data := random(8 << 20) // more than the sockets' buffers take
	f.want(200, "PUT", "/k", data)
	var readers []*http.Response
	for range slowSeats + 3 {
		c := f.dial(f.request("GET", "/k", nil, "Range", "bytes=7-"))
		f.must(c.SetReadBuffer(256 << 10))
		response, err := http.ReadResponse(bufio.NewReader(c), nil)
		f.must(err)
		readers = append(readers, response)
	}
	f.eventually("the others have let go", func() bool { return f.archive.open.Load() == slowSeats })
	for i, r := range readers {
		if got, err := io.ReadAll(r.Body); err != nil || !bytes.Equal(got, data[7:]) {
			t.Errorf("reader %d got %d bytes, %v", i, len(got), err)
		}
	}
}

// pipes hands out connections that have no buffers, as if those were full of earlier answers.
type pipes struct {
	net.Listener
	conns chan net.Conn
	close func()
}

func (l pipes) Accept() (net.Conn, error) {
	if c, open := <-l.conns; open {
		return c, nil
	}
	return nil, io.EOF
}

func (l pipes) Close() error {
	l.close()
	return nil
}

// After pipelined requests any header may overflow the HTTP server's buffer. This one does by itself.
func TestAReaderThatTakesNoHeaderHoldsNoneOfTheArchivesMemory(t *testing.T) {
	f := start(t, func(o *Options) { o.timeout, o.SlowDownloads = time.Hour, 0 })
	data := random(1 << 20)
	f.want(200, "PUT", "/k", data, "X-Amz-Meta-Long", strings.Repeat("x", 2000))
	l := pipes{conns: make(chan net.Conn)}
	l.close = sync.OnceFunc(func() { close(l.conns) })
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = Serve(t.Context(), l, f.options) })
	c, other := net.Pipe()
	defer c.Close()
	l.conns <- other
	f.must(f.request("GET", "/k?response-content-disposition="+strings.Repeat("x", 15000), nil).Write(c))
	first := make([]byte, 1)
	f.must(second(c.Read(first)))
	f.eventually("it has let go", func() bool { return f.archive.open.Load() == 0 })
	if got := f.read(http.ReadResponse(bufio.NewReader(io.MultiReader(bytes.NewReader(first), c)), nil)); !bytes.Equal(got.body, data) {
		t.Errorf("got %s and %d bytes", got.Status, len(got.body))
	}
}

func TestFewStalledUploadsAreWaitedFor(t *testing.T) {
	f := start(t, func(o *Options) { o.timeout = time.Hour })
	data := random(prefetched + 1)
	for range 2 { // the seats come back
		var conns []net.Conn
		codes := make(chan string, stallSeats+3)
		for i := range cap(codes) {
			c := f.dial(f.request("PUT", fmt.Sprint("/k", i), data))
			f.must(second(c.Write(data[:prefetched])))
			conns = append(conns, c)
			go func() { codes <- f.answerOn(c).code }()
		}
		for range 3 {
			if code := <-codes; code != "RequestTimeout" {
				t.Errorf("an upload without a seat got %q", code)
			}
		}
		for _, c := range conns {
			c.Write(data[prefetched:])
		}
		for range stallSeats {
			if code := <-codes; code != "" {
				t.Errorf("an upload with a seat got %s", code)
			}
		}
		for _, c := range conns {
			c.Close()
		}
	}
}

// A client's pool keeps the spare connections that it has opened, and may use one at any moment.
func TestAnUnusedConnectionIsKeptAsLongAsAUsedOne(t *testing.T) {
	f := start(t, func(o *Options) { o.timeout = time.Second })
	c, err := net.Dial("tcp", f.addr)
	f.must(err)
	defer c.Close()
	time.Sleep(2 * time.Second)
	f.must(f.request("GET", "/absent", nil).Write(c))
	f.rejects("a first request that comes late", "NoSuchKey", f.answerOn(c))
}

func TestAnUnusedConnectionIsClosedInSilence(t *testing.T) {
	f := start(t, func(o *Options) { o.timeout, o.idle = time.Second, 2*time.Second })
	c, err := net.Dial("tcp", f.addr)
	f.must(err)
	defer c.Close()
	f.must(c.SetDeadline(time.Now().Add(time.Minute)))
	if said, err := io.ReadAll(c); len(said) > 0 || err != nil {
		t.Fatalf("it got %q, %v", said, err)
	}
}

// In each of these, a PUT speaks of some bytes and the gateway reads others, or none. It may store the bytes that were
// meant, or refuse and leave the key alone.
func TestAPutIsStoredAsItWasMeantOrRefused(t *testing.T) {
	f := start(t)
	old, meant := []byte("precious"), []byte("hello")
	byHand := func(r *http.Request, more string) reply {
		c, err := net.Dial("tcp", f.addr)
		f.must(err)
		defer c.Close()
		var head bytes.Buffer
		fmt.Fprintf(&head, "PUT %s HTTP/1.1\r\nHost: %s\r\n", r.URL.RequestURI(), f.addr)
		f.must(r.Header.Write(&head))
		f.must(second(io.WriteString(c, head.String()+more+"\r\n"+string(meant))))
		return f.answerOn(c)
	}
	for _, c := range []struct {
		name string
		send func() reply
	}{
		{"with no Content-Length", func() reply { return byHand(f.request("PUT", "/k", nil), "") }},
		{"with Transfer-Encoding: identity and no Content-Length", func() reply {
			return byHand(f.request("PUT", "/k", nil), "Transfer-Encoding: identity\r\n")
		}},
		{"in aws-chunked form, with UNSIGNED-PAYLOAD", func() reply {
			return f.send(f.request("PUT", "/k", []byte("5\r\nhello\r\n0\r\n\r\n"),
				"Content-Encoding", "aws-chunked", "X-Amz-Decoded-Content-Length", "5"))
		}},
		{"to a presigned URL, with the hash of a body that is then left out", func() reply {
			r, err := http.NewRequest("PUT", "http://"+f.addr+"/"+bucket+"/k?X-Amz-Expires=600", nil)
			f.must(err)
			hash := fmt.Sprintf("%x", sha256.Sum256(meant))
			r.Header.Set("X-Amz-Content-Sha256", hash)
			url, _, err := signer().PresignHTTP(t.Context(), root, r, unsigned, "s3", region, time.Now(),
				func(o *v4.SignerOptions) { o.DisableHeaderHoisting = true })
			f.must(err)
			r, err = http.NewRequest("PUT", url, nil)
			f.must(err)
			r.Header.Set("X-Amz-Content-Sha256", hash)
			return f.send(r)
		}},
	} {
		f.want(200, "PUT", "/k", old)
		answer, want := c.send(), old
		if answer.StatusCode == 200 {
			want = meant
		}
		if got := f.want(200, "GET", "/k", nil).body; !bytes.Equal(got, want) {
			t.Errorf("a PUT of %q %s got %s, and the key holds %q", meant, c.name, answer.Status, got)
		}
	}
}

func TestAPartMustStateItsLengthToo(t *testing.T) {
	f := start(t)
	path := "/k?partNumber=1&uploadId=" + f.createUpload("k", "", "").id
	f.want(400, "PUT", path, []byte("5\r\nhello\r\n0\r\n\r\n"), "Content-Encoding", "aws-chunked", "X-Amz-Decoded-Content-Length", "5")
	f.want(400, "PUT", path, nil, "X-Amz-Decoded-Content-Length", "5")
	f.want(200, "PUT", path, []byte("hello"), "Content-Encoding", "aws-chunked") // a stale header, copied from another store
	f.want(200, "PUT", path, nil)
}
