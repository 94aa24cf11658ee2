package catalog

import (
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A rival gets in before each of a request's first writes, and dies before it has told the other groups.
func TestChangesOfOneSettingDoNotTakeTurns(t *testing.T) {
	for name, c := range map[string]struct {
		request func(*Catalog) error
		rival   func(*bucketRecord)
	}{
		"versioning": {
			func(c *Catalog) error { return c.SetVersioning(ctx, bucket, Enabled) },
			func(b *bucketRecord) { b.Versioning = Enabled },
		},
		"rules": {
			func(c *Catalog) error { return c.Configure(ctx, bucket, func(s *Settings) { s.CORS = "rules" }) },
			func(b *bucketRecord) { b.Settings.CORS = "rules" },
		},
		"other rules": {
			func(c *Catalog) error { return c.Configure(ctx, bucket, func(s *Settings) { s.CORS = "rules" }) },
			func(b *bucketRecord) { b.Settings.CORS += "other" },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, 2)
			var last bucketRecord
			rivals := 0
			w.must(c.request(w.gateway(func(call *call) (_ *pb.TxnResponse, err error) {
				// A group's copy is written only when a comparison fails.
				if call.writes() && len(call.Success[0].GetRequestTxn().GetSuccess()) > 0 && rivals < 5 {
					rivals++
					last, err = w.readBucket(ctx, bucket)
					w.must(err)
					last, err = w.advance(ctx, bucket, last, c.rival)
					w.must(err)
				}
				return call.send()
			})))
			if rivals != 1 {
				t.Errorf("it lost to %d rivals, of which the first made it moot", rivals)
			}
			w.must(w.eachGroup(func(g *group) error {
				seen, err := g.read(ctx, linearizable, one(copySpace+bucket))
				if err != nil {
					return err
				}
				copied, err := decodeBucket(seen.first(0))
				if copied.Version < last.Version {
					t.Errorf("group %d has not been told", g.id)
				}
				return err
			}))
		})
	}
}

func TestAChangeThatLosesToOneOfAnotherSettingIsStillMade(t *testing.T) {
	t.Parallel()
	w := start(t, 2)
	var rival sync.Once
	w.must(w.gateway(func(c *call) (*pb.TxnResponse, error) {
		if c.writes() {
			rival.Do(func() { w.must(w.Configure(ctx, bucket, func(s *Settings) { s.Quota = 7 })) })
		}
		return c.send()
	}).Configure(ctx, bucket, func(s *Settings) { s.CORS = "rules" }))
	b, err := w.readBucket(ctx, bucket)
	if err != nil || b.Settings.Quota != 7 || b.Settings.CORS != "rules" {
		t.Errorf("the settings are %+v: %v", b.Settings, err)
	}
}
