package test

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Two parts share a stripe, and the client sends one of them again, as after a lost answer. That logs the stripe as
// released, though the other part still needs it. A backup is taken, the upload is completed, and the group is then started
// on a copy from before it began.
func TestARestoreKeepsAnObjectOfWhichAPartWasSentTwice(t *testing.T) {
	bug.Known(t, "restore_released_pack")
	t.Parallel()
	for name, again := range map[string]bool{"each part once": false, "a part twice": true} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, smallAndEager, func(t *testing.T, c *labtest.Cluster) {
				const partSize = 5 << 20
				ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
				o := load.Object{Key: "image", Seed: 1, Size: 2 * partSize}
				rollBack := c.CopyGroup("catalog1")
				awaitWrites(t, c)

				var started struct{ UploadId string }
				answer, err := client.Do(ctx, load.Request{Method: http.MethodPost, Key: o.Key, Query: url.Values{"uploads": {""}}})
				c.Must(err)
				c.Must(xml.NewDecoder(answer.Body).Decode(&started))
				answer.Body.Close()
				var tags [2]string
				send := func(ctx context.Context, i int) error {
					answer, err := client.Do(ctx, load.Request{
						Method: http.MethodPut, Key: o.Key, Body: o.Reader(int64(i)*partSize, partSize), Size: partSize,
						Query: url.Values{"uploadId": {started.UploadId}, "partNumber": {strconv.Itoa(i + 1)}},
					})
					if err != nil {
						return err
					}
					tags[i] = answer.Header.Get("ETag")
					return answer.Body.Close()
				}
				var together errgroup.Group
				for i := range tags {
					together.Go(func() error { return send(ctx, i) })
				}
				c.Must(together.Wait())
				if again {
					c.Must(send(ctx, 0))
				}
				c.Run("backup", backup)
				list := fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part>"+
					"<Part><PartNumber>2</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", tags[0], tags[1])
				c.Must(sendAndClose(ctx, client, load.Request{
					Method: http.MethodPost, Key: o.Key, Query: url.Values{"uploadId": {started.UploadId}}, Body: bytes.NewReader(list), Size: int64(len(list)),
				}))
				c.Must(client.Get(ctx, o))

				rollBack()
				c.AwaitFence("catalog1")
				r := restoreMetadata(c, backup)
				if err := settledRead(t, c, client, o); err != nil {
					t.Errorf("the acknowledged object gives %v, after a restore with doubts %q, %d gone and %d open uploads", err, r.Doubts, r.Gone, r.Uploads)
					time.Sleep(chanceForHarm)
					restoreMetadata(c, "--no-backup", "--group", "catalog1")
					t.Logf("a second restore, %v later, leaves it at: %v", chanceForHarm, settledRead(t, c, client, o))
				}
			})
		})
	}
}
