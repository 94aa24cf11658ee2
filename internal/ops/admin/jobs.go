package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/jobs"
)

// PauseJob pauses or resumes one of the gateways' background jobs.
func (c *Client) PauseJob(ctx context.Context, name string, paused bool) error {
	status, err := c.Status(ctx, false)
	if err != nil {
		return err
	}
	var names []string
	for _, j := range status.Jobs {
		names = append(names, j.Name)
	}
	if len(names) == 0 {
		return errors.New("the jobs' records cannot be read; see `regrow status` for the state of the group map")
	} else if !slices.Contains(names, name) {
		return fmt.Errorf("there is no job named %q; the jobs are %s", name, strings.Join(names, ", "))
	}
	return c.mirrored(ctx, c.withMap(ctx, func(_ topology.SiteID, etcd *clientv3.Client) error {
		return jobs.SetPaused(ctx, clustermap.Controls{Records: clustermap.SharedRecords(etcd)}, name, paused)
	}))
}
