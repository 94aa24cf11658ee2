package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

const (
	oldObjects = 20
	pollEvery  = 500 * time.Millisecond
)

// promised is what the documents say of each profile: fragments in a site, and the cross-site bytes for each byte
// of one lost node. That is the optimum, for all but rs.
var promised = map[string]struct {
	width     int
	crossSite float64
}{"rs": {10, 19}, "msr": {10, 1.5}, "mbr": {10, 1}, "hybrid": {10, 0}, "local": {12, 0}}

func (r *run) store(ctx context.Context) error {
	r.step("storing %d large objects", oldObjects)
	r.work.old = oldObjects
	var g errgroup.Group
	g.SetLimit(4)
	for i := range oldObjects {
		c, size := oneOf(r.rand, r.work.clients...), between(r.rand, 4<<20, 24<<20)
		g.Go(func() error {
			e := insist(ctx, succeeded, func(ctx context.Context) event { return c.put(ctx, put, oldKey(i), size) })
			if e.Outcome != succeeded {
				r.breach(checkService, "a new cluster takes no write", e.String())
				return errStuck
			}
			return nil
		})
	}
	return g.Wait()
}

// await polls the status at a steady pace until nothing is amiss, twice in a row.
func (r *run) await(ctx context.Context, amiss func(*report.Status) error) (*report.Status, error) {
	began := time.Now()
	for good := 0; pace.Sleep(ctx, pollEvery) == nil; {
		s, err := r.admin.Status(ctx, false)
		if err == nil {
			err = amiss(s)
		}
		if groups := fenced(s); len(groups) > 0 && !r.Beyond {
			r.breach(checkFence, fmt.Sprintf("a false alarm: %v are fenced", groups))
			return nil, errStuck
		}
		good++
		if err != nil {
			good = 0
		}
		if good == 2 {
			r.report.LongestHeal = max(r.report.LongestHeal, time.Since(began).Seconds())
			return s, nil
		}
		if err != nil && time.Since(began) > healPatience {
			s, _ = r.admin.Status(ctx, true)
			r.breach(checkHealing, fmt.Sprintf("after %v, %v", healPatience, err), describe(s)...)
			return nil, errStuck
		}
	}
	return nil, ctx.Err()
}

func describe(s *report.Status) (lines []string) {
	if s == nil {
		return nil
	}
	lines = append(lines, fmt.Sprintf("stripes by missing %v, limited by %q", s.StripesByMissing, s.Repair.LimitedBy))
	for _, site := range s.Sites {
		lines = append(lines, fmt.Sprintf("site %s: reachable %t, nodes %v", site.Name, site.Reachable, site.States))
	}
	for _, job := range s.Repair.Queue[:min(len(s.Repair.Queue), 5)] {
		text, _ := json.Marshal(job)
		lines = append(lines, string(text))
	}
	return lines
}

// awaitHealing waits until nothing counts as a loss any more.
func (r *run) awaitHealing(ctx context.Context) error {
	r.history.note("waiting for the cluster to heal")
	_, err := r.await(ctx, func(s *report.Status) error {
		info, err := r.inject.lab.Info()
		if err != nil {
			return err
		}
		for _, p := range info.Processes {
			if p.State != lab.Running {
				return fmt.Errorf("%s is %s", p.Name, p.State)
			}
		}
		// A member opens its client port once it has caught up, and votes.
		for _, p := range in(info.Processes, topology.Meta, "") {
			conn, err := net.DialTimeout("tcp", p.Addr, time.Second)
			if err != nil {
				return fmt.Errorf("%s does not serve", p.Name)
			}
			conn.Close()
		}
		for _, g := range s.Metadata {
			if g.Ledgers && len(g.Down)+len(g.Troubles) > 0 {
				return fmt.Errorf("not all ledgers commit: %v %v", g.Down, g.Troubles)
			}
		}
		for _, site := range s.Sites {
			if !site.Reachable || site.States["silent"]+site.States["dead"]+site.States["catching-up"] > 0 {
				return fmt.Errorf("site %s is not all there", site.Name)
			}
		}
		if !s.Healthy || s.WritesRefused != "" {
			return errors.New("the status is not healthy, or writes are refused: " + s.WritesRefused)
		}
		return r.findRot()
	})
	return err
}

