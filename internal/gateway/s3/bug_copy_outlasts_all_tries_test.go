package s3

import (
	"io"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bug"
)

// Any byte would do, such as those of an interim answer.
func TestAClientThatGetsNoEarlyAnswerHearsThatItsCopyGoesOn(t *testing.T) {
	bug.Known(t, "copy_outlasts_all_tries")
	f := start(t)
	f.want(200, "PUT", "/k", []byte("scene"))
	arrive := make(chan struct{})
	defer close(arrive)
	f.archive.onRead.Store(new(func(r io.Reader) (io.Reader, error) {
		<-arrive
		return r, nil
	}))
	client := f.dial(f.request("PUT", "/copy", nil, "X-Amz-Copy-Source", bucket+"/k", "User-Agent", "GDAL/3.10.0"))
	f.must(client.SetReadDeadline(time.Now().Add(3 * keepAliveEvery)))
	f.must(second(client.Read(make([]byte, 1))))
}
