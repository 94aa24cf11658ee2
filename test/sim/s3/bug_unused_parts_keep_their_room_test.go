package s3_test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Three parts are sent together, and the completion names only the first.
func TestPartsThatAreLeftOutGiveTheirRoomBack(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --reclaim-after 1s --pack-after 2s", func(t *testing.T, c *labtest.Cluster) {
		o, id := load.Object{Key: "image", Size: 5 << 20}, startUpload(t, c, "image")
		send := func(method string, query url.Values, body io.Reader, size int64) (tag string, _ error) {
			query.Set("uploadId", id)
			answer, err := c.Clients[0].Do(t.Context(), load.Request{Method: method, Key: o.Key, Query: query, Body: body, Size: size})
			if err != nil {
				return "", err
			}
			return answer.Header.Get("ETag"), answer.Body.Close()
		}
		var parts errgroup.Group
		tags := make([]string, 3)
		for i := range tags {
			parts.Go(func() (err error) {
				tags[i], err = send(http.MethodPut, url.Values{"partNumber": {fmt.Sprint(i + 1)}}, o.Reader(0, o.Size), o.Size)
				return err
			})
		}
		c.Must(parts.Wait())
		manifest := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + tags[0] + "</ETag></Part></CompleteMultipartUpload>"
		_, err := send(http.MethodPost, url.Values{}, strings.NewReader(manifest), int64(len(manifest)))
		c.Must(err)
		time.Sleep(time.Minute)
		c.Must(c.Clients[0].Get(t.Context(), o))
		fixture.AtMost(t, "bytes stored for each of the object's", float64(c.Status().StoredBytes)/float64(o.Size), 1.5)
	})
}
