package restore_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// In such a cluster, any stripe that nothing keeps alive is erased within the time of freeing.
const (
	freesAtOnce = fixture.FreesSoon + " --grace-period 5s --in-memory"
	freeing     = 15 * time.Second
)

// writeVersions gives some keys a null version, a version with an id, and then a delete marker. It returns the newer versions first.
func writeVersions(t *testing.T, c *labtest.Cluster, small int) (layers [][]load.Object) {
	ctx, client, together := t.Context(), c.Clients[:1], load.Batch{Workers: 16}
	for seed := range uint64(2) {
		objects := []load.Object{{Key: "parts", Size: 300e3, Seed: seed}, {Key: "whole", Size: 2e6, Seed: seed}}
		for i := range small {
			objects = append(objects, load.Object{Key: fmt.Sprint("small/", i), Size: 20e3, Seed: seed})
		}
		u, err := client[0].StartUpload(ctx, objects[0])
		c.Must(err)
		c.Must(errors.Join(u.SendParts(ctx, 5<<20), u.Complete(ctx), client.PutAll(ctx, objects[1:], together).Err()))
		layers = slices.Insert(layers, 0, objects)
		fixture.EditCatalog(c, func(cat *catalog.Catalog) error { return cat.SetVersioning(ctx, labtest.Bucket, catalog.Enabled) })
	}
	c.Must(client.DeleteAll(ctx, layers[0], together).Err())
	return layers
}

func listVersions(t *testing.T, c *labtest.Cluster) []*catalog.Object {
	var page *catalog.Page[*catalog.Object]
	fixture.EditCatalog(c, func(cat *catalog.Catalog) (err error) {
		c.Eventually("", func() error {
			page, err = cat.ListVersions(t.Context(), labtest.Bucket, catalog.Query{Limit: 1000})
			return err
		})
		return nil
	})
	return page.Entries
}

// eraseNewest deletes each key's newest version by its id.
func eraseNewest(t *testing.T, c *labtest.Cluster) {
	newest := slices.DeleteFunc(listVersions(t, c), func(o *catalog.Object) bool { return !o.Latest })
	fixture.EditCatalog(c, func(cat *catalog.Catalog) error {
		for _, o := range newest {
			c.Eventually("", func() error {
				_, err := cat.DeleteVersion(t.Context(), labtest.Bucket, o.Key, o.VersionID, catalog.Condition{})
				return err
			})
		}
		return nil
	})
}

// uncover makes each layer current in its turn, and reads it.
func uncover(t *testing.T, c *labtest.Cluster, layers [][]load.Object) {
	for _, objects := range layers {
		eraseNewest(t, c)
		for _, o := range objects {
			c.Must(fixture.SettledRead(t, c, c.Clients[0], o))
		}
	}
}

func TestOldVersionsAreRecodedAndPackedAndFreedOnlyWhenDeleted(t *testing.T) {
	labtest.Simulate(t, freesAtOnce+" --pack-after 2s", func(t *testing.T, c *labtest.Cluster) {
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		c.Must(operator.PauseJob(t.Context(), "pack", true))
		c.Lab("kill", "d")
		c.Await("three sites", func(s *report.Status) bool { return s.WriteSites == 3 })
		time.Sleep(10 * time.Second) // until every gateway has heard
		layers := writeVersions(t, c, stripe.Crowd)
		before := listVersions(t, c)
		c.Lab("start", "d")
		c.Await("recoded", func(s *report.Status) bool { return s.Healthy && s.ThreeSiteBytes == 0 })
		c.Eventually("", func() error { return operator.PauseJob(t.Context(), "pack", false) })
		packed := func(o *catalog.Object) bool { return !o.DeleteMarker && o.Extents[0].Sharers >= stripe.Crowd }
		c.Await("packed", func(*report.Status) bool { return slices.ContainsFunc(listVersions(t, c), packed) })
		time.Sleep(freeing)
		wantSameVersions(t, c, before)
		uncover(t, c, layers)
		eraseNewest(t, c)
		c.Await("the space back", func(s *report.Status) bool { return s.Healthy && s.StoredBytes == 0 })
	})
}

func TestOldVersionsAreRepairedAndRestored(t *testing.T) {
	labtest.Simulate(t, freesAtOnce, func(t *testing.T, c *labtest.Cluster) {
		layers := writeVersions(t, c, 4)
		before := listVersions(t, c)
		lost := c.Holders(before[len(before)-1].Extents[0].Volume, c.Sites[1])[0]
		c.Lab("destroy", lost)
		c.AwaitState("dead", lost)
		operator, err := c.Admin()
		c.Must(err)
		defer operator.Close()
		c.Eventually("the old versions are whole", func() error {
			r, err := operator.Check(t.Context(), labtest.Bucket, "", protocol.InIndex, func(int64) {})
			if err != nil || len(r.Degraded) > 0 || int(r.Checked) != 2*len(layers[0]) {
				return fmt.Errorf("a check gives %+v: %v", r, err)
			}
			return nil
		})
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, "--no-backup")
		time.Sleep(freeing)
		wantSameVersions(t, c, before)
		uncover(t, c, layers)
	})
}

func TestLostVersionsComeBackUnderTheirIDs(t *testing.T) {
	labtest.Simulate(t, fixture.SmallAndSlowToFree, func(t *testing.T, c *labtest.Cluster) {
		layers := writeVersions(t, c, 2)
		before, ledgers := listVersions(t, c), fixture.DialAs(c, "admin", 1)
		defer ledgers.Close()
		rows, err := ledgers.Get(t.Context(), "v", clientv3.WithPrefix())
		c.Must(err)
		for i := 1; i < len(rows.Kvs); i += 3 { // each key's, between its marker and its null version
			_, err := ledgers.Delete(t.Context(), string(rows.Kvs[i].Key))
			c.Must(err)
		}
		if r := fixture.RestoreMetadata(c, "--lost-objects"); r.FromFragments != len(layers[0]) {
			t.Errorf("restored %+v", r)
		}
		wantSameVersions(t, c, before)
		uncover(t, c, layers)
	})
}

func wantSameVersions(t *testing.T, c *labtest.Cluster, before []*catalog.Object) {
	t.Helper()
	same := func(a, b *catalog.Object) bool { return a.VersionID == b.VersionID && a.ETag() == b.ETag() }
	if now := listVersions(t, c); !slices.EqualFunc(now, before, same) {
		t.Fatalf("there are %d versions for %d, or other ones", len(now), len(before))
	}
}