// meterRepair destroys the fullest node of a site, with no clients running. It leaves out etcd's bytes: they do not
// grow with the data, and here a node holds a few megabytes. `bench heal` counts them.
func (r *run) meterRepair(ctx context.Context) error {
	r.step("metering the repair of one node")
	before, err := r.admin.Status(ctx, true)
	if err != nil {
		return err
	}
	nodes := oneOf(r.rand, before.Sites...).Nodes
	if len(nodes) == 0 {
		return errors.New("the status of a new cluster lacks a site's nodes")
	}
	victim := slices.MaxFunc(nodes, func(a, b report.Node) int { return int(a.Used - b.Used) }).Name
	meter := func(amiss func(*report.Status) error) (s *report.Status, bytes, seconds float64, err error) {
		began := time.Now()
		start, err1 := r.inject.lab.Links()
		s, err = r.await(ctx, amiss)
		end, err2 := r.inject.lab.Links()
		bytes = float64(end.TotalBytes - end.MetaBytes - start.TotalBytes + start.MetaBytes)
		return s, bytes, time.Since(began).Seconds(), errors.Join(err, err1, err2)
	}
	anything := func(*report.Status) error { return nil }
	if _, _, _, err := meter(anything); err != nil { // opens the connections that polls need
		return err
	}
	before, idleBytes, idleSeconds, err := meter(anything)
	if err != nil {
		return err
	}
	var failed error
	err = r.play(ctx, []fault{{Harm: erase, Targets: []string{victim}}}, 0, func() {
		after, bytes, seconds, err := meter(func(s *report.Status) error {
			if !s.Healthy || s.Repair.RebuiltBytes == before.Repair.RebuiltBytes {
				return errors.New(victim + " is not rebuilt")
			}
			return nil
		})
		failed = err
		if err != nil {
			return
		}
		repair := after.Repair.Minus(before.Repair.Totals)
		r.report.CrossSite = max(0, bytes-idleBytes/idleSeconds*seconds) / float64(repair.RebuiltBytes)
		if limit := 1.05*promised[r.Profile].crossSite + 0.02; r.report.CrossSite > limit {
			r.breach(checkTraffic, fmt.Sprintf("%.3f for each byte rebuilt, above %.3f", r.report.CrossSite, limit),
				fmt.Sprintf("%.0f bytes in %.1f s, against %.0f in %.1f s idle", bytes, seconds, idleBytes, idleSeconds),
				fmt.Sprintf("%+v", repair))
		}
	})
	if err := errors.Join(err, failed); err != nil {
		return err
	}
	return r.awaitHealing(ctx)
}

// demandService wants a read and a write from each site that is not out, while the faults are in force.
// The smallest site sets the capacity, so when one is full the write must be refused for that.
func (r *run) demandService(ctx context.Context, round round) {
	var wg sync.WaitGroup
	demand := func(want outcome, request func(context.Context) event) {
		wg.Go(func() {
			if e := insist(ctx, want, request); e.Outcome != want {
				r.breach(checkService, fmt.Sprintf("for %v, no %s at %s was %s", servePatience, e.Verb, e.Gateway, want), e.String())
			}
		})
	}
	served, writes := slices.Clone(round.Out), succeeded
	if round.Full {
		writes = refused
	}
	for _, c := range r.work.clients {
		harmed := slices.ContainsFunc(round.Faults, func(f fault) bool {
			return f.Lasts == 0 && slices.Contains(f.Targets, c.Name)
		})
		if harmed || slices.Contains(served, c.Site) {
			continue
		}
		served = append(served, c.Site)
		key := oldKey(r.rand.IntN(oldObjects))
		demand(succeeded, func(ctx context.Context) event { return c.read(ctx, get, key, 0, 0) })
		demand(writes, func(ctx context.Context) event { return c.put(ctx, put, newKey(r.work.fresh.Add(1)), 100<<10) })
	}
	wg.Wait()
}

