package restore_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// The timings are the defaults of a cluster file.
const twoCatalogGroups = fixture.SmallAndSlowToFree + " --gateways-per-site 1 --catalog-groups 2 " +
	"--reclaim-after 15m --abandon-after 6h --grace-period 168h --audit-every 24h"

// keyOfGroup gives a key that belongs in one of the catalog's groups. A restore takes those in order.
func keyOfGroup(t *testing.T, c *labtest.Cluster, g stripe.Group) (key string) {
	c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
		for n := 0; key == "" || cluster.Catalog.Group(labtest.Bucket, key) != g; n++ {
			key = fmt.Sprint("scene", n)
		}
		return nil
	}))
	return key
}

// copyBothGroups gives a function that has both catalog groups go back to now.
func copyBothGroups(c *labtest.Cluster) (rollBack func()) {
	goBack := c.CopyGroup("catalog1")
	time.Sleep(15 * time.Second) // until they serve again
	return func() {
		time.Sleep(10 * time.Second)
		goBack()
	}
}

// breakOffRestore ends a restore when it has changed the first group's records, and not yet the second's.
func breakOffRestore(t *testing.T, c *labtest.Cluster) (r *recovery.Report) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var groups int
	err := fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) (err error) {
		r, err = recovery.Restore(ctx, cluster, recovery.Options{LostObjects: true, Progress: func(step string, done, _ int) {
			if step == "listing the volumes" && done == 1 {
				groups++
			}
			if groups == 2 {
				cancel()
			}
		}})
		c.Note("broken off: %+v", r)
		return err
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the restore was not broken off: %v", err)
	}
	return r
}

// hasOneOf fails unless a key gives one of some versions.
func hasOneOf(t *testing.T, c *labtest.Cluster, versions ...load.Object) {
	t.Helper()
	time.Sleep(15 * time.Second) // for the gateways to see that the groups are open
	var errs []error
	for _, o := range versions {
		err := c.At("b")[0].Get(t.Context(), o)
		if err == nil {
			return
		}
		errs = append(errs, err)
	}
	t.Errorf("%s has none of its versions: %v", versions[0].Key, errors.Join(errs...))
}

// A PUT is acknowledged in the time that is lost, and the next of its key gets no answer. Every node runs throughout.
func TestARestoreThatIsRunAgainKeepsAnAcknowledgedKey(t *testing.T) {
	labtest.Simulate(t, twoCatalogGroups, func(t *testing.T, c *labtest.Cluster) {
		key := keyOfGroup(t, c, 0)
		acknowledged, unanswered := load.Object{Key: key, Seed: 1, Size: 3000}, load.Object{Key: key, Seed: 2, Size: 5e4}
		rollBack := copyBothGroups(c)
		c.Must(c.At("b")[0].Put(t.Context(), acknowledged))
		fixture.LeaveOrphan(t, c, unanswered)
		rollBack()

		if r := breakOffRestore(t, c); r.Recent+r.SetAside != 1 {
			t.Fatalf("the first run did not find the unanswered write: %+v", r)
		}
		fixture.RestoreMetadata(c, "--lost-objects")
		hasOneOf(t, c, acknowledged, unanswered)
	})
}

// The same, but nobody breaks the restore off. The first run has too few nodes to read another object.
func TestARestoreWithManyNodesDownKeepsAnAcknowledgedKey(t *testing.T) {
	labtest.Simulate(t, twoCatalogGroups, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, key := t.Context(), c.At("b")[0], keyOfGroup(t, c, 0)
		acknowledged, unanswered := load.Object{Key: key, Seed: 1, Size: 3000}, load.Object{Key: key, Seed: 2, Size: 5e4}
		other := load.Object{Key: keyOfGroup(t, c, 1), Size: 300e3}
		rollBack := copyBothGroups(c)
		c.Must(errors.Join(client.Put(ctx, acknowledged), client.Put(ctx, other)))
		var off []string
		for site := range slices.Chunk(holdersOfCopies(t, c, other.Key), 4) {
			off = append(off, site[:2]...)
		}
		fixture.LeaveOrphan(t, c, unanswered)
		rollBack()

		c.Lab("kill", off...)
		fixture.RestoreMetadata(c)
		c.Lab("start", off...)
		time.Sleep(5 * time.Second)
		fixture.RestoreMetadata(c, "--lost-objects")
		hasOneOf(t, c, acknowledged, unanswered)
	})
}

