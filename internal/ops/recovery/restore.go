package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/regrow-archive/regrow/internal/backup"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/cluster/topology"
	"github.com/regrow-archive/regrow/internal/clustermap"
	"github.com/regrow-archive/regrow/internal/etcd/access"
	"github.com/regrow-archive/regrow/internal/stripeio/census"
)

// Options say what to restore.
type Options struct {
	Backup string // optional. It is only checked
	// Groups are looked at although they seem sound. The map is rebuilt, and in one of the catalog's lost objects are sought.
	Groups      []string
	LostObjects bool // seek them in all of the catalog's groups
	DryRun      bool
	AcceptLoss  bool // go on although some data may be out of reach. It will be freed if it returns
	Progress    Progress
}

// Report says what a restore did, or would do.
type Report struct {
	LostGroups   []string `json:"lost_groups"`   // the map, if it was empty
	MergedGroups []string `json:"merged_groups"` // or if it was behind
	SilentNodes  []string `json:"silent_nodes"`
	// DoubtfulNodes hold some of the log, and could not confirm its end: they are silent, on new disks or damaged.
	DoubtfulNodes []string `json:"doubtful_nodes,omitempty"`
	Volumes       int      `json:"volumes"`
	LogEntries    uint64   `json:"log_entries,omitempty"` // how far the ledgers' log in the archive reaches

	Searched      []string `json:"searched_groups"`        // for lost objects
	FromFragments int      `json:"objects_from_fragments"` // that have their keys back
	SetAside      int      `json:"versions_set_aside"`
	Mended        int      `json:"records_mended"` // that had lost what keeps their stripes alive
	ReadBytes     int64    `json:"read_bytes"`
	Recent        int      `json:"recent_writes"`     // which may be under way, and were left alone
	Partial       int      `json:"partial_stripes"`   // which are on too few nodes to be of an object
	Malformed     int      `json:"malformed_entries"` // stripes, writes and volumes that no gateway can have written
	Unreadable    int      `json:"unreadable_writes"`

	Doubts   []string `json:"doubts"` // what needs AcceptLoss
	Warnings []string `json:"warnings,omitempty"`
}

// Remapped says that the map was rebuilt.
func (r *Report) Remapped() bool { return len(r.LostGroups)+len(r.MergedGroups) > 0 }

// Restore rebuilds the cluster map if it is empty or behind the nodes, waits for the ledgers, and seeks lost objects if asked to.
func Restore(ctx context.Context, c Cluster, o Options) (_ *Report, err error) {
	if c.File, err = c.Latest(ctx); err != nil { // or what lies on nodes that are not asked would seem gone
		return nil, err
	}
	search, err := o.groupsToSearch(c.File)
	if err != nil {
		return nil, err
	}
	report := new(Report)
	if o.Backup != "" {
		if err := c.checkBackup(ctx, o.Backup); err != nil {
			return nil, fmt.Errorf("%s: %w. A restore needs no backup, so you can leave it out", o.Backup, err)
		}
		report.Warnings = append(report.Warnings, "nothing was taken from the backup, since the log on the nodes has all of it and every later change")
	}
	if err := (remap{Cluster: c, Options: o, report: report}).run(ctx); err != nil || o.DryRun && report.Remapped() { // nothing can be read without the map
		return report, err
	}
	if err := c.awaitCatalog(ctx, o, report); err != nil {
		return report, err
	}
	if !o.DryRun {
		c.settle(ctx)
		if err := c.recordLoss(ctx); err != nil && (len(search) > 0 || ctx.Err() != nil) {
			return report, err
		} else if err != nil {
			report.Warnings = append(report.Warnings, fmt.Sprintf("%v. Run this again once the cluster takes writes", err))
		}
	}
	for _, id := range search {
		name := c.File.Groups[1+id].Name
		report.Searched = append(report.Searched, name)
		if err := (&salvage{Cluster: c, Options: o, report: report, group: id}).run(ctx); err != nil {
			return report, fmt.Errorf("seeking lost objects in group %s: %w", name, err)
		}
	}
	if len(search) > 0 && len(report.Doubts) > 0 && !o.AcceptLoss && !o.DryRun {
		return report, fmt.Errorf("%d objects have their keys back and %d were set aside, but more may be lost, because %s. "+
			"A key may have had a later write among those. Start the nodes that are down, or, if that data is gone for good, add --accept-loss",
			report.FromFragments, report.SetAside, report.Doubts[0])
	}
	return report, nil
}

// settle gives a rebuilt map its settings back at once. If that fails, a gateway does it.
func (c Cluster) settle(ctx context.Context) {
	if m, err := clustermap.Load(ctx, c.Map); err == nil && m.Unsettled {
		_ = clustermap.MirrorSettings(access.Unarchived(ctx), c.Map, m, c.Catalog)
	}
}

// recordLoss hands the map's Loss, if it has one, to the catalog, since deletes may be among what was given up. That write
// also gives the log a new end, which no volume that was left out can have.
func (c Cluster) recordLoss(ctx context.Context) error {
	m, err := clustermap.Load(ctx, c.Map)
	if err != nil || m.Loss == (clustermap.Loss{}) {
		return err
	}
	agreed, err := c.AgreedClock(ctx)
	if err == nil {
		err = c.Catalog.WithClock(agreed).DistrustMarks(ctx)
	}
	if err != nil {
		return fmt.Errorf("the catalog has yet to record the loss that was accepted for the map: %w", err)
	}
	return clustermap.ForgetLoss(ctx, c.Map, m)
}

func (c Cluster) checkBackup(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	b, err := backup.Open(file, info.Size())
	if err == nil {
		err = c.CheckOwn(ctx, b.Header)
	}
	if err != nil {
		return err
	}
	return b.Verify()
}

// CheckOwn refuses a backup of another cluster, by its name, and by the id that the map or the nodes have.
func (c Cluster) CheckOwn(ctx context.Context, h backup.Header) error {
	if h.Cluster != c.File.Name {
		return fmt.Errorf("it is of the cluster %q", h.Cluster)
	}
	id := census.Testimonies(ctx, c.File.Sites, c.Via).Cluster(c.File.Sites)
	if id == 0 {
		m, err := clustermap.Load(ctx, c.Map)
		if err != nil {
			return err
		}
		id = m.Saved().Cluster
	}
	if id.Foreign(h.Map.Cluster) {
		return errors.New("it is of an earlier cluster of this name")
	}
	return nil
}

func (o Options) groupsToSearch(c *topology.Cluster) (search []stripe.Group, _ error) {
	var names []string
	for i, g := range c.Groups {
		names = append(names, g.Name)
		if i > 0 && (o.LostObjects || slices.Contains(o.Groups, g.Name)) {
			search = append(search, stripe.Group(i-1))
		}
	}
	for _, name := range o.Groups {
		if !slices.Contains(names, name) {
			return nil, fmt.Errorf("there is no group %q, but only %s", name, strings.Join(names, ", "))
		}
	}
	return search, nil
}