// demandRefusal leaves the metadata whole, and no three sites with enough nodes for a coded stripe. Until the gateways
// hear of that, whole copies may still find all their nodes. So then it leaves too few for those as well.
func (r *run) demandRefusal(ctx context.Context) error {
	const leastCopies = 3 // in a site
	var coded, copies []fault
	h := oneOf(r.rand, kill, pause, fill)
	for _, site := range shuffled(r.rand, sitesOf(r.processes))[2:] {
		nodes := shuffled(r.rand, in(r.processes, topology.Node, site))
		coded = append(coded, fault{Harm: h, Targets: names(nodes[promised[r.Profile].width+r.Extra-1:])})
		copies = append(copies, fault{Harm: h, Targets: names(nodes[leastCopies-1:])})
	}
	r.step("leaving no placement for large objects")
	if err := r.refuseAbove(ctx, topology.DefaultCopiesUpTo, coded); err != nil {
		return err
	}
	r.step("leaving no placement at all")
	return r.refuseAbove(ctx, 0, copies)
}

// refuseAbove wants no write of more than size bytes acknowledged while the faults are in force.
func (r *run) refuseAbove(ctx context.Context, size int64, faults []fault) error {
	var from, to time.Duration
	err := r.play(ctx, faults, 0, func() {
		from = r.history.now()
		var wg sync.WaitGroup
		for _, c := range r.work.clients {
			wg.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, servePatience)
				defer cancel()
				if e := c.put(ctx, put, newKey(r.work.fresh.Add(1)), size+1<<10); e.Outcome != succeeded && e.Status == 0 {
					r.breach(checkRefusal, "a write that cannot be placed got no answer", e.String())
				}
			})
		}
		pace.Sleep(ctx, 3*time.Second)
		wg.Wait()
		to = r.history.now()
	})
	if err != nil {
		return err
	}
	r.history.mu.Lock()
	var acknowledged []event
	for i, e := range r.history.events {
		if (e.Verb == put || e.Verb == create) && e.Size > size && from < e.Call && e.Return < to {
			if e.Outcome == succeeded {
				acknowledged = append(acknowledged, e)
			} else if e.Status >= 500 {
				r.history.events[i].Outcome = refused // it cannot have been stored, so it must never show
			}
		}
	}
	r.history.mu.Unlock()
	if len(acknowledged) > 0 {
		r.breach(checkRefusal, fmt.Sprintf("%d writes were acknowledged", len(acknowledged)), acknowledged[0].String())
	}
	return r.awaitHealing(ctx)
}

// readDegraded reads everything at the edge of the tolerance, where what was rebuilt has to decode.
func (r *run) readDegraded(ctx context.Context) error {
	r.step("reading every key, without a site and two more nodes")
	site := oneOf(r.rand, sitesOf(r.processes)...)
	others := matching(in(r.processes, topology.Node, ""), func(p lab.Process) bool { return p.Site != site })
	faults := []fault{
		{Harm: kill, Targets: names(in(r.processes, "", site))},
		{Harm: kill, Targets: names(shuffled(r.rand, others)[:nodesBesideSite])},
	}
	clients := slices.DeleteFunc(slices.Clone(r.work.clients), func(c *client) bool { return c.Site == site })
	return r.play(ctx, faults, 0, func() { r.readAll(ctx, clients, true) })
}

// readAll reads and lists every key. Whether an answer is the latest is for the judge to say.
func (r *run) readAll(ctx context.Context, clients []*client, demanded bool) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var g errgroup.Group
	g.SetLimit(32)
	demand := func(request func(context.Context) event) {
		g.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			if !demanded {
				ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
				defer cancel()
				request(ctx)
			} else if e := insist(ctx, succeeded, request); e.Outcome != succeeded && ctx.Err() == nil {
				giveUp()
				r.breach(checkKept, e.Key+" cannot be read", e.String())
			}
			return nil
		})
	}
	demand(func(ctx context.Context) event { return clients[0].list(ctx, "", 100) })
	for i, key := range r.keys() {
		demand(func(ctx context.Context) event { return clients[i%len(clients)].read(ctx, get, key, 0, 0) })
	}
	_ = g.Wait() // failures are breaches
}
