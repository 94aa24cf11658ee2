// Package clock gives a process the cluster's time: the median of the sites' clocks, which no one site can move.
//
// Everything that dates a write, or lets something expire, goes by this time. Safety depends on no clock, but a
// write that is dated wrongly is given up too early or refused.
//
// A process reads one gateway's clock in every other site, and its own clock speaks for its site. Between readings
// the time is carried by the monotonic clock, so it survives both a partition and a step of the machine's clock.
package clock

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/rpc/failover"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const (
	// Tolerance is how far clocks may differ and still agree. A process whose own clock is that near goes by it.
	Tolerance = 5 * time.Second

	readLimit  = 4 * time.Second // a reading is wrong by at most half of this
	readEvery  = 10 * time.Second
	retryEvery = 200 * time.Millisecond // until the sites have agreed once
)

// Wall is a machine's own clock. nil is time.Now.
type Wall func() time.Time

func (w Wall) now() time.Time {
	if w == nil {
		return time.Now().Round(0)
	}
	return w().Round(0)
}

// Serve lets other processes read the clock.
func (w Wall) Serve(s *wire.Server) {
	protocol.Time.Handle(s, func(context.Context, *wire.Empty) (*int64, error) { return new(w.now().UnixMilli()), nil })
}

// Read asks a gateway what its own clock says.
type Read func(context.Context, *topology.Process) (time.Time, error)

// OverWire is the Read of a running process.
func OverWire(client *wire.Client) Read {
	return func(ctx context.Context, gateway *topology.Process) (time.Time, error) {
		ms, err := protocol.Time.Call(ctx, client, wire.Control, gateway, new(wire.Empty))
		if err != nil {
			return time.Time{}, err
		}
		return time.UnixMilli(*ms), nil
	}
}

// Config is what a Clock needs from outside.
type Config struct {
	Cluster func() *topology.Cluster
	Self    *topology.Process // nil for an operator's command, whose clock has no say
	Wall    Wall
	Read    Read
}

// Clock is safe for concurrent use.
type Clock struct {
	Config
	began  time.Time     // for its monotonic part. Each reading is kept as what that clock would have said then
	agreed chan struct{} // closed once origin is set

	mu       sync.Mutex
	origin   time.Time
	gateways map[string]time.Time              // of this site
	quickest map[topology.SiteID]time.Duration // reading of each site
}

// New returns a clock that follows the machine's until the sites have agreed.
func New(c Config) *Clock {
	return &Clock{Config: c, began: time.Now(), agreed: make(chan struct{}), quickest: make(map[topology.SiteID]time.Duration)}
}

// ForCommand gives an operator's command its clock. It returns once the sites agree, all have been asked, or ctx ends.
func ForCommand(ctx context.Context, cluster *topology.Cluster, wall Wall, via func(topology.SiteID) *wire.Client) *Clock {
	c := New(Config{
		Cluster: func() *topology.Cluster { return cluster }, Wall: wall,
		Read: func(ctx context.Context, g *topology.Process) (time.Time, error) {
			return OverWire(via(g.Site))(ctx, g)
		},
	})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = c.Await(ctx)
		cancel()
	}()
	c.Set(ctx)
	return c
}

// Run keeps the clock set until ctx ends.
func (c *Clock) Run(ctx context.Context) {
	for pause := time.Duration(0); pace.Sleep(ctx, pause) == nil; {
		pause = retryEvery
		if c.Set(ctx) {
			pause = readEvery
		}
	}
}

// Set reads the sites' clocks once, and says whether they have ever agreed.
func (c *Clock) Set(ctx context.Context) bool {
	var votes []time.Time // c.mu guards them
	var gateways map[string]time.Time
	c.mu.Lock()
	carried := c.origin
	c.mu.Unlock()
	if c.Self != nil {
		votes = append(votes, c.Wall.now().Add(-time.Since(c.began)))
	}
	var wg sync.WaitGroup
	for _, site := range c.Cluster().Sites {
		wg.Go(func() {
			if c.Self != nil && site.ID == c.Self.Site {
				gateways = c.readEach(ctx, site.Gateways)
			} else if origin, err := failover.InTurn(ctx, slices.Values(site.Gateways), c.read); err == nil {
				c.mu.Lock()
				defer c.mu.Unlock()
				votes = append(votes, origin)
				c.adopt(votes, carried) // at once, since a site that is out takes seconds not to answer
			}
		})
	}
	wg.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gateways = gateways
	return !c.origin.IsZero()
}

