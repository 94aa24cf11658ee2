package s3_test

import (
	"context"
	"encoding/xml"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A client hangs up while its part is being stored, and aborts the upload. The part's gateway has seen the write fail,
// so its space comes back after reclaim_after, also if another gateway owns the upload and has stored the part.
func TestAPartWhoseClientHungUpIsFreedWhicheverGatewayStoredIt(t *testing.T) {
	const flags = "--nodes-per-site 6 --racks-per-site 6 --fragments-per-site 4 --link 20Mbit " +
		"--reclaim-after 5s --abandon-after 6h --grace-period 168h"
	labtest.Simulate(t, flags, func(t *testing.T, c *labtest.Cluster) {
		part := load.Object{Key: "image", Size: 8 << 20}
		answer, err := c.Clients[0].Do(t.Context(), load.Request{Method: http.MethodPost, Key: part.Key, Query: url.Values{"uploads": {""}}})
		c.Must(err)
		var upload struct{ UploadId string }
		c.Must(xml.NewDecoder(answer.Body).Decode(&upload))
		c.Must(answer.Body.Close())

		for _, gateway := range c.At("a") { // one of the two is the upload's owner
			impatient, cancel := context.WithTimeout(t.Context(), 700*time.Millisecond) // the links take longer
			_, err := gateway.Do(impatient, load.Request{
				Method: http.MethodPut, Key: part.Key, Body: part.Reader(0, part.Size), Size: part.Size,
				Query: url.Values{"uploadId": {upload.UploadId}, "partNumber": {"1"}},
			})
			if cancel(); err == nil {
				t.Fatal("the part was stored before its client could hang up")
			}
			time.Sleep(10 * time.Second)
		}
		answer, err = c.Clients[0].Do(t.Context(), load.Request{Method: http.MethodDelete, Key: part.Key, Query: url.Values{"uploadId": {upload.UploadId}}})
		c.Must(err)
		c.Must(answer.Body.Close())

		time.Sleep(2 * time.Minute)
		if s := c.Status(); s.StoredBytes != 0 {
			t.Errorf("two minutes after the abort, %d bytes are still stored, in %d stripes", s.StoredBytes, s.StripesByMissing[0])
		}
	})
}
