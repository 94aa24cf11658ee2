package labtest

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/regrow-archive/regrow/internal/cluster/volume"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/protocol"
	"github.com/regrow-archive/regrow/internal/rpc/wire"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// Admin opens an operator's client, which the caller closes.
func (c *Cluster) Admin() (*admin.Client, error) {
	if c.Sim != nil {
		return c.Sim.Admin()
	}
	return admin.OpenOffline(c.PKI())
}

// PKI is the cluster's pki folder.
func (c *Cluster) PKI() pki.Folder { return pki.Beside(filepath.Join(c.Dir, "cluster.yaml")) }

func (c *Cluster) withMap(f func(recovery.Cluster, *clustermap.Snapshot) error) error {
	client, err := c.Admin()
	if err != nil {
		return err
	}
	defer client.Close()
	return client.WithMetadata(c.t.Context(), func(cluster recovery.Cluster) error {
		m, err := clustermap.Load(c.t.Context(), cluster.Map)
		if err != nil {
			return err
		}
		return f(cluster, m)
	})
}

// Holders gives a volume's nodes in one site.
func (c *Cluster) Holders(id volume.ID, site string) (names []string) {
	c.t.Helper()
	c.Must(c.withMap(func(cluster recovery.Cluster, m *clustermap.Snapshot) error {
		for _, node := range m.Volumes[id].Nodes {
			if p := cluster.File.Node(node); cluster.File.Sites[p.Site].Name == site {
				names = append(names, p.Name)
			}
		}
		return nil
	}))
	return names
}

// Unwritten gives the coded volumes of which no node holds anything.
func (c *Cluster) Unwritten() (ids []volume.ID) {
	c.t.Helper()
	c.Must(c.withMap(func(cluster recovery.Cluster, m *clustermap.Snapshot) error {
		held := census.Take(c.t.Context(), cluster.File.Sites, cluster.Via).Holdings
		for id, v := range m.Volumes {
			if !v.Shape.Whole() && !slices.ContainsFunc(held, func(h census.Holding) bool { return h.Slot.Volume == id }) {
				ids = append(ids, id)
			}
		}
		return nil
	}))
	return ids
}

// Stripes counts those of which each node has a fragment, with verdicts and garbage.
func (c *Cluster) Stripes() map[string]int64 {
	c.t.Helper()
	held := make(map[string]int64)
	c.Must(c.withMap(func(cluster recovery.Cluster, _ *clustermap.Snapshot) error {
		for _, h := range census.Take(c.t.Context(), cluster.File.Sites, cluster.Via).Holdings {
			held[h.Node.Name] += h.Stripes
		}
		return nil
	}))
	return held
}

// Held gives the bytes of each node's fragments, once no node of the site has a slot that the map gives to another.
func (c *Cluster) Held(site string) (held map[string]int64) {
	c.t.Helper()
	c.Eventually("no stray slots", func() error {
		held = make(map[string]int64)
		return c.withMap(func(cluster recovery.Cluster, m *clustermap.Snapshot) error {
			for _, name := range c.Nodes(site) {
				p := cluster.File.Process(name)
				state, err := protocol.PollNode.Call(c.t.Context(), cluster.Via(p.Site), wire.Control, p, new(protocol.NodePoll))
				if err != nil {
					return err
				}
				for _, s := range state.Data() {
					if v := m.Volumes[s.Slot.Volume]; v == nil || v.Nodes[s.Slot.Position] != p.ID {
						return fmt.Errorf("%s has %+v", name, s)
					}
					held[name] += s.Bytes
				}
			}
			return nil
		})
	})
	return held
}

// Closest gives the node of a site, other than this one, that shares volumes with most of this one's bytes.
func (c *Cluster) Closest(node, site string) (closest Process) {
	c.t.Helper()
	shared := make(map[string]int64)
	c.Must(c.withMap(func(cluster recovery.Cluster, m *clustermap.Snapshot) error {
		for _, h := range census.Take(c.t.Context(), cluster.File.Sites, cluster.Via).Holdings {
			if h.Node.Name != node {
				continue
			}
			for _, id := range m.Volumes[h.Slot.Volume].Nodes {
				if name := cluster.File.NodeName(id); name != node {
					shared[name] += h.Bytes
				}
			}
		}
		return nil
	}))
	closest = slices.MaxFunc(c.Processes("node", site), func(a, b Process) int { return cmp.Compare(shared[a.Name], shared[b.Name]) })
	c.Note("%s shares volumes with %d bytes of %s", closest.Name, shared[closest.Name], node)
	return closest
}
