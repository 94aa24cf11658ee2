package test

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A private bucket is emptied and deleted, and its name goes to a public one. The first group, which has the buckets, is
// never lost, so the restore can see that the old objects are older than the bucket.
func TestARestorePutsNoEarlierBucketsObjectsInAPublicOne(t *testing.T) {
	bug.Known(t, "restore_earlier_bucket")
	labtest.Simulate(t, smallAndSlowToFree+" --catalog-groups 2", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, backup := t.Context(), c.Clients[0], filepath.Join(t.TempDir(), "backup")
		var secrets []load.Object
		for i := range 16 {
			secrets = append(secrets, load.Object{Key: fmt.Sprint("secret-", i), Seed: 1, Size: 3000})
			if c.Must(client.Put(ctx, secrets[i])); i == 7 {
				c.Run("backup", backup) // so that half come from there, and half from their fragments
			}
		}
		c.Must(c.Clients.DeleteAll(ctx, secrets, labtest.Batch).Err())
		c.Must(errors.Join(sendAndClose(ctx, client, load.Request{Method: http.MethodDelete}), client.CreateBucket(ctx)))
		c.Must(withSimulatedMetadata(t, c, func(cluster recovery.Cluster) error { return cluster.Catalog.Publish(ctx, labtest.Bucket) }))
		time.Sleep(10 * time.Second)

		eraseMembers(c, "catalog2")
		restoreMetadata(c, backup)
		stranger := &http.Client{Transport: &http.Transport{DialContext: c.Sim.DialS3(c.Sites[0])}}
		defer stranger.CloseIdleConnections()
		var exposed []string
		for _, o := range secrets {
			_ = settledRead(t, c, client, o)
			answer, err := stranger.Get(c.File().Gateways[0].URL + "/" + labtest.Bucket + "/" + o.Key)
			c.Must(err)
			if answer.StatusCode == http.StatusOK && o.Verify(answer.Body, 0, o.Size) == nil {
				exposed = append(exposed, o.Key)
			}
			answer.Body.Close()
		}
		if len(exposed) > 0 {
			t.Errorf("with no key, anyone can read these objects of the private bucket: %v", exposed)
		}
	})
}
