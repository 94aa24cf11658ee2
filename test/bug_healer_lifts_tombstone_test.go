package test

import (
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A stripe of a write that is under way is buried, so that every site may free it. Nothing that a healer's certificate
// does after that may let the write commit. This needs the embedded etcd, since the simulated one checks no roles.
func TestAHealerCannotUndoABurial(t *testing.T) {
	bug.Known(t, "healer_lifts_tombstone")
	c := labtest.Start(t, strings.Fields("--sites 3 --nodes-per-site 4 --racks-per-site 4 --fragments-per-site 4 --profile mbr "+
		"--gateways-per-site 1 --rtt 0 --node-memory 512MB --dead-after 5m")...)
	operator, thief := dialAs(c, "admin", 1), dialAs(c, "a-healer1", 1)
	defer operator.Close()
	defer thief.Close()
	ctx, records := t.Context(), catalog.New([]*clientv3.Client{operator})
	for name, lift := range map[string]func(key, other string) error{
		"deleted":     func(key, _ string) error { _, err := thief.Delete(ctx, key); return err },
		"overwritten": func(key, other string) error { _, err := thief.Put(ctx, key, other); return err },
	} {
		blob, decoy := stripe.NewBlob(0, time.Now()), stripe.NewBlob(0, time.Now())
		_, err := records.Settle(ctx, []stripe.ID{blob.Stripe(0), decoy.Stripe(9)}, time.Time{})
		c.Must(err)
		other, err := operator.Get(ctx, "m"+string(decoy[:]))
		c.Must(err)
		t.Logf("the healer's write gave: %v", lift("m"+string(blob[:]), string(other.Kvs[0].Value)))
		o := &catalog.Object{Key: name, Size: 100, Extents: []stripe.Extent{{Stripe: blob.Stripe(0), Volume: 1, PartSize: 9, Length: 100}}}
		if records.Commit(ctx, labtest.Bucket, o, catalog.Condition{}) == nil {
			t.Errorf("a stripe that was called dead is committed, once its tombstone is %s", name)
		}
	}
}
