package admin

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/check"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/healer/reclaim"
)

// ResumeErasing accepts that the unreferenced data which a site holds is not wanted. An empty name means every
// site. It gives the sites in which erasing had stopped.
func (c *Client) ResumeErasing(ctx context.Context, site string) (resumed []string, _ error) {
	if site != "" && c.Cluster().Site(site) == nil {
		return nil, fmt.Errorf("the topology has no site named %q", site)
	}
	resumed = []string{}
	err := c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) error {
		for _, s := range c.Cluster().Sites {
			if site != "" && site != s.Name || slices.Contains(resumed, s.Name) {
				continue
			}
			if stopped, err := reclaim.Resume(ctx, etcd, s.ID); err != nil {
				return err
			} else if stopped {
				resumed = append(resumed, s.Name)
			}
		}
		return check.Dismiss(ctx, clustermap.SharedRecords(etcd))
	})
	return resumed, err
}
