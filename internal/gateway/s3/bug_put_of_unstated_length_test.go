package s3

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// In each of these, a PUT speaks of some bytes and the gateway reads others, or none. It may store the bytes that were
// meant, or refuse and leave the key alone.
func TestAPutIsStoredAsItWasMeantOrRefused(t *testing.T) {
	bug.Known(t, "put_of_unstated_length")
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
