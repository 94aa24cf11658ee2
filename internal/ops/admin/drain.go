package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/outlook"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
)

// Drained is the outcome of starting or ending a drain.
type Drained struct {
	Nodes    []string `json:"nodes"`
	Draining bool     `json:"draining"`
	Notes    []string `json:"notes,omitempty"` // whole sentences
}

// Drain starts moving every slot off some nodes and racks. Unless it is forced, it refuses if their sites could not do without them.
func (c *Client) Drain(ctx context.Context, names []string, force bool) (d Drained, _ error) {
	ids, nodes, err := c.nodesOf(ctx, names)
	if err != nil {
		return d, err
	}
	status, err := c.Status(ctx, true)
	if err != nil {
		status = new(report.Status) // a disk may have to be drained while no gateway answers. The map still tells the nodes
	}
	var refusals []string
	err = c.decide(ctx, func(etcd *clientv3.Client, m *clustermap.Snapshot) error {
		refusals, d.Notes = outlook.New(outlook.Facts{Cluster: c.Cluster(), Status: status, Volumes: m.Volumes, Draining: m.Draining}).Drain(ids)
		if len(refusals) > 0 && !force {
			return nil
		}
		return clustermap.StartDrains(ctx, etcd, m, ids)
	})
	if err == nil && len(refusals) > 0 && !force {
		err = fmt.Errorf("the drain is refused, since it might never end. %s To move what can be moved, as off a failing disk, add --force", strings.Join(refusals, " "))
	}
	return Drained{nodes, err == nil, append(refusals, d.Notes...)}, c.mirrored(ctx, err)
}

// CancelDrain has some nodes and racks used again.
func (c *Client) CancelDrain(ctx context.Context, names []string) (Drained, error) {
	ids, nodes, err := c.nodesOf(ctx, names)
	if err != nil {
		return Drained{}, err
	}
	return Drained{Nodes: nodes}, c.mirrored(ctx, c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) error {
		return clustermap.SetDraining(ctx, etcd, ids, false)
	}))
}

// nodesOf finds nodes and racks in the latest topology.
func (c *Client) nodesOf(ctx context.Context, names []string) (ids []topology.NodeID, nodes []string, _ error) {
	for _, name := range names {
		part, err := c.Cluster().Part(name)
		if err != nil {
			return nil, nil, err
		}
		if part.WholeSite {
			return nil, nil, fmt.Errorf("%s is a site; drain it by itself, with `regrow drain %[1]s`", name)
		}
		for _, n := range part.Nodes {
			if !slices.Contains(ids, n.ID) {
				ids, nodes = append(ids, n.ID), append(nodes, n.Name)
			}
		}
	}
	return ids, nodes, nil
}
