package gc_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/test/fixture"
	"github.com/regrow-archive/regrow/test/labtest"
)

// Healers may not end an upload, so the gateways must.
func TestGatewaysPruneTheCatalog(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply, func(t *testing.T, c *labtest.Cluster) {
		etcd := fixture.DialAs(c, "admin", 1)
		defer etcd.Close()
		// Only what lies behind the healers' places in the log is pruned, so they are given a later entry to read.
		later := stripe.NewBlob(0, time.Now().Add(-time.Hour))
		_, err := etcd.Put(t.Context(), "l"+string(later[:]), "an entry of the log")
		c.Must(err)
		time.Sleep(time.Minute)
		old := stripe.NewBlob(0, time.Now().Add(-48*time.Hour))
		entry := "l" + string(old[:])
		_, err = etcd.Put(t.Context(), entry, "an old entry of the log")
		c.Must(err)
		c.Lab("kill", labtest.Names(c.Processes("healer", ""))...)
		c.Lab("restart", labtest.Names(c.Processes("gateway", "a"))...)
		c.Eventually("the entry is gone", func() error {
			got, err := etcd.Get(t.Context(), entry)
			if err == nil && len(got.Kvs) > 0 {
				err = errors.New("it is there")
			}
			return err
		})
	})
}

// Healers read an entry of the log of deletes only once it is as old as reclaim_after.
func TestTheLogOfDeletesOutlastsALongReclaimAfter(t *testing.T) {
	labtest.Simulate(t, fixture.IdlesCheaply+" --reclaim-after 72h", func(t *testing.T, c *labtest.Cluster) {
		etcd := fixture.DialAs(c, "admin", 1)
		defer etcd.Close()
		for _, age := range []time.Duration{70 * time.Hour, 100 * time.Hour} {
			blob := stripe.NewBlob(0, time.Now().Add(-age))
			_, err := etcd.Put(t.Context(), "l"+string(blob[:]), "an entry of the log")
			c.Must(err)
		}
		c.Lab("restart", labtest.Names(c.Processes("gateway", "a"))...)
		c.Eventually("just the entry that is not yet due is left", func() error {
			got, err := etcd.Get(t.Context(), "l", clientv3.WithPrefix())
			if err == nil && len(got.Kvs) != 1 {
				err = fmt.Errorf("%d are", len(got.Kvs))
			}
			return err
		})
	})
}
