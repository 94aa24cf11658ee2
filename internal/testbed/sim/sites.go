package sim

import (
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/testbed/lab"
)

// AddSite is ListSite, and starts the site.
func (c *Cluster) AddSite(name string) error {
	if err := c.ListSite(name); err != nil {
		return err
	}
	return c.Start(name)
}

// ListSite adds a site like the first active one to the topology.
func (c *Cluster) ListSite(name string) error {
	if err := lab.AppendSite(c.file, name, c.options.Virtual); err != nil {
		return err
	}
	c.Network.Extend(c.file.Links)
	return c.publish()
}

// SetSiteState begins or ends a site's drain, with no review.
func (c *Cluster) SetSiteState(name string, state topology.SiteState) error {
	c.file.Site(name).State = state
	return c.publish()
}

// Settle is lab.Settle, for a topology that an operator has applied.
func (c *Cluster) Settle() (err error) {
	if c.file, err = edition.Read(c.PKI()); err != nil {
		return err
	}
	c.enrol()
	c.Network.Extend(c.file.Links)
	var fresh []string
	for name, p := range c.processes {
		if c.file.Process(name) == nil {
			p.kill()
			if p.group != nil {
				p.group.Erase(name) // its copy is of no more use to the others
			}
		} else if p.runs == 0 {
			fresh = append(fresh, name)
		}
	}
	return c.Start(fresh...)
}
