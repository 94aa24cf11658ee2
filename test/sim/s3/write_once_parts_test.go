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

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Two parts share a stripe, and the second is sent again, so the first is moved. A thief could make any part look replaced.
func TestMovingWriteOncePartsWarnsOnlyIfOtherBytesAreErased(t *testing.T) {
	const part = 5 << 20
	o := load.Object{Key: "image", Seed: 1, Size: 2 * part}
	for name, draft := range map[string]load.Object{"the same bytes": o, "other bytes": {Key: o.Key, Seed: 2, Size: o.Size}} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, fixture.TinySites+" --reclaim-after 1s --pack-after 2s --grace-period 20s", func(t *testing.T, c *labtest.Cluster) {
				c.Run("bucket", "write-once", labtest.Bucket)
				id := startUpload(t, c, o.Key)
				send := func(method string, query url.Values, body io.Reader, size int64) (tag string, _ error) {
					query.Set("uploadId", id)
					answer, err := c.Clients[0].Do(t.Context(), load.Request{Method: method, Key: o.Key, Query: query, Body: body, Size: size})
					if err != nil {
						return "", err
					}
					return answer.Header.Get("ETag"), answer.Body.Close()
				}
				var named [2]string
				sendPart := func(of load.Object, i int64) error {
					tag, err := send(http.MethodPut, url.Values{"partNumber": {fmt.Sprint(i + 1)}}, of.Reader(i*part, part), part)
					named[i] = fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", i+1, tag)
					return err
				}
				var together errgroup.Group
				together.Go(func() error { return sendPart(o, 0) })
				together.Go(func() error { return sendPart(draft, 1) })
				c.Must(together.Wait())
				c.Must(sendPart(o, 1))
				manifest := "<CompleteMultipartUpload>" + named[0] + named[1] + "</CompleteMultipartUpload>"
				_, err := send(http.MethodPost, url.Values{}, strings.NewReader(manifest), int64(len(manifest)))
				c.Must(err)

				var warned bool
				s, freed := fixture.StatusWithin(c, 3*time.Minute, func(s *report.Status) bool {
					warned = warned || fixture.Warns(s, report.ConflictingWriteOnce)
					return s.StoredBytes > 0 && s.StoredBytes < o.Size*3/2
				})
				if !freed || warned != (draft.Seed != o.Seed) {
					t.Errorf("%d bytes are stored, and there was a warning: %v", s.StoredBytes, warned)
				}
			})
		})
	}
}
