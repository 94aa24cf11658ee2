package importer

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/regrow-archive/regrow/internal/catalog"
)

// server answers with no network.
type server func(r *http.Request, answer *http.Response) (body string)

func (s server) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, ContentLength: -1}
	answer.Body = io.NopCloser(strings.NewReader(s(r, answer)))
	return answer, nil
}

// rounds copies some objects to a gateway that takes a second for any part, and gives the seconds. No bytes are sent.
func rounds(t *testing.T, objects, parts int, partBytes int64) int {
	sum, size := md5.Sum(nil), int64(parts)*partBytes
	source := sourceOf(func(r *http.Request, answer *http.Response) string {
		answer.Header.Set("Content-Range", fmt.Sprintf("%s/%d", strings.Replace(r.Header.Get("Range"), "=", " ", 1), size))
		if r.Method == http.MethodHead {
			answer.Header.Set("Content-Length", fmt.Sprint(partBytes))
		}
		return "<Tagging/>"
	})
	gateway := s3.New(s3.Options{Region: "r", Credentials: aws.AnonymousCredentials{}, BaseEndpoint: new("http://gateway"), UsePathStyle: true,
		HTTPClient: &http.Client{Transport: server(func(r *http.Request, answer *http.Response) string {
			if r.Method == http.MethodPut {
				time.Sleep(time.Second)
			}
			answer.Header.Set("ETag", fmt.Sprintf("%x", sum))
			return "<Result><UploadId>u</UploadId></Result>"
		})}})
	j := &Job{Source: source, Bucket: "b", catalog: catalog.New(nil), seats: semaphore.NewWeighted(bytesAtOnce),
		Gateways: func(_ context.Context, call func(*s3.Client) error) error { return call(gateway) }}
	v := version{Key: "k", Size: size, ETag: fmt.Sprintf("%x-%d", md5.Sum(bytes.Repeat(sum[:], parts)), parts)}
	var all errgroup.Group
	began := time.Now()
	for range objects {
		all.Go(func() error { _, err := transfer{Job: j, version: v}.run(t.Context()); return err })
	}
	if err := all.Wait(); err != nil {
		t.Fatal(err)
	}
	return int(time.Since(began) / time.Second)
}

func TestMoreShortPartsGoAtOnceThanLongOnes(t *testing.T) {
	for _, c := range []struct {
		objects, parts int
		mebibytes      int64
		rounds         int
	}{{20, 8, 8, 3}, {1, 160, 8, 3}, {20, 8, 64, 10}, {4, 8, 5 << 10, 2}} {
		synctest.Test(t, func(t *testing.T) {
			if got := rounds(t, c.objects, c.parts, c.mebibytes<<20); got != c.rounds {
				t.Errorf("%+v takes %d rounds", c, got)
			}
		})
	}
}
