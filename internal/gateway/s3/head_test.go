package s3

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
)

// The bodies look like heads with a repeat, and must stay as they are.
func TestAContentLengthMayBeRepeatedButNotContradicted(t *testing.T) {
	for _, secure := range []bool{false, true} {
		f := start(t, func(o *Options) {
			if secure {
				file := filepath.Join(t.TempDir(), "s3.pem")
				writeCertificate(file, 1)
				o.Certificate = loadCertificate(t, file)
			}
		})
		c, err := net.Dial("tcp", f.addr)
		f.must(err)
		defer c.Close()
		if secure {
			c = tls.Client(c, &tls.Config{InsecureSkipVerify: true})
		}
		answers := bufio.NewReader(c)
		body := bytes.Repeat([]byte("Content-Length: 3\r\n"), 5000)
		put := func(more string) string {
			var whole strings.Builder
			f.must(f.request("PUT", "/k", body).Write(&whole))
			return strings.Replace(whole.String(), "\r\n\r\n", "\r\n"+more+"\r\n", 1)
		}
		repeat := fmt.Sprintf("content-length: %d\r\n", len(body))
		for _, requests := range [][]string{{put(repeat)}, {put(repeat + repeat)}, {put(repeat), put(""), put("")}} {
			sent := make(chan error, 1)
			go func() { sent <- second(io.WriteString(c, strings.Join(requests, ""))) }()
			for range requests {
				if r := f.read(http.ReadResponse(answers, nil)); r.Header.Get("ETag") != etagOf(body) {
					t.Fatalf("got %s %s, or other bytes were stored", r.Status, r.body)
				}
			}
			f.must(<-sent)
		}
		f.must(second(io.WriteString(c, put("content-length: 3\r\n"))))
		if r := f.read(http.ReadResponse(answers, nil)); r.StatusCode != 400 || !r.Close {
			t.Errorf("two different lengths got %s", r.Status)
		}
	}
}

func TestRepeatsCountTowardsTheLimitOnAHead(t *testing.T) {
	f := start(t)
	var request strings.Builder
	f.must(f.request("PUT", "/k", []byte("x")).Write(&request))
	head := strings.TrimSuffix(request.String(), "\r\nx")
	const repeat, tooLarge = "content-length: 1\r\n", "RequestHeaderSectionTooLarge"
	for _, repeats := range []int{0, 1, 500} {
		for size, want := range map[int]string{maxHeaderBytes: "", maxHeaderBytes + 1: tooLarge, maxHeaderBytes + 5000: tooLarge} {
			lines := strings.Repeat(repeat, repeats)
			padding := "Padding: " + strings.Repeat("x", size-len(head+lines+"Padding: \r\n\r\n")) + "\r\n"
			for _, rest := range []string{lines + padding, padding + lines} {
				c, err := net.Dial("tcp", f.addr)
				f.must(err)
				f.must(second(io.WriteString(c, head+rest+"\r\nx")))
				if r := f.answerOn(c); r.code != want {
					t.Errorf("a head of %d bytes with %d repeats got %s %s", size, repeats, r.Status, r.code)
				}
				c.Close()
			}
		}
	}
}

// pieces gives its text a few bytes at a time.
type pieces struct {
	net.Conn
	text io.Reader
	size int
}

func (p pieces) Read(b []byte) (int, error) { return p.text.Read(b[:min(len(b), p.size)]) }

func TestOnlyARepeatIsLeftOutHoweverAHeadArrives(t *testing.T) {
	const first, repeat = "PUT / HTTP/1.1\r\nContent-Length: 19\r\nA: b\r\n", "content-length: 19\r\n"
	long := "B: " + strings.Repeat("x", 2*maxHeaderBytes)
	for text, want := range map[string]string{
		first + repeat + "\r\n" + repeat: first + "\r\n" + repeat,
		first + "\n" + repeat:            first + "\n" + repeat,
		first + long:                     first + long,
	} {
		for size := 1; size < 100; size++ {
			got, err := io.ReadAll(&headConn{Conn: pieces{text: strings.NewReader(text), size: size}, expecting: true})
			if err != nil || string(got) != want {
				t.Fatalf("in pieces of %d: got %.200q, %v", size, got, err)
			}
		}
	}
}
