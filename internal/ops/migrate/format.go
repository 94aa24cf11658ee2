package migrate

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/report"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/control/edition"
	"github.com/regrow-archive/regrow/internal/ops/admin"
	"github.com/regrow-archive/regrow/internal/release"
	"github.com/regrow-archive/regrow/internal/rpc/pki"
	"github.com/regrow-archive/regrow/internal/rpc/route"
)

// dialsAtOnce is high because a firewall may leave each dial to time out.
const dialsAtOnce = 256

// Running names the processes that take a connection. One behind a firewall passes for stopped, which is safe: the processes of a
// release that lacks the new format and those that are at it refuse each other.
func Running(ctx context.Context, c *topology.Cluster) []string {
	all := c.Processes()
	names := make([]string, len(all))
	var dials errgroup.Group
	dials.SetLimit(dialsAtOnce)
	for i, p := range all {
		dials.Go(func() error {
			if conn, err := route.Dial(ctx, c, p.Site, p); err == nil {
				names[i] = p.Name
				conn.Close()
			}
			return nil
		})
	}
	_ = dials.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// RaiseFormat takes a stopped cluster with ledgers from an old format to the newest. It needs no process and no metadata, so a cluster
// that has lost those can be migrated first and restored then.
//
// It writes only to the pki folder. Gateways read their key for new data from a copy of that, so the key ring comes first. Earlier
// releases ignore the new key. The signed topology is the one step that counts.
func RaiseFormat(ctx context.Context, keys pki.Folder) error {
	c, err := edition.Read(keys)
	if err != nil {
		return err
	} else if running := Running(ctx, c); len(running) > 0 {
		return fmt.Errorf("the cluster is at format %d, and must be stopped to be migrated. These are running: %s",
			c.Edition.ClusterFormat(), report.Some(running))
	} else if ctx.Err() != nil {
		return ctx.Err()
	}
	next := c.Edition.Next(c.Edition.File())
	next.Format = release.Supported.Newest
	if next, err = edition.Sign(keys, next); err != nil {
		return err
	} else if err := pki.InitKeyRing(keys, c.Name); err != nil {
		return fmt.Errorf("the cluster stays at format %d, since it would have no key to write with: %w", c.Edition.ClusterFormat(), err)
	}
	return edition.Save(keys, next)
}

// readyKey is for a cluster whose gateways run. From format 3 on they refuse writes without a key that is on disk in three sites.
func readyKey(ctx context.Context, client *admin.Client) error {
	ring, err := client.SyncKeyRing(ctx, nil)
	if err != nil {
		return err
	} else if _, ready := ring.Newest(); ready {
		return nil
	}
	lacking := ring.Silent
	for gateway, onDisk := range ring.OnDisk {
		if len(ring.DrawnBeyond(onDisk)) > 0 {
			lacking = append(lacking, gateway)
		}
	}
	slices.Sort(lacking)
	return fmt.Errorf("the cluster would take no writes, since gateways in %d sites need its key on disk, and these lack it: %s. "+
		"Start them, and see that they can write to their folders", keyring.LeastSites, report.Some(lacking))
}