// Each key has another history of up to three requests in the time that is lost: P is a PUT, M a multipart upload, D a delete,
// and u a PUT that is stored and gets no answer. The first letter is what came before that time.
func TestARestoreThatIsRunAgainDecidesAsBefore(t *testing.T) {
	labtest.Simulate(t, twoCatalogGroups, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, histories := t.Context(), c.At("b")[0], []string{"-", "P"}
		for i := 0; len(histories[i]) < 4; i++ {
			for _, request := range "PMDu" {
				histories = append(histories, histories[i]+string(request))
			}
		}
		keys := make(map[string]string)
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			for _, h := range histories {
				for n := 0; keys[h] == "" || cluster.Catalog.Group(labtest.Bucket, keys[h]) != 0; n++ {
					keys[h] = fmt.Sprint(h, n)
				}
			}
			return nil
		}))
		play := func(turn int) {
			var all errgroup.Group
			var unanswered []load.Object
			for h, key := range keys {
				switch o := (load.Object{Key: key, Seed: uint64(turn), Size: 1e4}); (h + "---")[turn] {
				case 'P':
					all.Go(func() error { return client.Put(ctx, o) })
				case 'M':
					o.Parts = load.Serial
					all.Go(func() error { return client.Put(ctx, o) })
				case 'D':
					all.Go(func() error { return client.Delete(ctx, key) })
				case 'u':
					unanswered = append(unanswered, o)
				}
			}
			c.Must(all.Wait())
			leaveOrphans(t, c, unanswered)
		}
		records := func() (all []string) {
			c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
				return cluster.Catalog.Contents(0).Export(ctx, func(e catalog.Entry) error {
					all = append(all, fmt.Sprint(e.Bucket, "/", e.Key(), " ", stripe.RefsOf(e.Extents())))
					return nil
				})
			}))
			return all
		}
		play(0)
		rollBack := copyBothGroups(c)
		for turn := 1; turn <= 3; turn++ {
			play(turn)
		}
		rollBack()

		breakOffRestore(t, c)
		first := records()
		fixture.RestoreMetadata(c, "--lost-objects")
		second := records()
		for _, record := range first {
			if !slices.Contains(second, record) {
				t.Errorf("the second run drops %s", record)
			}
		}
		if len(first) != len(second) {
			t.Errorf("the first run left %d records, and the second %d", len(first), len(second))
		}
	})
}

// leaveOrphans is fixture.LeaveOrphan for many keys at once. It returns when the cluster serves again.
func leaveOrphans(t *testing.T, c *labtest.Cluster, objects []load.Object) {
	members := catalogMembers(c)
	var begun, ended sync.WaitGroup
	down := make(chan struct{})
	begun.Add(len(objects))
	for _, o := range objects {
		ended.Go(func() {
			finish := fixture.BeginHeldPut(t.Context(), c.At("a")[0], o, nil)
			begun.Done()
			<-down
			_ = finish()
		})
	}
	begun.Wait()
	c.Lab("kill", members...)
	close(down)
	time.Sleep(time.Second)
	c.Lab("kill", "a-gateway1")
	ended.Wait()
	c.Lab("start", append(members, "a-gateway1")...)
	time.Sleep(15 * time.Second)
}

// leaveTornOrphan is fixture.LeaveOrphan for a PUT that has not reached the last site.
func leaveTornOrphan(t *testing.T, c *labtest.Cluster, o load.Object) {
	time.Sleep(time.Second)
	began := time.Now().Add(-time.Millisecond)
	fixture.LeaveOrphan(t, c, o)
	takeFromLastSite(t, c, began)
}

