package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/base/pace"
	"github.com/regrow-archive/regrow/internal/cluster/health"
	"github.com/regrow-archive/regrow/internal/cluster/maintenance"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
)

// leaveLimit is how long writes may take to leave the nodes of a new window.
const leaveLimit = 30 * time.Second

// Maintain takes a node, a rack or a site out for so long from now, if that is safe. It returns once the machines may
// be stopped. With no length it only checks.
func (c *Client) Maintain(ctx context.Context, name string, length time.Duration) (v maintenance.Verdict, _ error) {
	status, err := c.Status(ctx, true)
	if err != nil {
		return v, err
	} else if topology.Version(status.Topology) > c.Cluster().Edition.Version {
		return v, fmt.Errorf("version %d of the topology has just been applied; run this again", status.Topology)
	}
	part, err := c.Cluster().Part(name)
	if err != nil {
		return v, err
	}
	err = c.decide(ctx, func(etcd *clientv3.Client, m *clustermap.Snapshot) error {
		open := m.Maintenance.Open(time.UnixMilli(status.Time))
		v = maintenance.Check(c.Cluster(), m.Volumes, status, open, part)
		if !v.Safe || length == 0 {
			return nil
		}
		open[part.Name] = status.Time + length.Milliseconds()
		return clustermap.SetMaintenance(ctx, etcd, m, open)
	})
	if err != nil || !v.Safe || length == 0 {
		return v, err
	}
	_ = c.mirrored(ctx, nil)
	limited, cancel := context.WithTimeout(ctx, leaveLimit)
	defer cancel()
	if err := c.awaitLeaving(limited, v.Nodes); err != nil {
		return v, fmt.Errorf("%s is in maintenance, but writes have not been seen to go elsewhere (%w); stop nothing yet, and see `regrow status`", part.Name, err)
	}
	return v, nil
}

// awaitLeaving returns once the nodes' healer knows, its view has had time to reach every gateway, and other volumes are open.
func (c *Client) awaitLeaving(ctx context.Context, nodes []string) error {
	unaware := func(site report.Site) bool {
		return slices.ContainsFunc(site.Nodes, func(n report.Node) bool { return !n.Maintenance && slices.Contains(nodes, n.Name) })
	}
	for knew := false; ; {
		s, err := c.Status(ctx, true)
		if err == nil && knew && s.WritesRefused == "" {
			return nil
		}
		knew = err == nil && !slices.ContainsFunc(s.Sites, unaware)
		if err := pace.Sleep(ctx, health.Memory); err != nil {
			return err
		}
	}
}

// EndMaintenance ends a part's window, if it has one.
func (c *Client) EndMaintenance(ctx context.Context, name string) (had bool, _ error) {
	if part, err := c.Cluster().Part(name); err == nil {
		name = part.Name
	}
	err := c.decide(ctx, func(etcd *clientv3.Client, m *clustermap.Snapshot) error {
		had = had || m.Maintenance[name] != 0
		return clustermap.EndMaintenance(ctx, etcd, m, name)
	})
	return had, c.mirrored(ctx, err)
}
