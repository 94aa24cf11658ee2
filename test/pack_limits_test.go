package test

import (
	"context"
	"encoding/xml"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A change of the code takes effect with no restart. A narrow code has larger fragments for the same stripe, so packs of
// parts must shrink with it, or no node takes them.
func TestUploadsInPartsGoOnAfterTheCodeIsNarrowed(t *testing.T) {
	c := labtest.Start(t, "--sites=3", "--nodes-per-site=10", "--racks-per-site=5", "--gateways-per-site=1", "--profile=rs",
		"--node-memory=512MB", "--rtt=0", "--link=0")
	file := filepath.Join(c.Dir, "cluster.yaml")
	text, err := os.ReadFile(file)
	c.Must(err)
	text = regexp.MustCompile(`fragments_per_site: \d+`).ReplaceAll(text, []byte("fragments_per_site: 3"))
	c.Must(os.WriteFile(file, text, 0o600))
	c.Run("apply", file, "--yes")
	c.Await("all run the new version, and none waits for a restart", allRun(2))
	c.Eventually("a whole object is written", func() error {
		return c.Clients[0].Put(t.Context(), load.Object{Key: "whole", Size: 64 << 20})
	})

	// On a starved machine the parts may not come together, so there are several uploads.
	for _, key := range []string{"a", "b", "c"} {
		o := load.Object{Key: key, Size: 64 << 20, Parts: load.Together}
		if err := c.Clients[0].Put(t.Context(), o); err != nil {
			t.Fatalf("an upload in parts fails, with no fault in the cluster: %v", err)
		}
		c.Must(c.Clients[1].Get(t.Context(), o))
	}
}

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
