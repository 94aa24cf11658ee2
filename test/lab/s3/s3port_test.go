package s3_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The unit tests of internal/gateway/s3 try every kind of bad request. These show that the real archive behind it keeps
// nothing of them, and that the commands and the gateways agree on keys.

func (x tools) refused(code string, err error) {
	x.t.Helper()
	if e, ok := errors.AsType[*load.Error](err); !ok || e.Code != code {
		x.t.Errorf("got %v, want %s", err, code)
	}
}

// begin sends the head of a signed request, with headers as name, value, name, value... The body is the caller's.
func (x tools) begin(method, key string, size int64, signedAt time.Time, headers ...string) *net.TCPConn {
	r, err := http.NewRequest(method, x.url(0)+"/"+labtest.Bucket+"/"+key, nil)
	x.Must(err)
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	if !signedAt.IsZero() {
		x.Must(v4.NewSigner().SignHTTP(x.t.Context(),
			aws.Credentials{AccessKeyID: x.key.AccessKey, SecretAccessKey: x.key.SecretKey},
			r, r.Header.Get("X-Amz-Content-Sha256"), "s3", x.key.Region, signedAt))
	}
	var head bytes.Buffer
	fmt.Fprintf(&head, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", method, r.URL.Path, r.Host, size)
	x.Must(r.Header.Write(&head))
	conn, err := net.Dial("tcp", r.Host)
	x.Must(err)
	x.t.Cleanup(func() { conn.Close() })
	x.Must(conn.SetDeadline(time.Now().Add(3 * time.Minute)))
	x.send(conn, append(head.Bytes(), "\r\n"...))
	return conn.(*net.TCPConn)
}

func (x tools) send(conn net.Conn, data []byte) {
	x.t.Helper()
	_, err := conn.Write(data)
	x.Must(err)
}

// hears demands that the answer on a connection is this S3 error.
func (x tools) hears(code string, conn net.Conn) {
	x.t.Helper()
	defer conn.Close()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	x.Must(err)
	if body, _ := io.ReadAll(response.Body); !bytes.Contains(body, []byte("<Code>"+code+"</Code>")) {
		x.t.Errorf("got %s %.300s, want %s", response.Status, body, code)
	}
}

func (x tools) usedBytes() (used int64) {
	status := x.Status()
	for _, p := range x.Processes("node", "") {
		used += labtest.Node(status, p.Name).Used
	}
	return used
}

func TestBadUploadsLeaveNothingBehind(t *testing.T) {
	x := startTools(t)
	x.Fill(3e6, labtest.Mixed)
	key, before := x.Stored[0].Key, x.usedBytes()
	data := noise(130 << 20) // several stripes are durable before the fault shows

	torn := x.begin("PUT", key, int64(len(data))+1, time.Now())
	x.send(torn, data)
	x.Must(torn.CloseWrite())
	x.hears("IncompleteBody", torn)
	for _, c := range [][3]string{
		{"Content-MD5", strings.Repeat("A", 22) + "==", "BadDigest"},
		{"X-Amz-Checksum-Sha1", strings.Repeat("A", 27) + "=", "BadDigest"},
		{"X-Amz-Content-Sha256", strings.Repeat("0", 64), "XAmzContentSHA256Mismatch"},
	} {
		for _, size := range []int{100, 16 << 20, len(data)} {
			conn := x.begin("PUT", key, int64(size), time.Now(), c[0], c[1])
			x.send(conn, data[:size])
			x.hears(c[2], conn)
		}
	}
	huge := x.begin("PUT", key, 6<<30, time.Now())
	x.send(huge, data)
	x.hears("EntityTooLarge", huge)

	x.Verify(x.Clients)
	x.Eventually("the space comes back", func() error {
		// Less than any one of the large uploads: a node frees whole files, and may keep a little.
		if grown := x.usedBytes() - before; grown > 8<<20 {
			return fmt.Errorf("the nodes hold %d bytes more", grown)
		}
		return nil
	})
}

func TestStalledClientsStarveNobody(t *testing.T) {
	x := startTools(t)
	x.Fill(60e6, labtest.Images)
	image, first := x.Stored[0], x.At(x.Sites[0])[:1]
	var uploads, downloads []net.Conn
	for i := range 100 {
		conn := x.begin("PUT", fmt.Sprint("stalled", i), 60e6, time.Now())
		x.send(conn, make([]byte, 20_000))
		uploads = append(uploads, conn)
		downloads = append(downloads, x.begin("GET", image.Key, 0, time.Now()))
	}
	// The downloads go just fast enough not to be dropped, and would take most of an hour.
	for _, conn := range downloads {
		x.Must(conn.SetDeadline(time.Time{}))
		go func() {
			for err := error(nil); err == nil; time.Sleep(10 * time.Second) {
				_, err = io.CopyN(io.Discard, conn, 200_000)
			}
		}()
	}
	x.FillAt(first, 60e6, labtest.Images)
	x.Verify(first)
	for _, conn := range uploads {
		x.hears("RequestTimeout", conn)
	}
	keys, err := first[0].List(t.Context(), "stalled")
	if x.Must(err); len(keys) > 0 {
		t.Errorf("stored %q", keys)
	}
}

func TestStalledUploadsBeyondTheGatewaysMemory(t *testing.T) {
	x := startTools(t)
	var uploads []net.Conn
	for i := range 300 {
		conn := x.begin("PUT", fmt.Sprint("stalled", i), 60e6, time.Now())
		x.send(conn, make([]byte, 20_000))
		uploads = append(uploads, conn)
	}
	x.Note("stalled %d uploads", len(uploads))
	x.FillAt(x.At(x.Sites[0])[:1], 60e6, labtest.Images)
	for _, conn := range uploads {
		x.hears("RequestTimeout", conn)
	}
}

func (x tools) newKey(grants ...string) load.Credentials {
	var key struct {
		Access string `json:"access_key"`
		Secret string `json:"secret_key"`
	}
	x.Must(json.Unmarshal(x.Run(append([]string{"key", "create", "--json"}, grants...)...), &key))
	return load.Credentials{AccessKey: key.Access, SecretKey: key.Secret, Region: x.key.Region}
}

func TestNoWayInAtTheS3Port(t *testing.T) {
	x := startTools(t)
	ctx := t.Context()
	o := x.Fill(1, labtest.Mixed)[0]
	other := load.Object{Key: o.Key, Seed: o.Seed + 1, Size: 100}
	as := func(key load.Credentials, site int) *load.Client {
		c := load.NewClient(x.url(site), labtest.Bucket, key)
		t.Cleanup(c.Close)
		return c
	}

	for _, method := range []string{"GET", "PUT", "DELETE"} {
		x.hears("AccessDenied", x.begin(method, o.Key, 0, time.Time{}))
		x.hears("RequestTimeTooSkewed", x.begin(method, o.Key, 0, time.Now().Add(-time.Hour)))
	}
	guess := x.key
	guess.SecretKey += "x"
	x.refused("SignatureDoesNotMatch", as(guess, 0).Delete(ctx, o.Key))
	presigned := x.aws(0, "s3", "presign", "--expires-in", "1", s3URL+o.Key)
	time.Sleep(2 * time.Second)
	response, err := http.Get(presigned)
	if x.Must(err); response.Body.Close() != nil || response.StatusCode != http.StatusForbidden {
		t.Errorf("an expired URL got %s", response.Status)
	}

	reader, writer := x.newKey("--read", labtest.Bucket), x.newKey("--write", labtest.Bucket, "--note", "ingest")
	stranger := x.newKey("--write", "elsewhere")
	for site := range x.Sites {
		x.Must(as(reader, site).Get(ctx, o))
		x.refused("AccessDenied", as(reader, site).Put(ctx, other))
		x.refused("AccessDenied", as(stranger, site).Get(ctx, o))
		x.Must(as(writer, site).Put(ctx, load.Object{Key: "new", Size: 100}))
	}

	x.Run("bucket", "write-once", labtest.Bucket, "--yes")
	x.Run("key", "revoke", writer.AccessKey)
	for site := range x.Sites {
		x.refused("AccessDenied", as(x.key, site).Put(ctx, other))
		x.refused("AccessDenied", as(x.key, site).Delete(ctx, o.Key))
		revoked := as(writer, site)
		x.Eventually("the key is refused", func() error {
			if e, ok := errors.AsType[*load.Error](revoked.Get(ctx, o)); !ok || e.Code != "InvalidAccessKeyId" {
				return fmt.Errorf("got %v", e)
			}
			return nil
		})
	}
	x.Verify(x.Clients)

	shown := string(x.Run("key", "list")) + string(x.Run("key", "list", "--json"))
	if !strings.Contains(shown, reader.AccessKey) || strings.Contains(shown, writer.AccessKey) {
		t.Errorf("the keys are listed as\n%s", shown)
	}
	logs, _ := filepath.Glob(filepath.Join(x.Dir, "logs", "*.log"))
	for _, file := range logs {
		text, err := os.ReadFile(file)
		x.Must(err)
		shown += string(text)
	}
	_, signature, _ := strings.Cut(presigned, "X-Amz-Signature=")
	for _, secret := range []string{x.key.SecretKey, reader.SecretKey, writer.SecretKey, signature} {
		if len(logs) == 0 || strings.Contains(shown, secret) {
			t.Errorf("%q is in a listing or in one of %d logs", secret, len(logs))
		}
	}
}
