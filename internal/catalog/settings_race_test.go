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
		rounds  int
	}{
		"versioning": {
			func(c *Catalog) error { return c.SetVersioning(ctx, bucket, Enabled) },
			func(b *bucketRecord) { b.Versioning = Enabled }, 1,
		},
		"rules": {
			func(c *Catalog) error { return c.Configure(ctx, bucket, func(s *Settings) { s.CORS = "rules" }) },
			func(b *bucketRecord) { b.Settings.CORS = "rules" }, 1,
		},
		"other rules": {
			func(c *Catalog) error { return c.Configure(ctx, bucket, func(s *Settings) { s.CORS = "rules" }) },
			func(b *bucketRecord) { b.Settings.CORS += "other" }, 2,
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
			if rivals != c.rounds {
				t.Errorf("it lost to %d rivals, and not %d", rivals, c.rounds)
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

// The first rival may have been given up before the change began.
func TestAChangeThatLosesOneRoundIsStillMade(t *testing.T) {
	quota, rules := func(s *Settings) { s.Quota = 7 }, func(s *Settings) { s.CORS = "given up" }
	for name, rivals := range map[string][]func(*Settings){"a quota": {quota}, "other rules": {rules}, "both": {rules, quota}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, 2)
			overtake := sync.OnceFunc(func() {
				for _, edit := range rivals {
					w.must(w.Configure(ctx, bucket, edit))
				}
			})
			w.must(w.gateway(func(c *call) (*pb.TxnResponse, error) {
				if c.writes() {
					overtake()
				}
				return c.send()
			}).Configure(ctx, bucket, func(s *Settings) { s.CORS = "rules" }))
			if b, err := w.readBucket(ctx, bucket); err != nil || b.Settings.CORS != "rules" {
				t.Errorf("the settings are %+v: %v", b.Settings, err)
			}
		})
	}
}