func (c *Clock) readEach(ctx context.Context, gateways []*topology.Process) map[string]time.Time {
	origins := make(map[string]time.Time)
	for _, g := range gateways {
		if origin, err := c.read(ctx, g); err == nil {
			origins[g.Name] = origin
		}
	}
	return origins
}

func (c *Clock) read(ctx context.Context, g *topology.Process) (origin time.Time, _ error) {
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	asked := time.Since(c.began)
	said, err := c.Read(ctx, g)
	took := time.Since(c.began) - asked
	if err != nil || took > readLimit {
		return origin, cmp.Or(err, context.DeadlineExceeded)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.quickest[g.Site] = min(took, cmp.Or(c.quickest[g.Site], took))
	return said.Add(-asked - took/2), nil
}

// RoundTrip is the least time in which the farthest site has been read.
func (c *Clock) RoundTrip() (longest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, site := range c.Cluster().Sites {
		if site.State != topology.Retired {
			longest = max(longest, c.quickest[site.ID])
		}
	}
	return longest
}

// adopt counts each site that has not voted for the time that was carried so far. So only most of all sites can move that forward.
func (c *Clock) adopt(votes []time.Time, carried time.Time) {
	if missing := len(c.Cluster().LiveSites()) - len(votes); missing > 0 && !carried.IsZero() {
		votes = slices.Concat(votes, slices.Repeat([]time.Time{carried}, missing))
	}
	origin, ok := agree(votes)
	if !ok {
		return
	}
	if c.origin.IsZero() {
		close(c.agreed)
	}
	c.origin = origin
}

// agree gives a time that lies among the right ones if at most one vote is wrong. Of two middle votes it takes the
// earlier, which lets less expire. Two votes alone decide only if they are alike.
func agree(votes []time.Time) (time.Time, bool) {
	votes = slices.SortedFunc(slices.Values(votes), time.Time.Compare)
	if len(votes) < 2 || len(votes) == 2 && votes[1].Sub(votes[0]) > Tolerance {
		return time.Time{}, false
	}
	return votes[(len(votes)-1)/2], true
}

// Await returns once Now is the cluster's time.
func (c *Clock) Await(ctx context.Context) error {
	select {
	case <-c.agreed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Now is the cluster's time. It has no monotonic part, so it is not for timeouts.
func (c *Clock) Now() time.Time {
	c.mu.Lock()
	origin := c.origin
	c.mu.Unlock()
	wall, agreed := c.Wall.now(), origin.Add(time.Since(c.began))
	if origin.IsZero() || wall.Sub(agreed).Abs() <= Tolerance {
		return wall
	}
	return agreed
}

// AtLeast is Now if the sites have agreed, and otherwise the start of 1970. So it is never in the future.
func (c *Clock) AtLeast() time.Time {
	if c.Agreed() {
		return c.Now()
	}
	return time.UnixMilli(0)
}

// Median is AtLeast, but never goes by this machine's clock just because that is near.
func (c *Clock) Median() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.origin.IsZero() {
		return time.UnixMilli(0)
	}
	return c.origin.Add(time.Since(c.began))
}

// Agreed says whether Now is the cluster's time.
func (c *Clock) Agreed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.origin.IsZero()
}

// Skew names the clock that is furthest from the cluster's time, out of this process's and those of its site's
// gateways, and says how far ahead it is. It names none until the sites have agreed.
func (c *Clock) Skew() (process string, ahead time.Duration) {
	own := c.Wall.now().Add(-time.Since(c.began))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.origin.IsZero() {
		return "", 0
	}
	process, ahead = c.Self.Name, own.Sub(c.origin)
	for name, origin := range c.gateways {
		if skew := origin.Sub(c.origin); skew.Abs() > ahead.Abs() {
			process, ahead = name, skew
		}
	}
	return process, ahead
}
