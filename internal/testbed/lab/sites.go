package lab

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/admin"
)

// AppendSite gives a lab's topology one more site, with the processes, racks, disks and links of its first active one.
// Virtual is as in Options.
func AppendSite(c *topology.Cluster, name string, virtual bool) error {
	switch other := c.Site(name); {
	case other != nil:
		return fmt.Errorf("the lab has a site named %s, which is %v; choose another name", name, other.State)
	case len(c.LiveSites()) == topology.MaxSites:
		return fmt.Errorf("the lab has %d sites, which is the most; retire one first, with `regrow drain SITE`", topology.MaxSites)
	}
	if err := topology.CheckName(name); err != nil {
		return err
	}
	if name == Link || slices.ContainsFunc(c.Processes(), func(p *topology.Process) bool { return name == p.Name || name == p.Rack }) {
		return fmt.Errorf("%s is the name of a process or a rack; choose another", name)
	}
	active, ports := c.ActiveSites(), portsAfter(c)
	ports.virtual = virtual
	like := active[0]
	size := Options{GatewaysPerSite: len(like.Gateways), NodesPerSite: len(like.Nodes), RacksPerSite: 1}
	site := size.site(topology.SiteID(len(c.Sites)), name, ports)
	for i, n := range site.Nodes {
		model := like.Nodes[i]
		n.ID, n.Rack = topology.NodeIDOf(n.Name), rackName(site, 1+slices.Index(racksOf(like), model.Rack))
		n.Capacity, n.DiskRate = model.Capacity, model.DiskRate
	}
	link := topology.Link{Rate: c.Links[like.ID][active[1].ID].Rate, PricePerGB: pricePerGB}
	for from := range c.Links {
		c.Links[from] = append(c.Links[from], link)
	}
	c.Links = append(c.Links, append(slices.Repeat([]topology.Link{link}, len(c.Sites)), c.Links[like.ID][like.ID]))
	c.Sites = append(c.Sites, site)
	return ports.err
}

// AddSite adds a site to the topology, starts it, and returns once its gateways serve.
func (l *Lab) AddSite(ctx context.Context, name string, progress io.Writer) ([]Process, error) {
	var info Info
	err := l.change(func(s *session) error {
		if err := AppendSite(s.cluster, name, false); err != nil {
			return err
		}
		if err := s.publish(); err != nil {
			return err
		}
		if err := s.refresh(); err != nil {
			return err
		}
		fresh := slices.DeleteFunc(s.all(), func(p *Process) bool { return p.Site != name })
		err := s.start(fresh)
		info = s.info
		return err
	})
	if err != nil {
		return nil, err
	}
	info.Processes = slices.DeleteFunc(info.Processes, func(p Process) bool { return p.Site != name })
	if err := l.awaitService(ctx, info, false, Options{Progress: progress}); err != nil {
		return nil, err
	}
	return info.Processes, l.awaitReport(ctx, name)
}

// awaitReport waits until the status shows a site whole, which is what `regrow drain` goes by.
func (l *Lab) awaitReport(ctx context.Context, name string) error {
	client, err := admin.OpenOffline(l.PKI())
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, upTimeout)
	defer cancel()
	for pace.Sleep(ctx, 250*time.Millisecond) == nil {
		if s, err := client.Status(ctx, false); err == nil {
			if site := s.Site(name); site.Gateways > 0 && site.States["up"] == site.NodeCount {
				return nil
			}
		}
	}
	return fmt.Errorf("site %s was added, but is not yet whole; `regrow status --dir %s` says why", name, l.Dir)
}
