package healer

import (
	"context"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// A healer whose disk hangs frees nothing, since it keeps its reprieves there, but its lease lives on. So it leaves the lead to
// a standby. It can still repair, so it keeps the lead if the site has no healer with a sound disk.

func (c Config) diskHangs() bool {
	if c.Disk == nil {
		return false
	}
	hangs, _ := c.Disk.Hangs()
	return hangs
}

func (c Config) yields() bool {
	return c.diskHangs() && slices.ContainsFunc(c.Cluster().Sites[c.Self.Site].Healers, func(other *topology.Process) bool {
		return other.Name != c.Self.Name && c.Desk.Sound(other.Name)
	})
}

// whileFit calls stand whenever the healer need not yield, with a context that ends once it must.
func (c Config) whileFit(ctx context.Context, stand func(context.Context)) {
	pace.Every(ctx, time.Second, func() {
		if c.yields() {
			return
		}
		fit, yield := context.WithCancel(ctx)
		defer yield()
		go pace.Every(fit, time.Second, func() {
			if c.yields() {
				c.Log.Error("leaving the lead to another healer, since this one's disk does not answer; check this machine's disk")
				yield()
			}
		})
		stand(fit)
	})
}

// unlessDiskHangs returns when work does, or once ctx has ended and the disk hangs: work may then never get to see that ctx has.
func (c Config) unlessDiskHangs(ctx context.Context, work func(context.Context)) {
	working, done := context.WithCancel(context.Background())
	go func() {
		defer done()
		work(ctx)
	}()
	<-ctx.Done()
	for !c.diskHangs() && pace.Sleep(working, time.Second) == nil {
	}
}
