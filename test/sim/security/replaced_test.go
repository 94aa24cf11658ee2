package security_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A gateway's certificate gives one key the record of another, and releases the first one's stripe.
func TestAWriteOnceKeyThatIsPointedAtOtherBytesRaisesAWarning(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		refs := writeOnceOf(t, c, 2)
		etcd := fixture.DialAs(c, "a-gateway1", 1)
		defer etcd.Close()
		objects, err := etcd.Get(t.Context(), "o", clientv3.WithPrefix())
		c.Must(err)
		_, err = etcd.Put(t.Context(), string(objects.Kvs[0].Key), string(objects.Kvs[1].Value))
		c.Must(err)
		forgeDeaths(t, c, "a-gateway1", refs[:1])
		c.Await("its grace period has begun", reprieves(1))
		warned := func(s *report.Status) bool { return fixture.Warns(s, report.ErasingWriteOnce) }
		if s, met := fixture.StatusWithin(c, grace/2, warned); !met {
			t.Errorf("half of it has passed, and the problems are %v", s.Problems)
		}
		if r := fixture.RestoreMetadata(c, "--no-backup", "--group", "catalog1"); r.SetAside != 1 {
			t.Errorf("the warning's remedy does not save the true object: %+v", r)
		}
		c.Await("nothing is to be erased", reprieves(0))
	})
}

// recordOf reads the record of an object.
func recordOf(t *testing.T, c *labtest.Cluster, key string) *catalog.Object {
	etcd := fixture.DialAs(c, "admin", 1)
	defer etcd.Close()
	o, err := catalog.New([]*clientv3.Client{etcd}).Lookup(t.Context(), labtest.Bucket, key)
	c.Must(err)
	return o
}

// A thief frees two keys of packed parts, and uploads them again. The new objects are sound, and of the old sizes.
func TestOnlyTheBytesTellAReplacedWriteOnceObjectFromARepeatedOne(t *testing.T) {
	labtest.Simulate(t, fixture.TinySites+" --reclaim-after 1s --grace-period 1h", func(t *testing.T, c *labtest.Cluster) {
		repeated := load.Object{Key: "repeated", Size: 9e6, Thin: true, Parts: load.Together}
		replaced := load.Object{Key: "replaced", Size: 9e6, Thin: true, Parts: load.Together}
		var refs []stripe.Ref
		for _, o := range []load.Object{repeated, replaced} {
			c.Must(c.Clients[0].Put(t.Context(), o))
			refs = append(refs, stripe.RefsOf(recordOf(t, c, o.Key).Extents)...)
		}
		refs = append(slices.Compact(refs), stripe.RefsOf(recordOf(t, c, repeated.Key).Trace)...)
		writeOnceOf(t, c, 0)
		forgeDeaths(t, c, "a-gateway1", refs, "r", "o")
		replaced.Seed++
		c.Must(c.Clients[0].Put(t.Context(), repeated))
		c.Must(c.Clients[0].Put(t.Context(), replaced))
		c.Await("their grace periods have begun", reprieves(len(refs)))
		names := func(key string) func(*report.Status) bool {
			return func(s *report.Status) bool {
				return slices.ContainsFunc(s.Problems, func(p report.Problem) bool {
					return strings.Contains(p.Text, labtest.Bucket+"/"+key)
				})
			}
		}
		if s, met := fixture.StatusWithin(c, time.Minute, names(replaced.Key)); !met || !fixture.Warns(s, report.ConflictingWriteOnce) {
			t.Errorf("other bytes raise %v", s.Problems)
		}
		// A comparison that cannot be made warns after five minutes.
		time.Sleep(5 * time.Minute)
		if s, met := fixture.StatusWithin(c, time.Minute, names(repeated.Key)); met {
			t.Errorf("the same bytes raise %v", s.Problems)
		}
	})
}

func TestAnAbortedUploadThatIsSentAgainWholeRaisesNoWarning(t *testing.T) {
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		writeOnceOf(t, c, 0)
		ctx, o := t.Context(), load.Object{Key: "scene", Size: 300e3}
		u, err := c.Clients[0].StartUpload(ctx, o)
		c.Must(err)
		c.Must(u.SendParts(ctx, 120e3))
		c.Must(u.Abort(ctx))
		c.Must(c.Clients[0].Put(ctx, o))
		c.Await("the parts' grace periods have begun", reprieves(3))
		if s, met := fixture.StatusWithin(c, 10*time.Second, func(s *report.Status) bool { return len(s.Problems) > 0 }); met {
			t.Errorf("%+v", s.Problems)
		}
	})
}
