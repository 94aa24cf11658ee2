// Package grey measures what clients feel while a part of a cluster is slow, paused, flapping or cut off.
//
// The same rows, load and scoring serve `regrow bench slow`, on real processes, and test/sim/grey, in virtual time.
package grey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
)

// Table is the rows that are run unless others are named.
var Table = []string{
	"none", "disk-slow=10", "disk-hung", "node-late=500ms", "node-narrow=50KB", "node-starved", "node-paused",
	"gateway-late=500ms", "gateway-narrow=200KB", "gateway-starved", "gateway-paused",
	"ledger-late=500ms", "ledger-starved", "ledger-paused", "etcd-late=500ms", "etcd-starved", "etcd-paused",
	"site-late=300ms", "site-late=700ms", "site-late=1900ms", "site-late=700ms@a+clients-stay",
	"nodes-late=500ms", "nodes-late=2800ms", "site-disks-slow=10", "site-narrow=200KB",
	"link-cut", "link-cut-one-way", "link-flaps", "site-flaps", "site-cut", "site-killed", "load=3+disks-slow=4",
	"many-starved=200ms",
}

// rhythm is for how long a fault is on, and then off. The zero value is one that lasts.
type rhythm struct{ on, off time.Duration }

var (
	flapping = rhythm{2 * time.Second, 2 * time.Second}
	starving = rhythm{400 * time.Millisecond, 100 * time.Millisecond} // a process that gets a fifth of a processor
)

// Faults are the ways in which a cluster can be made to ail. A name is that of a process or of a site.
type Faults interface {
	Slow(by time.Duration, names ...string) error
	Narrow(rate int64, names ...string) error
	SlowDisk(factor float64, names ...string) error
	Hang(names ...string) error
	Pause(names ...string) error
	Resume(names ...string) error
	Kill(names ...string) error
	Start(names ...string) error
	SetCut(from, to topology.SiteID, cut bool) error
}

// A Row is the faults of one measurement.
type Row struct {
	Name string

	load   float64 // as a multiple of the usual
	stay   bool    // clients stay with the gateways that are hit. Their answers are checked, but not timed
	faults []fault
}

type fault struct {
	set func(f Faults, on bool) error
	rhythm
	hits []*topology.Process // the gateways that clients leave, as behind a perfect load balancer
	// wander, if set, takes the place of set and rhythm. It lasts until its context ends.
	wander func(_ context.Context, _ Faults, seed uint64) error
}

func (f fault) reaches(gateway *topology.Process) bool {
	return slices.ContainsFunc(f.hits, func(p *topology.Process) bool { return p.Name == gateway.Name })
}

// place is where a fault is made, and how much.
type place struct {
	cluster *topology.Cluster
	site    *topology.Site
	by      time.Duration
	factor  float64
	rate    int64
}

type amount int

const (
	noAmount amount = iota
	aDelay
	aFactor
	aRate
)

