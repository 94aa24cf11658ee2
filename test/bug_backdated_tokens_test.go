package test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/meta/catalog"
	"github.com/regrow-archive/regrow/internal/meta/clustermap"
	"github.com/regrow-archive/regrow/internal/testbed/bench/load"
	"github.com/regrow-archive/regrow/internal/testbed/bug"
	"github.com/regrow-archive/regrow/internal/versioned"
	"github.com/regrow-archive/regrow/test/labtest"
)

// A key is deleted, and is written again while a thief keeps verdicts off. Once the group has forgotten the delete's receipt,
// the thief fences it and dates all its tokens long ago.
func TestBackdatedTokensHaveNoRestoreRepeatAnOldDelete(t *testing.T) {
	bug.Known(t, "backdated_tokens")
	labtest.Simulate(t, smallAndSlowToFree+" --gateways-per-site 1", func(t *testing.T, c *labtest.Cluster) {
		ctx, client, o := t.Context(), c.Clients[0], load.Object{Key: "again", Size: 3000}
		c.Must(errors.Join(client.Put(ctx, o), client.Delete(ctx, o.Key)))
		inMap, thief := dialAs(c, "d-healer1", 0), dialAs(c, "d-healer1", 1)
		defer inMap.Close()
		defer thief.Close()
		c.Lab("kill", labtest.Names(c.Processes("healer", "d"))...)
		c.Must(clustermap.SiteRecords(inMap, 3).Set(ctx, map[string]any{"progress": struct{ Served time.Duration }{time.Hour}}))
		time.Sleep(10 * time.Second)
		o.Seed++
		c.Must(client.Put(ctx, o))

		c.Must(c.Sim.Skew(8*time.Hour, c.Sites...))
		c.Lab("restart", labtest.Names(c.Processes("gateway", ""))...) // which then prune at once
		time.Sleep(30 * time.Second)
		history := catalog.FenceOf(thief)
		h, err := history.Read(ctx, nil)
		c.Must(err)
		c.Must(history.Fence(ctx, h.Head.Era, "a theft"))
		h, err = history.Read(ctx, nil)
		c.Must(err)
		log := strings.TrimSuffix(history.VouchPrefix(), "a/v/")
		for _, token := range h.Tokens {
			keys := []string{fmt.Sprintf("%st/%016x%016x", log, token.Era, token.Seq)}
			if token == h.Head {
				keys = append(keys, log+"a/head")
			}
			token.Millis = 1
			for _, key := range keys {
				_, err := thief.Do(ctx, clientv3.OpPut(key, string(versioned.Format(1).Encode(token))))
				c.Must(err)
			}
		}
		c.AwaitFence("catalog1")
		restoreMetadata(c, "--no-backup")
		if err := settledRead(t, c, client, o); err != nil {
			t.Errorf("the object that was written since the delete gives %v", err)
		}
	})
}
