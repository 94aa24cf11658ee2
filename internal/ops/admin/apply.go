package admin

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/ops/change"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
)

const tradeLimit = 3 * time.Second

// ErrRefused is the outcome of a change whose review has refusals.
var ErrRefused = errors.New("the change is refused, and nothing was changed")

var errOvertaken = errors.New("someone else has applied a topology, or begun a drain or maintenance, or a node that is to go has been given slots, meanwhile")

// Trade gives this client's edition to every healer, and takes any later one. It says in how many sites one answered.
func (c *Client) Trade(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, tradeLimit)
	defer cancel()
	var answered atomic.Uint64 // a bit for each site
	var wg sync.WaitGroup
	cluster := c.Cluster()
	for _, site := range cluster.Sites {
		for _, healer := range site.Healers {
			wg.Go(func() {
				later, err := protocol.Trade.Call(ctx, c.clients[site.ID], wire.Control, healer, &cluster.Edition)
				if err == nil && c.held.Take(*later) == nil {
					answered.Or(1 << site.ID)
				}
			})
		}
	}
	wg.Wait()
	return bits.OnesCount64(answered.Load())
}

// Fetch brings this client and pki/trust up to date with the healers, and says in how many sites one answered.
func (c *Client) Fetch(ctx context.Context) (sites int, _ error) {
	had, sites := c.Cluster(), c.Trade(ctx)
	if c.Cluster() == had {
		return sites, nil
	}
	return sites, edition.Save(c.keys, c.Cluster().Edition)
}

// Change is a cluster file on its way to being the topology.
type Change struct {
	File    string // for errors
	Text    []byte
	Abandon []string // see change.Proposal
	Offline bool     // do without the cluster map
	// Migrating is as in change.Proposal, and also raises the format.
	Migrating bool
}

// Reviewed is a change that has been compared with the cluster.
type Reviewed struct {
	change.Review
	From topology.Version `json:"from_version"`

	Change `json:"-"`
	was    topology.Edition
	next   *topology.Cluster

	seen        *clustermap.Snapshot // nil if it is offline
	onlyServers bool
	removed     []string       // the names that have ever left the topology, with those that do now
	format      release.Format // to raise the cluster to, if any
}

// Next is the topology that the change would make.
func (r *Reviewed) Next() *topology.Cluster { return r.next }

// Review says what a change would do to the latest topology.
func (c *Client) Review(ctx context.Context, ch Change) (*Reviewed, error) {
	next, err := topology.Parse(ch.File, ch.Text)
	if err != nil {
		return nil, err
	}
	return c.review(ctx, ch, next)
}

func (c *Client) review(ctx context.Context, ch Change, next *topology.Cluster) (*Reviewed, error) {
	sites, err := c.Fetch(ctx)
	if err != nil {
		return nil, err
	}
	r, p := &Reviewed{Change: ch, next: next}, change.Proposal{Is: next, Abandon: ch.Abandon, Migrating: ch.Migrating}
	seen, unread := c.loadMap(ctx)
	if err := c.Cluster().CheckFormat(); err != nil {
		return nil, err
	} else if ch.Migrating {
		r.format = release.Supported.Newest
	}
	if unread == nil && !c.most(sites) { // a map that was restored has the latest edition only once a healer has put it back
		if _, err := c.askAround(ctx); err != nil && c.held.Supersedes(seen.Edition) {
			return nil, err
		}
	}
	compare := func() {
		p.Was = c.Cluster()
		p.NewKeys = topology.AddsKeys(p.Was.Edition.Text, string(ch.Text))
		r.onlyServers = p.OnlyServers()
	}
	compare()
	// Two editions that follow the same one could undo each other unreviewed. The map rules that out. Without it, each
	// apply hears from most sites, so two of them have a site in common. A thief can keep a map from changing that can be read.
	switch {
	case !ch.Offline && unread != nil:
		return nil, fmt.Errorf("%w. If the map cannot come back without this change, use --offline", unread)
	case !ch.Offline:
		r.seen, p.Volumes, p.Draining = seen, seen.Volumes, seen.Draining
		p.Budget = func(from, to topology.SiteID) int64 { return seen.Budget(next, clustermap.Link{From: from, To: to}) }
	case unread == nil && !r.onlyServers:
		return nil, errors.New("the cluster map can be read; leave out --offline")
	case !c.most(c.Trade(ctx)):
		return nil, errors.New("--offline needs a healer in most sites, to be sure of the latest topology; start them, which takes no metadata")
	}
	now := time.Now()
	if !r.onlyServers {
		if status, err := c.Status(ctx, true); err == nil {
			p.Status, now = *status, time.UnixMilli(status.Time)
		}
	}
	unasked := r.onlyServers
	compare() // those calls may have brought a later edition
	if unasked && !r.onlyServers {
		return nil, fmt.Errorf("%w. Run this again", errOvertaken)
	}
	p.Running = c.running(ctx, p.Was, next)
	if !ch.Offline {
		p.Away = seen.Maintenance.Open(now).Parts(p.Was)
	}
	r.removed = p.Was.Edition.RemovedNames()
	for _, process := range next.Processes() {
		if pki.Certified(c.keys, process.Name) || slices.Contains(r.removed, process.Name) {
			p.Issued = append(p.Issued, process.Name)
		}
	}
	known := pki.CertifiedProcesses(c.keys) // only its certificates tell of a name that 0.1.0 removed
	for _, process := range p.Was.Processes() {
		known = append(known, process.Name)
	}
	for _, name := range known {
		if next.Process(name) == nil && !slices.Contains(r.removed, name) {
			r.removed = append(r.removed, name)
		}
	}
	r.Review, r.was, r.From = p.Review(), p.Was.Edition, p.Was.Edition.Version
	if len(r.Refusals) == 0 {
		c.checkEndpoints(ctx, p.Was, r)
	}
	return r, nil
}