// kinds has each fault with what follows its "=". One of a whole site is made in the last site, and any other in the one before.
var kinds = map[string]struct {
	amount
	wholeSite bool
	fault     func(place) fault
}{
	"disk-slow":        {aFactor, false, func(p place) fault { return p.slowDisks(p.site.Nodes[:1]) }},
	"disks-slow":       {aFactor, false, func(p place) fault { return p.slowDisks(p.all(topology.Node)) }},
	"disk-hung":        {noAmount, false, func(p place) fault { return toggle(p.site.Nodes[:1], Faults.Hang, Faults.Resume) }},
	"node-late":        {aDelay, false, func(p place) fault { return p.late(p.site.Nodes[1:2]) }},
	"node-narrow":      {aRate, false, func(p place) fault { return p.narrow(p.site.Nodes[1:2]) }},
	"node-starved":     {noAmount, false, func(p place) fault { return starved(p.site.Nodes[1:2]) }},
	"node-paused":      {noAmount, false, func(p place) fault { return paused(p.site.Nodes[1:2]) }},
	"gateway-late":     {aDelay, false, func(p place) fault { return p.late(p.site.Gateways[:1]) }},
	"gateway-narrow":   {aRate, false, func(p place) fault { return p.narrow(p.site.Gateways[:1]) }},
	"gateway-starved":  {noAmount, false, func(p place) fault { return starved(p.site.Gateways[:1]) }},
	"gateway-paused":   {noAmount, false, func(p place) fault { return paused(p.site.Gateways[:1]) }},
	"ledger-late":      {aDelay, false, func(p place) fault { return p.late(p.first(p.cluster.Ledgers.Members)) }},
	"ledger-starved":   {noAmount, false, func(p place) fault { return starved(p.first(p.cluster.Ledgers.Members)) }},
	"ledger-paused":    {noAmount, false, func(p place) fault { return paused(p.first(p.cluster.Ledgers.Members)) }},
	"etcd-late":        {aDelay, false, func(p place) fault { return p.late(p.first(p.cluster.LogGroup().Members)) }},
	"etcd-starved":     {noAmount, false, func(p place) fault { return starved(p.first(p.cluster.LogGroup().Members)) }},
	"etcd-paused":      {noAmount, false, func(p place) fault { return paused(p.first(p.cluster.LogGroup().Members)) }},
	"nodes-late":       {aDelay, true, func(p place) fault { return p.late(p.site.Nodes) }},
	"site-late":        {aDelay, true, func(p place) fault { return p.late(p.here(p.cluster.Processes())) }},
	"site-disks-slow":  {aFactor, true, func(p place) fault { return p.slowDisks(p.site.Nodes) }},
	"site-narrow":      {aRate, true, func(p place) fault { return p.narrow(p.site.Gateways) }},
	"site-killed":      {noAmount, true, func(p place) fault { return toggle(p.here(p.cluster.Processes()), Faults.Kill, Faults.Start) }},
	"site-cut":         {noAmount, true, func(p place) fault { return p.isolated(rhythm{}) }},
	"site-flaps":       {noAmount, true, func(p place) fault { return p.isolated(flapping) }},
	"link-cut":         {noAmount, false, func(p place) fault { return p.link(true, rhythm{}) }},
	"link-cut-one-way": {noAmount, false, func(p place) fault { return p.link(false, rhythm{}) }},
	"link-flaps":       {noAmount, false, func(p place) fault { return p.link(true, flapping) }},
	"many-starved":     {aDelay, false, place.manyStarved},
	"clients-stay":     {noAmount, false, nil},
	"load":             {aFactor, false, nil},
}

// ParseRow reads faults that are joined by "+". Each is KIND[=AMOUNT][@SITE], as in "site-late=700ms@b+disk-slow=10".
func ParseRow(c *topology.Cluster, name string) (Row, error) {
	row := Row{Name: name, load: 1}
	if name == "none" {
		return row, nil
	}
	for text := range strings.SplitSeq(name, "+") {
		text, site, named := strings.Cut(strings.TrimSpace(text), "@")
		text, size, _ := strings.Cut(text, "=")
		kind, known := kinds[text]
		if !known {
			return Row{}, fmt.Errorf("%q is no fault; they are %s", text, strings.Join(slices.Sorted(maps.Keys(kinds)), ", "))
		}
		p := place{cluster: c, site: c.Sites[len(c.Sites)-2]}
		if named {
			p.site = c.Site(site)
		} else if kind.wholeSite {
			p.site = c.Sites[len(c.Sites)-1]
		}
		if p.site == nil {
			return Row{}, fmt.Errorf("the cluster has no site %q", site)
		} else if err := p.setAmount(kind.amount, size); err != nil {
			return Row{}, fmt.Errorf("%s %w", text, err)
		}
		switch text {
		case "load":
			row.load = p.factor
		case "clients-stay":
			row.stay = true
		default:
			row.faults = append(row.faults, kind.fault(p))
		}
	}
	return row, nil
}

