package security_test

import (
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A gateway's certificate moves a multipart object's record to another key, so that its trace stays in use, and releases its part.
func TestAWriteOnceObjectThatLosesItsKeyAndOnlyItsPartsRaisesAWarning(t *testing.T) {
	bug.Known(t, "write_once_pieces_unwarned")
	labtest.Simulate(t, forgeable, func(t *testing.T, c *labtest.Cluster) {
		o := load.Object{Key: "kept", Size: 1e6, Parts: load.Serial}
		c.Must(c.Clients[0].Put(t.Context(), o))
		parts := stripe.RefsOf(recordOf(t, c, o.Key).Extents)
		writeOnceOf(t, c, 0)
		etcd := fixture.DialAs(c, "a-gateway1", 1)
		defer etcd.Close()
		rename := strings.NewReplacer(o.Key, "gone")
		for _, prefix := range []string{"o", "r"} { // the object, and its stripes' references
			records, err := etcd.Get(t.Context(), prefix, clientv3.WithPrefix())
			c.Must(err)
			for _, kv := range records.Kvs {
				_, err = etcd.Delete(t.Context(), string(kv.Key))
				c.Must(err)
				_, err = etcd.Put(t.Context(), rename.Replace(string(kv.Key)), rename.Replace(string(kv.Value)))
				c.Must(err)
			}
		}
		blob := parts[0].ID.Blob()
		forgeDeaths(t, c, "a-gateway1", parts, "r"+string(blob[:]))
		c.Await("its grace period has begun", reprieves(1))
		if s, met := fixture.StatusWithin(c, grace/2, func(s *report.Status) bool { return len(s.Problems) > 0 }); !met {
			t.Errorf("half of it has passed, and the problems are %v", s.Problems)
		}
	})
}
