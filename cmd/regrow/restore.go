package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/regrow-archive/regrow/internal/base/units"
	"github.com/regrow-archive/regrow/internal/catalog"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
	"github.com/regrow-archive/regrow/internal/ops/recovery"
)

type restoreCmd struct {
	File        string `arg:"" optional:"" help:"A backup. It is only checked, since the nodes have all that it has." type:"existingfile"`
	Backup      string `help:"Load this backup, if the catalog's log is lost. That gives up every later change, so it needs --accept-loss." type:"existingfile" placeholder:"FILE"`
	NoBackup    bool   `help:"Use no backup, which is the default."`
	TrustBackup bool   `hidden:""` // of 0.1, and without effect
	// LostObjects brings back objects whose records were deleted or forged. It is off because it goes through every stripe, and
	// nothing is erased meanwhile. Use it when the status says so. See journal/bug-lost-records-stay-lost.md.
	LostObjects bool     `help:"Also bring back the objects that are on the nodes, and whose records were lost or forged."`
	Group       []string `help:"Rebuild the map although it seems sound, or seek lost objects in these of the catalog's groups." placeholder:"NAME"`
	DryRun      bool     `help:"Report what would be restored, and change nothing."`
	// LostKey lets a restore pass over the data of a key that no copy of the ring has. It is off because that data is then freed.
	// Use it only when every copy has been tried. See journal/encryption.md.
	LostKey []stripe.KeyID `help:"A key of the ring that is lost for good. What it encrypted counts as unreadable." placeholder:"ID"`
	lossFlag
	clusterFlags
}

type lossFlag struct {
	// AcceptLoss lets a restore finish without some nodes. It is off because what is left out is then lost. Use it only if they are
	// gone for good. See journal/out-of-trouble.md.
	AcceptLoss bool `help:"Go on although some data may be on nodes that do not answer. If they return, it is freed. If the catalog's log is broken, give up the changes after the break."`
}

func (*restoreCmd) Help() string {
	return "Rebuilds the cluster map if it is empty or has gone back in time, and waits while the ledgers load their checkpoint and log " +
		"from the nodes. The nodes, the etcd members, the ledgers and a gateway must be running. It may be broken off and run again. " +
		"See docs/recovery.md.\n\n" +
		example("regrow restore --dry-run", "regrow restore", "regrow restore --lost-objects",
			"regrow restore --backup /backups/regrow-2027-01-04 --accept-loss")
}

func (c *restoreCmd) Run(ctx context.Context) error {
	c.lostKeys = c.LostKey
	switch {
	case c.NoBackup && c.File+c.Backup != "":
		return errors.New("name a backup file or say --no-backup, but not both")
	case c.Backup != "" && c.File != "":
		return errors.New("name one backup: --backup FILE loads it, and FILE alone only checks it")
	case c.Backup != "" && c.DryRun:
		return errors.New("--backup has no dry run. To check the file and change nothing, run `regrow restore FILE --dry-run`")
	case c.Backup != "" && (c.LostObjects || len(c.Group) > 0):
		return errors.New("load the backup first, and then run `regrow restore` with --lost-objects or --group")
	case c.Backup != "":
		return c.loadBackup(ctx)
	}
	return c.restore(ctx, recovery.Options{Backup: c.File, Groups: c.Group, LostObjects: c.LostObjects, DryRun: c.DryRun, AcceptLoss: c.AcceptLoss})
}

func (c *restoreCmd) loadBackup(ctx context.Context) error {
	r, err := c.migrate(ctx, c.Backup, c.AcceptLoss)
	if err != nil {
		return err
	}
	return c.print(r, func(w io.Writer) {
		if r.Done {
			fmt.Fprintln(w, "Nothing was loaded, since the nodes have a whole log of the catalog. If the ledgers do not serve, run `regrow restore`.")
			return
		}
		fmt.Fprintf(w, "Loaded %s objects in %.1f s.\n", units.Count(r.Objects), r.Seconds)
		for _, warning := range r.Warnings {
			fmt.Fprintf(w, "Warning: %s.\n", warning)
		}
		fmt.Fprintln(w, "Start any ledgers that are stopped. They load this catalog from the nodes, and `regrow restore` waits until they serve.")
	})
}

func (f clusterFlags) restore(ctx context.Context, o recovery.Options) error {
	var r *recovery.Report
	err := f.withMetadata(ctx, func(cluster recovery.Cluster, progress recovery.Progress) (err error) {
		o.Progress = progress
		r, err = recovery.Restore(ctx, cluster, o)
		return err
	})
	if err != nil {
		return fmt.Errorf("%w; it is safe to run this again", err)
	}
	return f.print(r, func(w io.Writer) { describeRestore(w, r, o.DryRun) })
}

func describeRestore(w io.Writer, r *recovery.Report, dryRun bool) {
	switch {
	case !r.Remapped():
		fmt.Fprintln(w, "The map is sound, and was left alone.")
	case dryRun:
		fmt.Fprintf(w, "Would rebuild the map from the %s volumes that were found on the nodes.\n", units.Count(r.Volumes))
	default:
		fmt.Fprintf(w, "Rebuilt the map from the %s volumes that were found on the nodes.\n", units.Count(r.Volumes))
	}
	if r.LogEntries > 0 && dryRun {
		fmt.Fprintf(w, "The log on the nodes ends with entry %d.\n", r.LogEntries)
	} else if r.LogEntries > 0 {
		fmt.Fprintf(w, "The ledgers serve, and have all of the log on the nodes, up to entry %d.\n", r.LogEntries)
	}
	if len(r.Searched) > 0 {
		describeSearch(w, r, dryRun)
	}
	describeDoubts(w, r)
}

func describeDoubts(w io.Writer, r *recovery.Report) {
	if len(r.SilentNodes) > 0 {
		fmt.Fprintf(w, "These nodes did not answer: %s\n", strings.Join(r.SilentNodes, ", "))
	}
	if len(r.DoubtfulNodes) > 0 {
		fmt.Fprintf(w, "These holders of the log are silent, on new disks or damaged, so only the others show where it ends: %s\n",
			strings.Join(r.DoubtfulNodes, ", "))
	}
	for _, doubt := range r.Doubts {
		fmt.Fprintf(w, "Data may be lost: %s.\n", doubt)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(w, "Warning: %s.\n", warning)
	}
}

func describeSearch(w io.Writer, r *recovery.Report, dryRun bool) {
	fmt.Fprintf(w, "Read %s that no record keeps, and found:\n", units.Bytes(r.ReadBytes))
	for _, row := range []struct {
		count int
		what  string
	}{
		{r.FromFragments, "objects that get their keys back"},
		{r.SetAside, "objects that go into the bucket " + catalog.AsideBucket},
		{r.Mended, "objects that have their keys, and whose bytes would have been erased"},
		{r.Recent, "writes that may be under way; run this again after abandon_after for those"},
		{r.Partial, "partial stripes, which will be freed"},
		{r.Malformed, "malformed entries, which are left out"},
	} {
		fmt.Fprintf(w, "  %s\t%s\n", units.Count(row.count), row.what)
	}
	if dryRun {
		fmt.Fprintln(w, "Nothing was changed.")
	}
}
