package security_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A gateway's certificate gives one key the record of another, and releases the first one's stripe.
func TestAWriteOnceKeyThatIsPointedAtOtherBytesRaisesAWarning(t *testing.T) {
	bug.Known(t, "write_once_replaced_unwarned")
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
	})
}