func catalogMembers(c *labtest.Cluster) []string {
	return slices.DeleteFunc(labtest.Names(c.Processes("meta", "")), func(name string) bool { return !strings.HasPrefix(name, "catalog") })
}

// takeFromLastSite frees there what clients have written since some time.
func takeFromLastSite(t *testing.T, c *labtest.Cluster, began time.Time) {
	fixture.FreeAsHealers(t, c, func(id stripe.ID, site topology.SiteID, _ code.Position) bool {
		return !id.Reserved() && !id.Blob().Time().Before(began) && int(site) == len(c.Sites)-1
	})
}

// With this a search decides a write as soon as the metadata is back, where it would leave that for hours.
const soonAbandoned = twoCatalogGroups + " --abandon-after 10s"

// seekTornWrite restores, and has the search for lost objects read the one write that no record names.
func seekTornWrite(t *testing.T, c *labtest.Cluster) {
	fixture.RestoreMetadata(c, "--no-backup")
	c.Eventually("", func() error { return c.At("b")[0].Put(t.Context(), load.Object{Key: "probe"}) })
	r := fixture.RestoreMetadata(c, "--lost-objects")
	if r.ReadBytes == 0 || r.Recent > 0 {
		t.Fatalf("the search did not decide the torn write: %+v", r)
	}
}

// A PUT is cut short when three of its four sites have it, so it cannot have been committed. One site then loses its disks,
// between two runs of the restore or after the only one.
func TestATornWriteDoesNotDisplaceAnAcknowledgedOne(t *testing.T) {
	t.Parallel()
	for name, brokenOff := range map[string]bool{"the restore is run again": true, "it is run once": false} {
		t.Run(name, func(t *testing.T) {
			labtest.Simulate(t, soonAbandoned+" --nodes-per-site 4 --racks-per-site 4", func(t *testing.T, c *labtest.Cluster) {
				key := keyOfGroup(t, c, 0)
				acknowledged, torn := load.Object{Key: key, Seed: 1, Size: 300e3}, load.Object{Key: key, Seed: 2, Size: 300e3}
				c.Must(c.At("b")[0].Put(t.Context(), acknowledged))
				rollBack := copyBothGroups(c)
				leaveTornOrphan(t, c, torn)
				rollBack()

				if brokenOff {
					breakOffRestore(t, c)
				} else {
					seekTornWrite(t, c)
				}
				c.Lab("destroy", c.Nodes("c")...)
				if brokenOff {
					fixture.RestoreMetadata(c, "--no-backup")
				}
				hasOneOf(t, c, acknowledged, torn)
			})
		})
	}
}

// The site that the PUT did not reach is off during the restore, so nothing shows that it was cut short. When that site is
// back, and before any repair, another loses its disks.
func TestATornWriteDisplacesNothingWhileTheNodesThatLackItAreSilent(t *testing.T) {
	labtest.Simulate(t, soonAbandoned+" --nodes-per-site 4 --racks-per-site 4", func(t *testing.T, c *labtest.Cluster) {
		key := keyOfGroup(t, c, 0)
		acknowledged, torn := load.Object{Key: key, Seed: 1, Size: 300e3}, load.Object{Key: key, Seed: 2, Size: 300e3}
		c.Must(c.At("b")[0].Put(t.Context(), acknowledged))
		rollBack := copyBothGroups(c)
		leaveTornOrphan(t, c, torn)
		rollBack()

		c.Lab("kill", append(c.Nodes("d"), labtest.Names(c.Processes("healer", "d"))...)...)
		seekTornWrite(t, c)
		c.Lab("destroy", c.Nodes("c")...)
		c.Lab("start", c.Nodes("d")...)
		hasOneOf(t, c, acknowledged, torn)
	})
}

