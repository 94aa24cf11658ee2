package object

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/base/buffer"
	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/gateway/admission"
	"github.com/regrow-archive/regrow/internal/stripeio/gather"
)

// The reads that confirm some blocks each leave out one site, so all but one wait for a site that is slow. They run in turn, which
// takes least memory, until they are late. The rest then run at once, and the one that is quick shows which site is slow.

const confirmLate = 200 * time.Millisecond

// confirming is those reads.
type confirming struct {
	*Archive
	ctx      context.Context // ends with errUnconfirmed once the MD5 is the quicker way
	cancel   context.CancelCauseFunc
	v        *volume.Volume
	b        blocks
	distrust gather.Distrust

	tasks     sync.WaitGroup
	succeeded atomic.Int32
	early     []earlyRead // by the site's index
}

// earlyRead is one that may begin before its turn.
type earlyRead struct {
	turn    chan struct{} // is held while it runs, and for good once its turn has come
	got     decoded       // nothing, unless it did and has succeeded
	release func()
}

func (a *Archive) beginConfirming(ctx context.Context, v *volume.Volume, b blocks, d gather.Distrust) *confirming {
	c := &confirming{Archive: a, v: v, b: b, distrust: d, early: make([]earlyRead, len(v.Sites))}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	for i := range c.early {
		c.early[i].turn = make(chan struct{}, 1)
	}
	c.tasks.Go(func() {
		if pace.Sleep(c.ctx, confirmLate) != nil || admission.Crowded(ctx) || a.Class != pace.Foreground {
			return
		}
		for i, site := range v.Sites {
			c.tasks.Go(func() { c.readEarly(&c.early[i], site) })
		}
	})
	return c
}

// readEarly does nothing unless the memory is free, since its caller holds some already.
func (c *confirming) readEarly(e *earlyRead, site topology.SiteID) {
	select {
	case e.turn <- struct{}{}:
		defer func() { <-e.turn }()
	default:
		return
	}
	_, length := c.b.framed()
	release, free := c.largeReads.TryTake(2 * length)
	if !free {
		return
	}
	got, err := c.read(site, c.v.Everywhere())
	if err != nil {
		buffer.Put(got.memory)
		release()
		return
	}
	e.got, e.release = got, release
}

// without gives the blocks as the other sites have them, once for each site. Their memory is the caller's, even with an error.
func (c *confirming) without(site topology.SiteID, ifDown code.Set) (got decoded, _ error) {
	e := &c.early[c.v.Index(site)]
	e.turn <- struct{}{}
	if e.got.memory == nil {
		return c.read(site, ifDown)
	}
	got, e.got = e.got, decoded{}
	return got, nil
}

func (c *confirming) read(without topology.SiteID, ifDown code.Set) (decoded, error) {
	d, began := c.distrust, time.Now()
	d.Without, d.IfDown = d.Without.Union(c.v.Positions(without)), ifDown
	got, err := c.checked(c.ctx, c.v, c.b, d)
	if took := time.Since(began); err == nil && c.succeeded.Add(1) == 1 {
		c.tasks.Go(func() { c.suspect(without, took) })
	}
	return got, err
}

// suspect gives up on a site if no read that needs it ends in the time that the MD5 would take, which is to read the whole twice.
func (c *confirming) suspect(site topology.SiteID, took time.Duration) {
	w, known := stripe.WholeOf(c.ctx, c.b.Extent)
	if !known || c.Class != pace.Foreground {
		return
	}
	var toHash time.Duration
	for _, e := range w.Extents {
		toHash += took * time.Duration(allOf(e).count()) / time.Duration(c.b.count())
	}
	if pace.Sleep(c.ctx, max(2*toHash, confirmLate)) == nil && c.succeeded.Load() == 1 {
		c.blame(c.v, c.v.Positions(site), c.Sites.Peers().Late)
		c.cancel(errUnconfirmed)
	}
}

func (c *confirming) end() {
	c.cancel(nil)
	c.tasks.Wait()
	for i := range c.early {
		if e := &c.early[i]; e.release != nil {
			buffer.Put(e.got.memory)
			e.release()
		}
	}
}