// running names the gateways and healers that answer, of those that stay in a site where another goes or moves.
func (c *Client) running(ctx context.Context, was, is *topology.Cluster) []string {
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	goes := func(p *topology.Process) bool { return is.Process(p.Name) == nil || is.Process(p.Name).Addr != p.Addr }
	var asked []*topology.Process
	for _, site := range was.Sites {
		for _, servers := range [][]*topology.Process{site.Gateways, site.Healers} {
			if slices.ContainsFunc(servers, goes) {
				asked = append(asked, slices.DeleteFunc(slices.Clone(servers), goes)...)
			}
		}
	}
	names := make([]string, len(asked))
	var wg sync.WaitGroup
	for i, p := range asked {
		wg.Go(func() {
			var err error
			if p.Role == topology.Gateway {
				_, err = protocol.Time.Call(ctx, c.clients[p.Site], wire.Control, p, new(wire.Empty))
			} else {
				_, err = protocol.Trade.Call(ctx, c.clients[p.Site], wire.Control, p, &was.Edition)
			}
			if err == nil {
				names[i] = p.Name
			}
		})
	}
	wg.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

func (c *Client) most(sites int) bool { return 2*sites > len(c.Cluster().LiveSites()) }

// loadMap also takes the map's edition, if that is later.
func (c *Client) loadMap(ctx context.Context) (seen *clustermap.Snapshot, _ error) {
	err := c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) (err error) {
		seen, err = clustermap.Load(ctx, etcd)
		return err
	})
	if err == nil {
		err = seen.Refusal()
	}
	if err == nil && !seen.Founded() {
		err = errors.New("the cluster map is empty")
	}
	if err == nil && !c.held.Supersedes(seen.Edition) {
		err = c.held.Take(seen.Edition)
	}
	return seen, err
}

// Applied is what a change has made.
type Applied struct {
	Version topology.Version `json:"version"`
	Issued  []pki.Issued     `json:"issued"`
	Sites   int              `json:"sites_told"`
}

// outdated says that the map has a drain or a window that the review did not see, or slots on a node that it took for empty and removes.
func (r *Reviewed) outdated(now *clustermap.Snapshot) bool {
	for _, site := range r.next.Sites {
		if site.State == topology.Retired && volume.CountIn(now.Volumes, site.ID) > volume.CountIn(r.seen.Volumes, site.ID) {
			return true
		}
		had := r.seen.Holders(site.ID)
		for id := range now.Holders(site.ID) {
			if !had[id] && r.next.Node(id) == nil {
				return true
			}
		}
	}
	return now.TakesMoreThan(r.seen)
}

// Apply makes a reviewed change the next edition, unless the map has had another since, or the review is outdated.
func (c *Client) Apply(ctx context.Context, r *Reviewed) (*Applied, error) {
	a := new(Applied)
	if len(r.Refusals) > 0 {
		return nil, ErrRefused
	}
	e := r.was.Next(string(r.Text))
	e.Removed, e.Format = r.removed, max(e.Format, r.format)
	e, err := edition.Sign(c.keys, e)
	if err != nil {
		return nil, err
	} else if _, err := e.Parse(); err != nil { // once it is in the map, nothing could read it, nor replace it
		return nil, err
	}
	if !r.Offline {
		err = c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) error {
			now, err := clustermap.Load(ctx, etcd)
			if err != nil || now.Edition.Same(e) { // an attempt whose answer was lost
				return err
			} else if !now.Edition.Same(r.was) && !c.held.Supersedes(now.Edition) || !r.onlyServers && r.outdated(now) {
				return errOvertaken
			}
			return clustermap.SetEdition(ctx, etcd, now, e)
		})
		if err != nil && r.onlyServers {
			return nil, fmt.Errorf("%w. Run this again, and with --offline if a thief may be changing the map", err)
		} else if err != nil {
			return nil, fmt.Errorf("%w. Run this again: it shows what is still to be done", err)
		}
	}
	if err := c.held.Take(e); err != nil {
		return nil, err
	}
	a.Version, a.Sites = e.Version, c.Trade(ctx)
	if now := c.Cluster().Edition; !now.Same(e) && (r.Offline || now.Version == e.Version) {
		return nil, fmt.Errorf("%w. Run this again", errOvertaken)
	} else if r.Offline && !c.most(a.Sites) {
		return nil, fmt.Errorf("the healers of only %d sites have taken the change. Start the others, and run this again", a.Sites)
	}
	// Only now, since a name that has a certificate cannot be added.
	a.Issued, err = pki.Renew(c.keys, r.next, 0)
	if err = errors.Join(err, edition.Save(c.keys, e)); err != nil {
		return nil, fmt.Errorf("version %d is applied, but: %w. Run `regrow topology` and `regrow certs renew`", e.Version, err)
	}
	return a, nil
}

// Resume finishes an Apply that was cut short once the map had the edition. It gives nil if there is no certificate to issue here.
func (c *Client) Resume(ctx context.Context) (_ *Applied, err error) {
	cluster := c.Cluster()
	lacks := func(p *topology.Process) bool { return !pki.Certified(c.keys, p.Name) }
	if !pki.CanIssue(c.keys) || !slices.ContainsFunc(cluster.Processes(), lacks) {
		return nil, nil
	}
	a := &Applied{Version: cluster.Edition.Version, Sites: c.Trade(ctx)}
	if a.Issued, err = pki.Renew(c.keys, cluster, 0); err != nil {
		return nil, fmt.Errorf("version %d is applied, but some of its processes have no certificate here: %w", a.Version, err)
	}
	return a, edition.Save(c.keys, cluster.Edition)
}
