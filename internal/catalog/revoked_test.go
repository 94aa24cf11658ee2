package catalog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestAChangeOnItsWayEndsWithItsAccessKey(t *testing.T) {
	t.Parallel()
	w := start(t, 3)
	changes := map[string]func(context.Context, *Catalog) error{
		"versioning": func(ctx context.Context, c *Catalog) error { return c.SetVersioning(ctx, bucket, Suspended) },
	}
	for i := range 8 { // so that each group has some
		key := fmt.Sprint(i)
		w.put(key, "kept")
		changes["put "+key] = func(ctx context.Context, c *Catalog) error {
			return c.Commit(ctx, bucket, w.object(key, "", 1), Condition{})
		}
		changes["delete "+key] = func(ctx context.Context, c *Catalog) error { return c.Delete(ctx, bucket, key, Condition{}) }
	}
	for name, change := range changes {
		k := NewAccessKey("", nil)
		w.must(w.CreateAccessKey(ctx, k))
		revoke := sync.OnceFunc(func() { w.must(w.RevokeAccessKey(ctx, k.ID)) })
		slow := w.gateway(func(sent *call) (*pb.TxnResponse, error) {
			if sent.writes() {
				revoke()
			}
			return sent.send()
		})
		if err := change(MadeWith(ctx, k.ID), slow); !errors.Is(err, ErrNoSuchAccessKey) {
			t.Errorf("%s gave %v", name, err)
		}
	}
	if n := w.count(objectSpace); n != 8 {
		t.Errorf("%d of 8 objects are left", n)
	}
	w.must(changes["delete 0"](MadeWith(ctx, "another"), w.Catalog))
}
