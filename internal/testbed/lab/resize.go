package lab

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/admin"
)

// publish makes the session's topology the next edition, and hands it to the healers that run. The others get it
// from the map, or when they start.
func (s *session) publish() error {
	if err := WriteCluster(s.ClusterFile(), s.cluster); err != nil {
		return err
	}
	return s.Spread()
}

// Spread hands the latest edition to the healers. It waits some seconds for one that is paused.
func (l *Lab) Spread() error {
	client, err := admin.OpenOffline(l.PKI())
	if err != nil {
		return err
	}
	defer client.Close()
	client.Trade(context.Background())
	return nil
}

// Stage makes the next edition, for the processes that start from now on.
func (l *Lab) Stage(edit func(*topology.Cluster)) error {
	return l.change(func(s *session) error {
		edit(s.cluster)
		return WriteCluster(s.ClusterFile(), s.cluster)
	})
}

// Edit changes the topology. Running processes follow within a second or so.
func (l *Lab) Edit(edit func(*topology.Cluster)) error {
	if err := l.Stage(edit); err != nil {
		return err
	}
	return l.Spread()
}

// AddNodes adds nodes like the site's first one to the topology, and starts them.
// They go into the named rack, or into a new one if rack is empty.
func (l *Lab) AddNodes(ctx context.Context, siteName, rack string, count int) ([]Process, error) {
	if count < 1 || count > lastPort-lastFirstPort {
		return nil, fmt.Errorf("cannot add %d nodes; use a --count from 1 to a few thousand", count)
	}
	var names []string
	err := l.change(func(s *session) error {
		site, err := siteNamed(s.cluster, siteName)
		if err != nil {
			return err
		}
		if site.State != topology.Active {
			return fmt.Errorf("site %s is %v, and takes no new nodes", site.Name, site.State)
		}
		for racks, n := racksOf(site), 1; rack == ""; n++ {
			if !slices.Contains(racks, rackName(site, n)) {
				rack = rackName(site, n)
			}
		}
		ports := portsAfter(s.cluster)
		for number := 1; len(names) < count; number++ {
			// A log shows that a removed node had this name, and the cluster may still remember it.
			name := nodeName(site, number)
			if _, err := os.Stat(l.LogFile(name)); err == nil || s.cluster.Process(name) != nil {
				continue
			}
			n := ports.process(name, topology.Node, site.ID)
			n.Rack, n.Capacity, n.DiskRate = rack, site.Nodes[0].Capacity, site.Nodes[0].DiskRate
			site.Nodes, names = append(site.Nodes, n), append(names, name)
		}
		if ports.err != nil {
			return ports.err
		}
		return s.publish()
	})
	if err != nil {
		return nil, err
	}
	return l.Start(ctx, names...)
}

// RemoveNodes takes nodes or racks out of the topology, and destroys them.
// What was not drained from them first is lost, and has to be rebuilt.
func (l *Lab) RemoveNodes(names ...string) ([]Process, error) {
	var removed []Process
	err := l.change(func(s *session) error {
		picked, err := s.pick(names)
		if err != nil {
			return err
		}
		for _, p := range picked {
			if p.Role != topology.Node {
				return fmt.Errorf("%s is a %s; name only nodes and racks", p.Name, p.Role)
			}
			site := s.cluster.Site(p.Site)
			site.Nodes = slices.DeleteFunc(site.Nodes, func(n *topology.Process) bool { return n.Name == p.Name })
		}
		if err := s.publish(); err != nil {
			return err
		}
		if err := s.destroy(picked); err != nil {
			return err
		}
		for _, p := range picked {
			removed = append(removed, *p)
		}
		return s.refresh()
	})
	return removed, err
}