// While a backup reads the first group, a key of the second is written twice. The later PUT's gateway dies before its verdict,
// and the earlier PUT's stripes are freed, since it was replaced.
func TestAWriteWithNoVerdictThatABackupCaughtKeepsItsKey(t *testing.T) {
	labtest.Simulate(t, twoCatalogGroups, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, key := t.Context(), c.At("b")[0], keyOfGroup(t, c, 1)
		acknowledged, unanswered := load.Object{Key: key, Seed: 1, Size: 3000}, load.Object{Key: key, Seed: 2, Size: 5e4}
		c.Must(client.Put(ctx, load.Object{Key: keyOfGroup(t, c, 0), Size: 3000}))
		putAndFree := func(o load.Object, verdicts bool) {
			time.Sleep(time.Second)
			c.Must(client.Put(ctx, o))
		}
		meanwhile := sync.OnceFunc(func() {
			putAndFree(acknowledged, false)
			putAndFree(unanswered, true)
		})
		backup := filepath.Join(t.TempDir(), "backup")
		c.Must(fixture.WithSimulatedMetadata(t, c, func(cluster recovery.Cluster) error {
			_, err := recovery.Backup(ctx, cluster, backup, func(string, int, int) { meanwhile() })
			return err
		}))
		fixture.EraseMembers(c, "catalog")
		fixture.RestoreMetadata(c, backup) // the nodes take that verdict for one that an audit has freed
		hasOneOf(t, c, unanswered)
	})
}

// A part is acknowledged, and is then sent again and cut short. The client completes the upload with the first.
func TestATornPartDisplacesNoAcknowledgedPart(t *testing.T) {
	labtest.Simulate(t, soonAbandoned, func(t *testing.T, c *labtest.Cluster) {
		ctx, client := t.Context(), c.At("b")[0]
		o, torn := load.Object{Key: "scene", Seed: 1, Size: 300e3}, load.Object{Key: "scene", Seed: 2, Size: 300e3}
		u := beginRawUpload(t, c, client, o, nil)
		c.Must(u.send(ctx))
		rollBack := copyBothGroups(c)

		began, members := time.Now(), catalogMembers(c)
		rest, open := io.Pipe()
		var sending sync.WaitGroup
		sending.Go(func() {
			_ = fixture.SendAndClose(ctx, c.At("a")[0], load.Request{
				Method: http.MethodPut, Key: o.Key, Query: url.Values{"uploadId": {u.UploadID}, "partNumber": {"1"}},
				Size: o.Size, Body: io.MultiReader(torn.Reader(0, o.Size-1), rest),
			})
		})
		time.Sleep(time.Second)
		c.Lab("kill", members...)
		_, err := io.Copy(open, torn.Reader(o.Size-1, 1))
		c.Must(errors.Join(err, open.Close()))
		time.Sleep(2 * time.Second)
		c.Lab("kill", "a-gateway1")
		sending.Wait()
		c.Lab("start", append(members, "a-gateway1")...)
		takeFromLastSite(t, c, began)
		rollBack()

		seekTornWrite(t, c)
		time.Sleep(15 * time.Second)
		c.Must(u.complete(ctx))
		c.Must(client.Get(ctx, o))
	})
}

// An upload is completed. The object is then deleted, and its stripes are freed.
func TestAnUploadWhoseObjectWasDeletedStaysClosed(t *testing.T) {
	labtest.Simulate(t, twoCatalogGroups, func(t *testing.T, c *labtest.Cluster) {
		ctx, client, o := t.Context(), c.At("b")[0], load.Object{Key: "scene", Size: 3000}
		u := beginRawUpload(t, c, client, o, nil)
		c.Must(u.send(ctx))
		rollBack := copyBothGroups(c)
		c.Must(u.complete(ctx))
		c.Must(client.Delete(ctx, o.Key))
		rollBack()

		fixture.RestoreMetadata(c, "--no-backup")
		time.Sleep(15 * time.Second)
		if open := fixture.CountOpenUploads(t, client); open > 0 {
			t.Errorf("it is open again, and to complete it gives %v", u.complete(ctx))
		}
	})
}
