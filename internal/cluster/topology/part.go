package topology

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// Part is a node, a rack or a site, as an operator names it.
type Part struct {
	Name      string // a rack's is SITE/RACK
	Site      *Site
	Nodes     []*Process
	WholeSite bool
}

// Part finds a site, a node or a rack. A rack needs its SITE/ in front only if another site has one of that name.
func (c *Cluster) Part(name string) (Part, error) {
	if s := c.Site(name); s != nil && s.State == Retired {
		return Part{}, fmt.Errorf("site %s is retired", name)
	} else if s != nil {
		return Part{name, s, s.Nodes, true}, nil
	}
	if p := c.Process(name); p != nil && p.Role == Node {
		return Part{name, c.Sites[p.Site], []*Process{p}, false}, nil
	}
	var racks []Part
	for _, s := range c.Sites {
		rack := strings.TrimPrefix(name, s.Name+"/")
		if nodes := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Process) bool { return n.Rack != rack }); len(nodes) > 0 {
			racks = append(racks, Part{s.Name + "/" + rack, s, nodes, false})
		}
	}
	switch len(racks) {
	case 0:
		return Part{}, fmt.Errorf("the cluster file has no node, rack or site named %q; `regrow status --detail` lists them", name)
	case 1:
		return racks[0], nil
	}
	return Part{}, fmt.Errorf("several sites have a rack named %q; write it like %s", name, racks[0].Name)
}

// Takes says whether a process stops when the part's machines do. Only nodes have racks, so for the others that goes by
// the host in their address. Loopback says nothing: there a whole cluster shares one machine.
func (part Part) Takes(p *Process) bool {
	if p.Site != part.Site.ID || p.Role == Node {
		return slices.ContainsFunc(part.Nodes, func(n *Process) bool { return n.Name == p.Name })
	}
	host := hostName(p.Addr)
	if ip, _ := netip.ParseAddr(host); part.WholeSite || ip.IsLoopback() || host == localDomain {
		return part.WholeSite
	}
	return slices.ContainsFunc(part.Nodes, func(n *Process) bool { return hostName(n.Addr) == host })
}