func (p *place) setAmount(a amount, text string) (err error) {
	switch a {
	case aDelay:
		if p.by, err = time.ParseDuration(text); err != nil || p.by <= 0 {
			return errors.New("needs a delay, such as =500ms")
		}
	case aFactor:
		if p.factor, err = strconv.ParseFloat(text, 64); err != nil || !(p.factor > 0 && p.factor <= 1000) {
			return errors.New("needs a factor of up to 1000, such as =4")
		}
	case aRate:
		if p.rate, err = units.ParseSize(text); err != nil || p.rate <= 0 {
			return errors.New("needs the bytes a second, such as =200KB")
		}
	default:
		if text != "" {
			return errors.New("takes no amount")
		}
	}
	return nil
}

func (p place) all(role topology.Role) []*topology.Process {
	return slices.DeleteFunc(p.cluster.Processes(), func(q *topology.Process) bool { return q.Role != role })
}

func (p place) here(among []*topology.Process) []*topology.Process {
	return slices.DeleteFunc(slices.Clone(among), func(q *topology.Process) bool { return q.Site != p.site.ID })
}

// first is one of the site's, or one elsewhere if the site has none.
func (p place) first(among []*topology.Process) []*topology.Process {
	all := slices.Concat(p.here(among), among)
	return all[:min(len(all), 1)]
}

func toggle(hits []*topology.Process, do, undo func(Faults, ...string) error) fault {
	var names []string
	for _, p := range hits {
		names = append(names, p.Name)
	}
	return fault{hits: hits, set: func(f Faults, on bool) error {
		if on {
			return do(f, names...)
		}
		return undo(f, names...)
	}}
}

func paused(hits []*topology.Process) fault { return toggle(hits, Faults.Pause, Faults.Resume) }

func starved(hits []*topology.Process) fault {
	f := paused(hits)
	f.rhythm = starving
	return f
}

func (p place) narrow(hits []*topology.Process) fault {
	return toggle(hits, func(f Faults, names ...string) error { return f.Narrow(p.rate, names...) },
		func(f Faults, names ...string) error { return f.Narrow(0, names...) })
}

func (p place) late(hits []*topology.Process) fault {
	return toggle(hits, func(f Faults, names ...string) error { return f.Slow(p.by, names...) },
		func(f Faults, names ...string) error { return f.Slow(0, names...) })
}

func (p place) slowDisks(hits []*topology.Process) fault {
	return toggle(hits, func(f Faults, names ...string) error { return f.SlowDisk(p.factor, names...) },
		func(f Faults, names ...string) error { return f.SlowDisk(0, names...) })
}

func (p place) isolated(r rhythm) fault {
	return fault{hits: p.site.Gateways, rhythm: r, set: func(f Faults, on bool) (err error) {
		for _, other := range p.cluster.Sites {
			if other != p.site {
				err = errors.Join(err, f.SetCut(p.site.ID, other.ID, on), f.SetCut(other.ID, p.site.ID, on))
			}
		}
		return err
	}}
}

// link is the one into the site from the first other.
func (p place) link(bothWays bool, r rhythm) fault {
	from := p.cluster.Sites[slices.IndexFunc(p.cluster.Sites, func(s *topology.Site) bool { return s != p.site })].ID
	return fault{rhythm: r, set: func(f Faults, on bool) error {
		return errors.Join(f.SetCut(from, p.site.ID, on), f.SetCut(p.site.ID, from, on && bothWays))
	}}
}

// ail makes the row's faults, and undoes them after so long.
func (r Row) ail(ctx context.Context, f Faults, length time.Duration, seed uint64) error {
	lasting, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	var faults errgroup.Group
	for _, fault := range r.faults {
		faults.Go(func() error { return fault.make(lasting, f, seed) })
	}
	<-lasting.Done()
	return cmp.Or(faults.Wait(), ctx.Err())
}

// make keeps a fault up in its rhythm until ctx ends.
func (a fault) make(ctx context.Context, f Faults, seed uint64) (err error) {
	if a.wander != nil {
		return a.wander(ctx, f, seed)
	}
	for err == nil && ctx.Err() == nil {
		if err = a.set(f, true); err == nil {
			_ = pace.Sleep(ctx, cmp.Or(a.on, math.MaxInt64)) // the loop sees ctx end
		}
		err = errors.Join(err, a.set(f, false))
		_ = pace.Sleep(ctx, a.off)
	}
	return err
}
