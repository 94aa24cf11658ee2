package catalog

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func TestARevivedVersionDisplacesNoRecordThatIsOnlyCurrent(t *testing.T) {
	t.Parallel()
	for _, left := range []string{"a null version that was just revived", "only the newest's copy"} {
		w := startVersioned(t, 1)
		began, older := w.now(), w.put(key, "older")
		w.must(w.SetVersioning(ctx, bucket, Suspended))
		newest := w.put(key, "newest")
		lost := []*Object{older}
		losses := []clientv3.Op{clientv3.OpDelete(older.recordKey(bucket)), clientv3.OpDelete(newest.recordKey(bucket))}
		if left != "only the newest's copy" {
			lost, losses = []*Object{newest, older}, append(losses, clientv3.OpDelete(objectKey(bucket, key)))
		}
		w.must(w.home().writeAll(ctx, losses))
		hold := w.hold()
		for _, o := range lost {
			found := Entry{Bucket: bucket, Object: &Object{Key: key, Size: o.Size, Extents: o.Extents}}
			_, err := hold.Revive(ctx, Found{Entry: found, Began: began, Superseded: o != newest})
			w.must(err)
		}
		if fates, err := w.Fates(ctx, ids(newest.Extents), time.Time{}); err != nil || len(fates) > 0 {
			t.Errorf("with %s, the newest version has become garbage: %v, %v", left, fates, err)
		}
	}
}

// Each call takes 70 ms, in which another gateway writes the key.
func TestAHotKeyWithVersionsStarvesNoWriter(t *testing.T) {
	t.Parallel()
	for _, versioning := range []Versioning{Unversioned, Enabled, Suspended} {
		for _, behind := range []time.Duration{0, 500 * time.Millisecond, 3 * time.Second} {
			w, now, tries := start(t, 1).ofMembers(), time.Now().Truncate(time.Second), 0
			if versioning != Unversioned {
				w.must(w.SetVersioning(ctx, bucket, versioning))
			}
			distant := w.gateway(func(c *call) (*pb.TxnResponse, error) {
				if c.writes() {
					tries, now = tries+1, now.Add(70*time.Millisecond)
					w.put(key, "near")
				}
				return c.send()
			})
			w.now, distant.now = func() time.Time { return now }, func() time.Time { return now.Add(-behind) }
			limited := WhileWanted(ctx, func() error {
				if tries == 35 { // which take a gateway's 5 s
					return errors.New("starved")
				}
				return nil
			})
			if err := distant.Commit(limited, bucket, w.object(key, "far", 1), Condition{}); err != nil || tries > 8 {
				t.Errorf("with versioning %q and a clock %v behind, a write took %d tries: %v", versioning, behind, tries, err)
			}
		}
	}
}

// Some transactions get no answer, and arrive later, many times or never.
func TestVersionsOutlastRacingWritersRecodersAndHealers(t *testing.T) {
	t.Parallel()
	w := start(t, 1)
	var mu sync.Mutex
	var late []*call
	var written []stripe.Extent
	kept := make(map[string]bool)
	locked := func(f func()) { mu.Lock(); defer mu.Unlock(); f() }
	c := w.gateway(func(c *call) (*pb.TxnResponse, error) {
		var again *call
		locked(func() {
			if len(late) > 0 && rand.IntN(4) == 0 {
				again = late[len(late)-1-rand.IntN(min(len(late), 3))]
			}
		})
		if again != nil {
			_, _ = again.send()
		}
		if !c.writes() || rand.IntN(8) > 0 {
			return c.send()
		}
		locked(func() { late = append(late, c) })
		return nil, errLost
	})
	turn := func() error {
		page, err := c.ListVersions(ctx, bucket, Query{Limit: 3})
		if err != nil {
			return err
		}
		o, op := w.object(key, "", 1), rand.IntN(14)
		if len(page.Entries) == 0 {
			op = 0
		} else if op >= 6 {
			o = page.Entries[rand.IntN(len(page.Entries))]
		}
		var fresh []stripe.Extent
		switch {
		case op < 3:
			fresh, err = o.Extents, c.Commit(ctx, bucket, o, Condition{})
		case op == 3:
			u := w.upload(key)
			p := w.part(u, 1, 1+rand.IntN(2)*maxInline)
			fresh, err = p.Extents, c.Complete(ctx, u, []Part{p}, o, Condition{})
		case op == 4:
			return c.Delete(ctx, bucket, key, Condition{})
		case op == 5:
			return w.SetVersioning(ctx, bucket, []Versioning{Enabled, Suspended}[rand.IntN(2)])
		case op < 10:
			locked(func() { kept[o.VersionID] = false })
			_, err := c.DeleteVersion(ctx, bucket, key, o.VersionID, Condition{})
			return err
		case op < 12 && len(o.Extents) > 0:
			fresh = w.written(key, 1)
			if err = c.Relocate(ctx, bucket, o, Write{len(o.Parts), o.Extents}, fresh); errors.Is(err, ErrPrecondition) {
				return nil
			}
		default:
			var all []stripe.ID
			locked(func() { all = ids(written) })
			_, err := c.Settle(ctx, all, time.Time{})
			return err
		}
		locked(func() {
			written = append(written, fresh...)
			if _, known := kept[o.VersionID]; !known && o.id() != NullVersion {
				kept[o.VersionID] = true
			}
		})
		return err
	}
	var all sync.WaitGroup
	for range 6 {
		all.Go(func() {
			for range 15 {
				if err := turn(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	all.Wait()

	page, err := w.ListVersions(ctx, bucket, Query{Limit: maxPage})
	w.must(err)
	m := &versionModel{world: w, random: rand.New(rand.NewPCG(0, 0)), versions: make(map[string][]*modelled), dead: written}
	var alive []stripe.Extent
	for _, o := range page.Entries {
		extents, _, err := w.Extents(ctx, bucket, o, 0, o.Size)
		w.must(err)
		m.compareVersion(key, o.VersionID, &modelled{o.VersionID, o.DeleteMarker, extents})
		if o.Latest {
			m.compareVersion(key, "", &modelled{o.VersionID, o.DeleteMarker, extents})
		}
		alive, kept[o.VersionID] = append(alive, extents...), false
		if len(extents) > 0 && w.count(blobKey(markSpace, extents[0].Stripe.Blob())) > 0 {
			t.Errorf("version %s was buried", o.VersionID)
		}
	}
	for id, missing := range kept {
		if missing {
			t.Errorf("version %s is lost", id)
		}
	}
	m.compareExport()
	dead := ids(slices.DeleteFunc(written, func(e stripe.Extent) bool { return slices.Contains(alive, e) }))
	w.wantDead(w.Catalog, slices.Concat(ids(alive), dead), dead)
	if !slices.Equal(w.released(), dead) {
		t.Error("the log does not name just the dead stripes")
	}
}
