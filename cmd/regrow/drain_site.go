package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/regrow-archive/regrow/internal/base/atomicfile"
	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/ops/admin"
)

// siteDrain is how far `regrow drain SITE` has come.
type siteDrain struct {
	Site    string   `json:"site"`
	State   string   `json:"state"`
	Members []string `json:"members_left,omitempty"` // of the metadata, which keep it from retiring
	*admin.Reviewed
}

func (c *drainCmd) drainSite(ctx context.Context, cluster *admin.Client, site *topology.Site) error {
	d, before := siteDrain{Site: site.Name}, cluster.Cluster().Edition
	var err error
	if d.Reviewed, err = c.setState(ctx, cluster, site); err == nil {
		err = c.updateFile(before, cluster.Cluster().Edition)
	}
	if err == nil && !c.Cancel && !c.DryRun && !c.NoWait {
		before = cluster.Cluster().Edition
		d.Members, err = c.retire(ctx, cluster, site)
		if ctx.Err() != nil {
			err = fmt.Errorf("the drain goes on without this command. Run it again to retire site %s, or with --cancel to keep it", site.Name)
		}
		err = errors.Join(err, c.updateFile(before, cluster.Cluster().Edition))
	}
	d.State = cluster.Cluster().Sites[site.ID].State.String()
	return errors.Join(err, c.print(d, func(w io.Writer) {
		fmt.Fprintf(w, "Site %s is %s.\n", d.Site, d.State)
		if len(d.Members) > 0 {
			paragraph(w, "", "It holds no data, but still has "+strings.Join(d.Members, ", ")+". In the cluster file, replace each by a member "+
				"of a new name in another site. Apply that, start them, and run this again.")
		}
	}))
}

// setState begins or cancels the drain, unless that has been done.
func (c *drainCmd) setState(ctx context.Context, cluster *admin.Client, site *topology.Site) (*admin.Reviewed, error) {
	state := topology.Draining
	if c.Cancel {
		state = topology.Active
	}
	if site.State == state && !c.DryRun {
		return nil, cluster.Confirm(ctx)
	} else if site.State == state || site.State == topology.Retired && !c.Cancel {
		return nil, nil
	}
	r, err := cluster.ReviewSiteState(ctx, site.Name, state)
	if err != nil {
		return nil, err
	} else if len(r.Refusals) > 0 {
		return r, fmt.Errorf("%w. %s", admin.ErrRefused, strings.Join(r.Refusals, " "))
	}
	if !c.JSON && !c.Cancel {
		err = c.print(nil, func(w io.Writer) { printReview(w, r) })
	}
	if err == nil && !c.DryRun {
		_, err = cluster.Apply(ctx, r)
	}
	return r, err
}

// retire waits for the data to leave, and takes the site out unless it still has members.
func (c *drainCmd) retire(ctx context.Context, cluster *admin.Client, site *topology.Site) (members []string, _ error) {
	if site.State == topology.Retired {
		return nil, settleLab(filepath.Dir(c.path()))
	}
	var last string
	err := cluster.AwaitDrained(ctx, site.Name, func(volumes int, unread error) {
		line := fmt.Sprintf("Site %s has its share of %s left to move.", site.Name, units.Plural(volumes, "volume"))
		if unread != nil {
			line = "Waiting for the cluster map. `regrow status` says what is wrong."
		}
		if line != last {
			fmt.Fprintln(os.Stderr, line)
		}
		last = line
	})
	if err == nil {
		err = reseatInLab(ctx, filepath.Dir(c.path()), cluster, site.Name)
	}
	if err != nil {
		return nil, err
	}
	for _, p := range cluster.Cluster().MembersIn(site.ID) {
		members = append(members, p.Name)
	}
	if len(members) > 0 {
		return members, nil
	}
	err = cluster.Insist(ctx, func() (*admin.Reviewed, error) { return cluster.ReviewSiteState(ctx, site.Name, topology.Retired) })
	return nil, errors.Join(err, settleLab(filepath.Dir(c.path())))
}

// updateFile keeps the cluster file from undoing the change at the next `regrow apply`. It leaves one alone that has edits of its own.
func (c *drainCmd) updateFile(before, now topology.Edition) error {
	if before.Same(now) {
		return nil
	}
	path, _ := filepath.EvalSymlinks(c.path())
	text, _ := os.ReadFile(path)
	if info, err := os.Stat(path); err == nil && string(text) == before.File() {
		return atomicfile.Write(path, []byte(now.File()), info.Mode().Perm())
	}
	fmt.Fprintf(os.Stderr, "%s differs from the topology, and was left as it is. `regrow topology` prints the new one.\n", c.path())
	return nil
}
