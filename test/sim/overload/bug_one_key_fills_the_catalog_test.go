package overload_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// underQuota gives a client with a key of its own, for a bucket that has this quota.
func underQuota(t *testing.T, c *labtest.Cluster, quota int64) *load.Client {
	key := catalog.NewAccessKey("", map[string]catalog.Access{labtest.Bucket: catalog.ReadWrite})
	fixture.EditCatalog(c, func(all *catalog.Catalog) error {
		c.Must(all.CreateAccessKey(t.Context(), key))
		return all.Configure(t.Context(), labtest.Bucket, func(s *catalog.Settings) { s.Quota = quota })
	})
	time.Sleep(2 * time.Second)
	return fixture.ClientOf(c, labtest.Bucket, load.Credentials{AccessKey: key.ID, SecretKey: key.Secret})
}

func TestAQuotaBoundsWhatEmptyObjectsTakeOfTheCatalog(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites, func(t *testing.T, c *labtest.Cluster) {
		const quota, objects, nameBytes = 1000, 100, 1000
		client := underQuota(t, c, quota)
		defer client.Close()
		for i := range objects {
			err := client.Put(t.Context(), load.Object{Key: fmt.Sprintf("%0*d", nameBytes, i)})
			if load.StatusOf(err) == http.StatusForbidden {
				return
			}
			c.Must(err)
			time.Sleep(200 * time.Millisecond) // for the usage to be counted
		}
		t.Errorf("a bucket with a quota of %d bytes has taken %d bytes of names", quota, objects*nameBytes)
	})
}

func TestAGatewaysRestartRenewsNoRation(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --rtt 0 --node-capacity 4MB", func(t *testing.T, c *labtest.Cluster) {
		client := underQuota(t, c, 1e6)
		defer client.Close()
		untilRefused := func() (changes float64) {
			for client.Put(t.Context(), load.Object{Key: strings.Repeat("x", 1000)}) == nil && changes < 1000 {
				changes++
			}
			return changes
		}
		ration := untilRefused()
		c.Lab("restart", labtest.Names(c.Processes("gateway", ""))...)
		fixture.AwaitWrites(t, c)
		fixture.AtMost(t, "changes after a restart, for each before it", untilRefused()/ration, 0.5)
	})
}
