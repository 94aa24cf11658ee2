package overload_test

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// deleteInBatch takes no notice of the answer.
func deleteInBatch(t *testing.T, client *load.Client, keys int, key func(int) string) {
	body := "<Delete><Quiet>true</Quiet>"
	for i := range keys {
		body += "<Object><Key>" + key(i) + "</Key></Object>"
	}
	body += "</Delete>"
	sum := md5.Sum([]byte(body))
	if answer, err := client.Do(t.Context(), load.Request{
		Method: http.MethodPost, Query: url.Values{"delete": {""}}, Body: strings.NewReader(body), Size: int64(len(body)),
		Header: http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(sum[:])}},
	}); err == nil {
		answer.Body.Close()
	}
}

// Neither a delete of an absent key nor an overwrite adds to a bucket's usage, but each is in the log on the nodes.
func TestOneKeysChangesDoNotFillTheDisks(t *testing.T) {
	t.Parallel()
	name := strings.Repeat("x", 1000)
	for what, flood := range map[string]func(*testing.T, *load.Client, int){
		"deletes": func(t *testing.T, client *load.Client, round int) {
			deleteInBatch(t, client, 200, func(i int) string { return fmt.Sprint(name, "-", round, "-", i) })
		},
		"one object deleted many times at once": func(t *testing.T, client *load.Client, round int) {
			for i := 0; i < 30 && round == 0; i++ {
				_ = client.Put(t.Context(), load.Object{Key: fmt.Sprint(name, i), Size: 1})
			}
			deleteInBatch(t, client, 100, func(int) string { return fmt.Sprint(name, round) })
		},
		"overwrites": func(t *testing.T, client *load.Client, _ int) {
			for range 30 {
				_ = client.Put(t.Context(), load.Object{Key: name, Size: 1})
			}
		},
	} {
		t.Run(what, func(t *testing.T) {
			labtest.Simulate(t, fixture.TinySites+" --rtt 0 --reclaim-after 1s --node-capacity 4MB", func(t *testing.T, c *labtest.Cluster) {
				etcd := fixture.DialAs(c, "admin", 1)
				defer etcd.Close()
				records := catalog.New([]*clientv3.Client{etcd})
				key := catalog.NewAccessKey("", map[string]catalog.Access{labtest.Bucket: catalog.ReadWrite})
				c.Must(records.CreateAccessKey(t.Context(), key))
				c.Must(records.Configure(t.Context(), labtest.Bucket, func(s *catalog.Settings) { s.Quota = 1e6 }))
				time.Sleep(2 * time.Second)
				client := fixture.ClientOf(c, labtest.Bucket, load.Credentials{AccessKey: key.ID, SecretKey: key.Secret})
				defer client.Close()
				c.Must(client.Put(t.Context(), load.Object{Key: "own", Size: 10}))
				for round := range 30 {
					flood(t, client, round)
				}
				time.Sleep(5 * time.Second)
				site := labtest.Site(c.Status(), "b")
				fixture.AtMost(t, "the log's share of a site's disks", float64(site.Log.Bytes)/float64(site.Capacity), 0.05)

				c.Must(client.Delete(t.Context(), "own"))
				c.Stored = fixture.PutEach(t, c, "another key's/", 5)
				c.Verify(c.Clients)
			})
		})
	}
}

// The quota belongs to the name, and so does the ration.
func TestMakingABucketAgainAndAgainDoesNotFillTheDisks(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --rtt 0 --reclaim-after 1s --node-capacity 2MB", func(t *testing.T, c *labtest.Cluster) {
		name := strings.Repeat("x", 63)
		client := fixture.ClientOf(c, name, load.Credentials{})
		defer client.Close()
		c.Must(client.CreateBucket(t.Context()))
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
			return cat.Configure(t.Context(), name, func(s *catalog.Settings) { s.Quota = 1e6 })
		})
		time.Sleep(2 * time.Second)
		for range 1000 {
			c.Must(client.Delete(t.Context(), "")) // the bucket, which is never refused
			err := client.CreateBucket(t.Context())
			if load.StatusOf(err) == http.StatusServiceUnavailable {
				break
			}
			c.Must(err)
		}
		time.Sleep(5 * time.Second)
		site := labtest.Site(c.Status(), "b")
		fixture.AtMost(t, "the log's share of a site's disks", float64(site.Log.Bytes)/float64(site.Capacity), 0.05)
	})
}
